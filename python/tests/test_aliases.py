"""A table that was opened by an alias follows it, but no call spans two tables."""

import pickle
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from conftest import BINARY, run_node

import vlake
from vlake._transport import Transport


def test_open_table_follows_its_alias(tmp_path: Path) -> None:
    with vlake.connect(tmp_path) as lake:
        for dimension in [2, 3]:
            lake.create_table(f"v{dimension}", dimension)
        lake.set_alias("media", "v2")
        table = lake.open_table("media")
        for dimension in [2, 3]:
            lake.set_alias("media", f"v{dimension}")
            assert lake.list_aliases() == {"media": table.get_status().name}
            table.append([{"id": dimension, "vector": [1.0] * dimension}])
            assert table.search([1.0] * dimension)["id"].to_pylist() == [dimension]
            assert table.get([dimension])["vector"].to_pylist() == [[1.0] * dimension]
        lake.delete_alias("media")
        with pytest.raises(vlake.TableNotFoundError):
            table.count_rows()


@pytest.mark.parametrize("call", ["search", "get", "scan"])
def test_call_of_several_requests_stays_on_its_table(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, call: str
) -> None:
    ids, vectors = np.arange(10_500), np.ones((10_500, 1))
    with vlake.connect(tmp_path) as lake:
        lake.create_table("old", 1).append({"id": ids, "vector": vectors})
        lake.create_table("new", 1).append({"id": -1 - ids, "vector": vectors})
        lake.set_alias("media", "old")
        table, send_request = lake.open_table("media"), Transport._call

        def switch_after_request(transport: Transport, method: str, *arguments: Any) -> Any:
            response = send_request(transport, method, *arguments)
            if method == "POST":
                lake.set_alias("media", "new")
            return response

        monkeypatch.setattr(Transport, "_call", switch_after_request)
        rows, expected_count = {
            "search": lambda: (table.search(vectors[:1500], k=1), 1500),
            "get": lambda: (table.get(ids), len(ids)),
            "scan": lambda: (table.scan().read_all(), len(ids)),
        }[call]()
        assert rows.num_rows == expected_count and min(rows["id"].to_pylist()) >= 0
        assert table.get_status().name == "new"


def create_tables(lake: vlake.Connection, **settings: Any) -> vlake.Table:
    """Return the alias `media` of the table `old`. It and `new` each have two rows."""
    lake.create_table("old", 1).append({"id": [1, 2], "vector": [[1.0], [-1.0]]})
    ids = ["a", "b"] if settings else [3, 4]
    lake.create_table("new", 1, **settings).append({"id": ids, "vector": [[1.0], [-1.0]]})
    lake.set_alias("media", "old")
    return lake.open_table("media")


def test_cursor_and_snapshot_stay_with_their_table(tmp_path: Path) -> None:
    with vlake.connect(tmp_path) as lake:
        table = create_tables(lake)
        metadata = table.search([1.0], k=1, cursor="start").schema.metadata
        # The table `new` has no snapshot with the next number.
        table.delete([5])
        snapshot = int(table.search([1.0], k=1).schema.metadata[b"snapshot"])
        lake.set_alias("media", "new")
        assert table.get([1, 3], snapshot=snapshot)["id"].to_pylist() == [1]
        assert table.search([1.0], k=1)["id"].to_pylist() == [3]
        assert table.search([1.0], k=1, cursor=metadata[b"next_cursor"])["id"].to_pylist() == [2]
        # A cursor gives no access to a table that the alias has not had for this object.
        with pytest.raises(vlake.InvalidArgumentError, match="another table"):
            lake.open_table("media").search([1.0], k=1, cursor=metadata[b"next_cursor"])


def test_snapshot_number_of_both_tables_is_not_guessed(tmp_path: Path) -> None:
    with vlake.connect(tmp_path) as lake:
        table = create_tables(lake)
        old_snapshot = table.delete([1]).snapshot
        lake.set_alias("media", "new")
        new_snapshot = lake.open_table("new").delete([3]).snapshot
        assert old_snapshot == new_snapshot
        with pytest.raises(vlake.InvalidArgumentError, match="is ambiguous"):
            table.search([1.0], snapshot=int(new_snapshot))
        assert table.search([1.0], snapshot=new_snapshot)["id"].to_pylist() == [4]
        assert table.search([1.0], snapshot=old_snapshot)["id"].to_pylist() == [2]
        with pytest.raises(vlake.InvalidArgumentError, match="belongs to another table"):
            lake.open_table("media").search([1.0], snapshot=old_snapshot)
        assert pickle.loads(pickle.dumps(old_snapshot)).table_uuid == old_snapshot.table_uuid


