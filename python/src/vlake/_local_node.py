"""A server process that lives as long as its connection."""

import importlib.metadata
import os
import secrets
import subprocess
import tempfile
import weakref
from pathlib import Path

from vlake._errors import VlakeError

_STOP_TIMEOUT_SECONDS = 10.0


def find_binary() -> Path:
    """Return the `vlake` program that the wheel installed."""
    for file in importlib.metadata.files("vlake") or []:
        if file.name == "vlake":
            return Path(str(file.locate()))
    raise VlakeError("the installed package has no vlake program: install it from its wheel")


class LocalNode:
    """Runs `vlake serve` on a free loopback port, with a random token, outside any cluster."""

    def __init__(self, store: str) -> None:
        self.token = secrets.token_hex(16)
        arguments = [
            "--store",
            store,
            "--listen",
            "127.0.0.1:0",
            "--exit-on-stdin-close",
            "--standalone",
        ]
        with tempfile.TemporaryFile() as log:
            process = subprocess.Popen(
                [find_binary(), "serve", *arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                env=os.environ | {"VLAKE_TOKEN": self.token},
                # Ctrl-C in an interactive interpreter must not stop the node.
                start_new_session=True,
            )
            self.stop = weakref.finalize(self, _stop_process, process, os.getpid())
            assert process.stdout is not None
            ready_line = next((line for line in process.stdout if line.startswith(b"ready ")), None)
            if ready_line is None:
                self.stop()
                log.seek(0)
                output = log.read().decode(errors="replace").strip()
                raise VlakeError(f"the node for store {store!r} did not start: {output}")
        self.url = ready_line.split()[1].decode()


def _stop_process(process: "subprocess.Popen[bytes]", owner_process_id: int) -> None:
    if os.getpid() != owner_process_id:
        return
    with process:
        process.terminate()
        try:
            process.wait(_STOP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
