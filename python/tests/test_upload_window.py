"""The limit on concurrent uploads."""

import threading
from concurrent.futures import ThreadPoolExecutor

from vlake._upload_window import UploadWindow


def test_upload_after_a_refusal_waits_for_the_one_in_flight() -> None:
    window, has_started, may_end = UploadWindow(), threading.Event(), threading.Event()

    def send_slow_upload() -> tuple[int, bytes]:
        has_started.set()
        may_end.wait()
        return 200, b""

    with ThreadPoolExecutor(2) as pool:
        pool.submit(window.run_attempt, send_slow_upload)
        has_started.wait()
        assert window.run_attempt(lambda: (429, b"")) == (429, b"")
        retry = pool.submit(window.run_attempt, lambda: (200 if may_end.is_set() else 429, b""))
        threading.Timer(0.2, may_end.set).start()
        assert retry.result() == (200, b"")
        # The two successes have made room for two uploads at once.
        barrier = threading.Barrier(2, timeout=60)
        uploads = [pool.submit(window.run_attempt, lambda: (barrier.wait(), b"")) for _ in range(2)]
        assert sorted(upload.result()[0] for upload in uploads) == [0, 1]