@pytest.mark.parametrize("convert_snapshot", [lambda it: it, int], ids=["result", "number"])
def test_snapshot_of_a_dropped_table_does_not_read_the_alias_of_its_name(
    tmp_path: Path, convert_snapshot: Any
) -> None:
    with vlake.connect(tmp_path) as lake:
        table, successor = (lake.create_table(name, 1) for name in ["media", "successor"])
        snapshot = convert_snapshot(table.append({"id": [1], "vector": [[1.0]]}).snapshot)
        for row_id in [100, 101]:
            successor.append({"id": [row_id], "vector": [[1.0]]})
        lake.drop_table("media")
        lake.set_alias("media", "successor")
        with pytest.raises(vlake.TableNotFoundError):
            table.scan(snapshot=snapshot)
        assert table.count_rows() == 2
        with pytest.raises(vlake.InvalidArgumentError, match=r"another table|ambiguous"):
            table.scan(snapshot=snapshot)


def test_append_to_a_table_that_was_created_again_adds_no_column(tmp_path: Path) -> None:
    with vlake.connect(tmp_path) as lake:
        table = lake.create_table("media", 1)
        lake.drop_table("media")
        lake.create_table("media", 1, vector_column="embedding")
        table.append([{"id": 1, "embedding": [1.0]}])
        rows = table.scan(columns=["*"], include_vectors=False).read_all()
        assert rows.num_rows == 1 and "vector" not in rows.column_names


def test_keyed_repeat_does_not_reach_the_alias_that_has_replaced_its_table(tmp_path: Path) -> None:
    rows = [{"id": 1, "vector": [1.0]}]
    with vlake.connect(tmp_path) as lake:
        lake.create_table("media", 1).append(rows, idempotency_key="batch-1")
        new_table = lake.create_table("new", 1)
        lake.drop_table("media")
        lake.set_alias("media", "new")
        with suppress(vlake.VlakeError):
            lake.open_table("media").append(rows, idempotency_key="batch-1")
        assert new_table.count_rows() == 0
        assert lake.open_table("media").append(rows, idempotency_key="batch-2").row_count == 1


def test_keyed_repeat_of_a_command_does_not_reach_the_alias_of_its_name(tmp_path: Path) -> None:
    with run_node(tmp_path) as (_, url), vlake.connect(url) as lake:

        def run_ingest(key: str) -> int:
            command = [str(BINARY), "ingest", "media", "-", "--idempotency-key", key, "--url", url]
            rows = b'{"id": 1, "vector": [1]}\n'
            return subprocess.run(command, input=rows, check=False).returncode

        lake.create_table("media", 1)
        assert run_ingest("batch-1") == 0
        new_table = lake.create_table("new", 1)
        lake.drop_table("media")
        lake.set_alias("media", "new")
        assert (run_ingest("batch-1"), new_table.count_rows()) == (1, 0)
        assert (run_ingest("batch-2"), new_table.count_rows()) == (0, 1)


@pytest.mark.parametrize("call", ["search", "get"])
def test_results_have_the_id_type_of_their_table(tmp_path: Path, call: str) -> None:
    with vlake.connect(tmp_path) as lake:
        table = create_tables(lake, id_type="string")
        lake.set_alias("media", "new")
        rows = table.search([1.0], k=1) if call == "search" else table.get(["a"])
        assert rows["id"].to_pylist() == ["a"]


def test_open_table_follows_its_name_to_a_later_table(tmp_path: Path) -> None:
    with vlake.connect(tmp_path) as lake:
        table = lake.create_table("media", 1)
        lake.drop_table("media")
        lake.create_table("media", 1)
        assert table.append({"id": [1], "vector": [[1.0]]}).row_count == 1
        lake.drop_table("media")
        create_tables(lake)
        table.delete([1])
        assert lake.open_table("old").count_rows() == 1
