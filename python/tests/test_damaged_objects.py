"""Stored objects in which one bit has flipped."""

import contextlib
from pathlib import Path

import numpy as np
from conftest import run_node, send_post_request, wait_until

import vlake


def flip_bit(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def create_table_with_rows(url: str, **settings: int) -> vlake.Table:
    table = vlake.connect(url).create_table("media", 8, **settings)
    vectors = np.random.default_rng(1).random((3000, 8), np.float32)
    table.append({"id": np.arange(len(vectors)), "vector": vectors})
    return table


def test_backup_with_a_damaged_record_can_be_repeated_after_verify(tmp_path):
    backup = tmp_path / "backup"
    with run_node(tmp_path / "store") as (_, url):
        table = create_table_with_rows(url)
        table.request_rebuild(wait=True)
        snapshot = table.backup(backup).snapshot
        flip_bit(max(backup.rglob("*.base"), key=lambda path: path.stat().st_size))
        flip_bit(backup / "media/data/backup-record")
        with run_node(backup, "--roles", "query") as (_, backup_url):
            copy = vlake.connect(backup_url).open_table("media")
            assert send_post_request(f"{backup_url}/v1/tables/media/verify")["problems"]
            # The node commits the repair in the background. Without the bug, this times out.
            with contextlib.suppress(AssertionError):
                wait_until(lambda: copy.get_status().snapshot > snapshot, timeout_seconds=30)
        table.delete([1])
        table.backup(backup)


def test_next_checkpoints_replace_a_damaged_tombstone_chunk(tmp_path):
    with run_node(tmp_path, "--roles", "query,ingest") as (_, url):
        table = create_table_with_rows(url, retention_seconds=1)

        def commit_two_checkpoint_intervals():
            for index in range(600):
                table.delete([10**6 + index])

        def collect_side_objects():
            send_post_request(f"{url}/v1/tables/media/gc")
            return not any(tmp_path.rglob("*.change"))

        table.delete(list(range(500, 270_000)))
        commit_two_checkpoint_intervals()
        wait_until(lambda: any(tmp_path.rglob("*.tombstones")))
        # A purge raises the fence, so that GC deletes the side object that a replay would need.
        table.purge()
        wait_until(collect_side_objects)
        for path in list(tmp_path.rglob("*.tombstones")):
            flip_bit(path)
        commit_two_checkpoint_intervals()
    with run_node(tmp_path, "--roles", "query") as (_, url):
        rows = vlake.connect(url).open_table("media").get([499, 500])
        assert rows["id"].to_pylist() == [499]
