"""The asyncio client has the methods of the blocking one, and never blocks its event loop."""

import asyncio
import contextlib
import inspect
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from conftest import run_node

import vlake

VECTORS = np.random.default_rng(0).normal(size=(25_000, 64)).astype(np.float32)
ROWS = {"id": np.arange(len(VECTORS)), "vector": VECTORS}


@pytest.mark.parametrize(
    ("blocking_class", "async_class"),
    [(vlake.Connection, vlake.AsyncConnection), (vlake.Table, vlake.AsyncTable)],
)
def test_both_clients_have_the_same_methods(blocking_class: type, async_class: type) -> None:
    def list_signatures(owner: type) -> dict[str, inspect.Signature]:
        methods = vars(owner).items()
        return {name: inspect.signature(it) for name, it in methods if not name.startswith("_")}

    assert list_signatures(async_class) == list_signatures(blocking_class)


def test_concurrent_calls_get_their_own_results(tmp_path: Path) -> None:
    async def run_calls() -> None:
        async with await vlake.connect_async(tmp_path) as connection:
            table = await connection.create_table("media", 64)
            assert (await table.append(ROWS)).row_count == len(VECTORS)
            await table.wait_until_indexed(timeout=120)
            results = await asyncio.gather(*(table.search(it, k=1) for it in VECTORS[:1000]))
            assert [result["id"][0].as_py() for result in results] == list(range(1000))
            assert len(os.listdir("/proc/self/fd")) < descriptor_count + 100

            rows = await (await table.scan()).read_all()
            assert sorted(rows["id"].to_pylist()) == list(range(len(VECTORS)))
            with pytest.raises(vlake.TableNotFoundError):
                await connection.open_table("absent")
        with pytest.raises(vlake.VlakeError, match="closed"):
            await table.get_status()

    descriptor_count = len(os.listdir("/proc/self/fd"))
    asyncio.run(run_calls())


def test_calls_to_a_paused_node_leave_the_loop_running_and_can_be_cancelled(tmp_path: Path) -> None:
    async def run_calls() -> None:
        connection = await vlake.connect_async(url, timeout=3600)
        table = await connection.create_table("media", 64)
        node.send_signal(signal.SIGSTOP)
        os.waitpid(node.pid, os.WUNTRACED)
        # The body of the append exceeds the buffers of the socket.
        calls = [table.append(ROWS), table.count_rows(), table.search(VECTORS[0])]
        append, count, search = tasks = [asyncio.ensure_future(call) for call in calls]
        assert not (await asyncio.wait(tasks, timeout=0.5))[0]
        search.cancel()
        with pytest.raises(asyncio.CancelledError):
            await search
        short_timeout_connection = await vlake.connect_async(url, timeout=0.1, retry_timeout=0.3)
        with pytest.raises(vlake.NoResponseError, match="timed out"):
            await short_timeout_connection.list_tables()

        node.send_signal(signal.SIGCONT)
        assert (await append).row_count == len(VECTORS)
        assert await count in (0, len(VECTORS))
        assert await connection.list_tables() == ["media"]

    with run_node(tmp_path) as (node, url):
        asyncio.run(run_calls())


@pytest.mark.parametrize("read", [anext, lambda reader: reader.read_all()])
def test_cancelled_read_of_a_scan_loses_no_row(tmp_path: Path, read: Any) -> None:
    async def list_ids(reader: Any) -> list[int]:
        return [row_id async for batch in reader for row_id in batch["id"].to_pylist()]

    async def run_calls() -> None:
        table = await (await vlake.connect_async(url, timeout=3600)).create_table("media", 64)
        await table.append(ROWS)
        reader = aiter(await table.scan(include_vectors=False))
        ids: list[int] = []
        # The first page has several batches.
        while read is anext and len(ids) < 10_000:
            ids += (await anext(reader))["id"].to_pylist()
        node.send_signal(signal.SIGSTOP)
        os.waitpid(node.pid, os.WUNTRACED)
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(read(reader), 0.1)
        node.send_signal(signal.SIGCONT)
        first_ids, second_ids = await asyncio.gather(list_ids(reader), list_ids(reader))
        assert sorted(ids + first_ids + second_ids) == list(range(len(VECTORS)))

    with run_node(tmp_path) as (node, url):
        asyncio.run(run_calls())


def test_uploads_that_a_small_node_refuses_take_turns(tmp_path: Path) -> None:
    async def run_calls() -> None:
        connection = await vlake.connect_async(url, retry_timeout=300)
        table = await connection.create_table("media", 64)
        await asyncio.gather(*(table.append(ROWS) for _ in range(12)))
        assert await table.count_rows() == 12 * len(VECTORS)

    with run_node(tmp_path, "--memory-limit=256MiB", "--roles=query,ingest") as (_, url):
        asyncio.run(run_calls())


def test_calls_work_over_tls_and_on_a_second_event_loop(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    certificate, key = tmp_path / "node.pem", tmp_path / "node.key"
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=node"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
    subprocess.run(command, check=True, capture_output=True)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    flags = f"--tls-certificate={certificate}", f"--tls-key={key}"
    with run_node(tmp_path / "store", *flags) as (_, url):
        connection = asyncio.run(vlake.connect_async(url))
        table = asyncio.run(connection.create_table("media", 64))
        asyncio.run(table.append(ROWS))
        vectors = asyncio.run(table.get(range(1000)))["vector"].to_pylist()
        assert np.array_equal(vectors, VECTORS[:1000])


def test_follow_yields_each_version(tmp_path: Path) -> None:
    import pyarrow as pa
    from deltalake import write_deltalake

    async def run_calls() -> None:
        rows = pa.table({"id": [1], "vector": [[1.0]]})
        write_deltalake(tmp_path / "source", rows)
        async with await vlake.connect_async(tmp_path) as connection:
            table = await connection.create_table("media", 1)
            results = table.follow(delta="source", interval_seconds=0.01)
            async with contextlib.aclosing(results):
                assert (await anext(results)).source.version == "0"
                write_deltalake(tmp_path / "source", rows, mode="append")
                assert (await anext(results)).source.version == "1"

    asyncio.run(run_calls())


def test_calls_that_wait_for_a_silent_node_go_to_the_next_after_one_timeout(url: str) -> None:
    writers: list[asyncio.StreamWriter] = []

    async def run_calls() -> None:
        server = await asyncio.start_server(lambda _, it: writers.append(it), "127.0.0.1", 0)
        silent_url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        connection = await vlake.connect_async([silent_url, url], timeout=10)
        await asyncio.gather(*(connection.list_tables() for _ in range(600)))
        server.close()
        for writer in writers:
            writer.close()

    asyncio.run(run_calls())
    # Half of the calls begin with the silent node, and it gets only the first 64 of them.
    assert 0 < len(writers) <= 64
