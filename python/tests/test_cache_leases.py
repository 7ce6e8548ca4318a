"""A purge waits for the caches of the nodes that have stopped without notice."""

import signal
import subprocess
import uuid
from contextlib import contextmanager, suppress

import numpy as np
import pytest
from conftest import BINARY, fetch_json, run_node, wait_until

import vlake

IDS = [uuid.uuid5(uuid.NAMESPACE_OID, str(row)).hex for row in range(3000)]
VECTORS = np.random.default_rng(0).random((len(IDS), 16), np.float32)


@pytest.fixture
def lake(tmp_path):
    flags = ["--small-thresholds", "--roles", "index,ingest"]
    with run_node(tmp_path / "store", *flags) as (_, url), vlake.connect(url) as connection:
        table = connection.create_table("items", 16, metric="l2", id_type="string")
        table.append({"id": IDS, "vector": VECTORS})
        table.request_rebuild(wait=True)
        yield url, connection, table


def has_cached_index_entry(directory):
    # A checksum between two blocks of the cache may divide the id.
    halves = [IDS[0][:16].encode(), IDS[0][16:].encode()]
    for path in (directory / "cache").rglob("*"):
        with suppress(OSError):
            if any(half in path.read_bytes() for half in halves):
                return True
    return False


@contextmanager
def run_query_node(directory, *flags):
    flags += ("--roles", "query", "--index-cache-limit", "64KiB")
    with run_node(directory / "store", *flags, "--cache-dir", str(directory / "cache")) as node:
        yield node


def warm_cache(directory, url):
    with vlake.connect(url) as connection:
        table = connection.open_table("items")
        wait_until(lambda: table.search(VECTORS[0]) and has_cached_index_entry(directory))


def start_purge(table):
    table.delete(IDS[:1])
    table.set_retention(0)
    table.purge()


@pytest.mark.parametrize("interface", ["python", "command"])
def test_purge_waits_for_a_killed_node_until_it_is_released(monkeypatch, tmp_path, lake, interface):
    url, connection, table = lake
    # The other node does not find its lock file, as if it ran on another machine.
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with run_query_node(tmp_path) as (_, peer_url):
        warm_cache(tmp_path, peer_url)
    start_purge(table)
    name = peer_url.removeprefix("http://")
    wait_until(lambda: table.get_purge_status().waiting_nodes == [name])
    assert table.get_purge_status().phase == "caches"
    with pytest.raises(TimeoutError, match=name):
        table.purge(wait=True, timeout=0)
    with pytest.raises(vlake.InvalidArgumentError, match=name):
        connection.release_node("127.0.0.1:1")
    if interface == "python":
        connection.release_node(name)
    else:
        subprocess.run([BINARY, "release-node", name, "--url", url], check=True)
    wait_until(lambda: table.get_purge_status().phase == "done")
    assert "/v1/cluster/release-node" in fetch_json(f"{url}/openapi.json")["paths"]


@pytest.mark.parametrize("flags", [[], ["--standalone"]])
def test_purge_waits_for_a_node_of_the_same_machine_only_until_it_is_killed(tmp_path, lake, flags):
    table = lake[2]
    with run_query_node(tmp_path, *flags) as (peer, peer_url):
        warm_cache(tmp_path, peer_url)
        peer.send_signal(signal.SIGSTOP)
        start_purge(table)
        name = peer_url.removeprefix("http://")
        wait_until(lambda: table.get_purge_status().waiting_nodes == [name])
    wait_until(lambda: table.get_purge_status().phase == "done")


def test_stopped_node_delays_no_purge_and_drops_its_rows_at_its_next_start(tmp_path, lake):
    with run_query_node(tmp_path, "--drain-seconds", "0") as (peer, peer_url):
        warm_cache(tmp_path, peer_url)
        peer.terminate()
        peer.wait()
    start_purge(lake[2])
    wait_until(lambda: lake[2].get_purge_status().phase == "done")
    assert has_cached_index_entry(tmp_path)
    with run_query_node(tmp_path):
        assert not has_cached_index_entry(tmp_path)


def test_paused_node_clears_its_caches_when_it_resumes(tmp_path, lake):
    table = lake[2]
    with run_query_node(tmp_path, "--cache-lease-seconds", "10") as (peer, peer_url):
        warm_cache(tmp_path, peer_url)
        peer.send_signal(signal.SIGSTOP)
        start_purge(table)
        wait_until(lambda: table.get_purge_status().phase == "done")
        # Now only the loss of its lease can make the node evict the rows.
        (tmp_path / "store/items").rename(tmp_path / "moved")
        assert has_cached_index_entry(tmp_path)
        peer.send_signal(signal.SIGCONT)
        wait_until(lambda: not has_cached_index_entry(tmp_path))
