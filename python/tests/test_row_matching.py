"""How a replacement tells the rows with one id apart, and when it cannot."""

import contextlib
import math
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait
from decimal import Decimal
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import fetch_json, run_node, wait_until

import vlake


def create_rows(ids, **columns):
    return pa.table({"id": ids, "vector": [[1.0, 2.0]] * len(ids), **columns})


def write_file(store, path, rows):
    pq.write_table(rows, store / path)
    return path


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize(
    ("old_values", "new_values"),
    [
        (None, ["new"]),
        (["old"], None),
        ([math.nan], pa.nulls(1, pa.float64())),
        ([1], [2.5]),
        (pa.array([0.1], pa.float32()), [0.1]),
        ([Decimal("10.5")], [Decimal("2.25")]),
        ([{"b": 1}], [{"a": 2, "b": 1}]),
    ],
    ids=["added", "omitted", "nan", "integer", "float32", "decimal", "struct"],
)
def test_compaction_with_the_union_of_two_schemas_keeps_the_upserted_row(
    create_table, store, old_values, new_values, is_reversed
):
    table, paths = create_table(2), []
    for write, values in [(table.append, old_values), (table.upsert, new_values)]:
        write(create_rows([1], **({} if values is None else {"value": values})))
        paths += table.get([1])["file"].to_pylist()
    parts = [pq.read_table(store / path) for path in paths]
    rows = pa.concat_tables(parts[:: -1 if is_reversed else 1], promote_options="permissive")
    table.add_files([write_file(store, f"{table.name}.parquet", rows)], remove=paths)
    assert table.get([1])["row"].to_pylist() == [0 if is_reversed else 1]


@pytest.mark.xfail(strict=True, raises=vlake.InvalidArgumentError, reason="the values look changed")
def test_compaction_that_stores_a_duration_as_an_integer_is_accepted(create_table, store):
    table, paths = create_table(2), []
    for write, seconds in [(table.append, 1), (table.upsert, 2)]:
        write(create_rows([1], value=pa.array([seconds], pa.duration("s"))))
        paths += table.get([1])["file"].to_pylist()
    rows = create_rows([1, 1], value=[1, 2])
    table.add_files([write_file(store, f"{table.name}.parquet", rows)], remove=paths)


def upsert_status(table):
    """Return the paths of the replaced row and of the live one."""
    paths = []
    for write, status in [(table.append, "public"), (table.upsert, "private")]:
        write(create_rows([1], status=[status]))
        paths += table.get([1])["file"].to_pylist()
    return paths


def test_compaction_with_a_renamed_column_returns_no_replaced_row(create_table, store):
    table = create_table(2)
    paths, rows = upsert_status(table), create_rows([1, 1], visibility=["private", "public"])
    with pytest.raises(vlake.InvalidArgumentError, match="without their deleted_rows"):
        table.add_files(write_file(store, f"{table.name}.parquet", rows), remove=paths)
    table.add_files(write_file(store, f"{table.name}.parquet", rows[:1]), remove=paths)
    assert table.get([1], columns=["visibility"])["visibility"].to_pylist() == ["private"]


def test_compaction_with_a_renamed_column_reorders_no_rows(create_table, store):
    table = create_table(2)
    old_path = write_file(
        store, f"{table.name}-old.parquet", create_rows([1, 1], status=["a", "b"])
    )
    table.add_files(old_path)
    rows = create_rows([1, 1], state=["b", "a"])
    with pytest.raises(vlake.InvalidArgumentError, match="their order cannot be kept"):
        table.add_files(write_file(store, f"{table.name}.parquet", rows), remove=old_path)
    rows = create_rows([1, 1], state=["b", "a"], status=["b", "a"])
    table.add_files(write_file(store, f"{table.name}.parquet", rows), remove=old_path)
    assert table.get([1], columns=["state"])["state"].to_pylist() == ["a", "b"]


@pytest.mark.parametrize(
    ("old_values", "new_columns"),
    [
        ([{"a": 1}, {"a": 2}], {"value": [{"b": 2}, {"b": 1}]}),
        ([1, 2], {"value": pa.nulls(2, pa.int64()), "number": [2, 1]}),
        ([1, 2], {"value": ["2", "1"]}),
    ],
    ids=["renamed field", "renamed beside nulls", "converted"],
)
def test_compaction_with_a_changed_column_reorders_no_rows(
    create_table, store, old_values, new_columns
):
    table = create_table(2)
    old_rows = create_rows([1, 1, 2, 2], value=old_values * 2, region=["a", "a", "a", "b"])
    table.add_files(old_path := write_file(store, f"{table.name}-old.parquet", old_rows))
    rows = create_rows([1, 1], region=["a", "a"], **new_columns)
    with pytest.raises(vlake.InvalidArgumentError, match="their order cannot be kept"):
        table.add_files(write_file(store, f"{table.name}.parquet", rows), remove=old_path)
    rows = create_rows([2, 2], region=["b", "a"], **new_columns)
    table.add_files(write_file(store, f"{table.name}.parquet", rows), remove=old_path)
    assert table.get([2], columns=["region"])["region"].to_pylist() == ["a", "b"]


def test_compaction_may_drop_the_column_that_tells_two_rows_apart(create_table, store):
    table = create_table(2)
    path = write_file(store, f"{table.name}.parquet", create_rows([1, 1], job=[7, 7]))
    table.add_files(path, remove=upsert_status(table))
    assert table.get([1])["file"].to_pylist() == [path]


def test_compaction_compares_values_that_exceed_the_memory_together(tmp_path):
    with run_node(tmp_path, "--memory-limit=256MiB") as (_, url):
        table = vlake.connect(url).create_table("media", 2)
        for write, title in [(table.append, "old"), (table.upsert, "new")]:
            rows = create_rows(range(256), image=[bytes(100_000)] * 256, title=[title] * 256)
            for start in range(0, 256, 32):
                write(rows[start : start + 32])
        paths = [it["path"] for it in fetch_json(f"{url}/v1/tables/media/files")["files"]]
        table.add_files(write_file(tmp_path, "new.parquet", rows), remove=paths)
        assert table.get([255])["file"].to_pylist() == ["new.parquet"]


def delete_during_replacement(table, paths, deleted_id, wait_for_call):
    """Assert that the call is refused, or that only a later delete hides its new row 99."""
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(table.add_files, paths, remove=["a.parquet"])
        wait_for_call()
        delete_snapshot = table.delete([deleted_id]).snapshot
    with contextlib.suppress(*([vlake.InvalidArgumentError] if deleted_id == 99 else [])):
        is_live = call.result().snapshot > delete_snapshot or deleted_id != 99
        assert ("a.parquet" in table.get([99])["file"].to_pylist()) == is_live


@contextlib.contextmanager
def serve_table(store, has_index_role):
    """Without the index role, no tombstone retires."""
    with run_node(store, "--roles", "ingest,query" + ",index" * has_index_role) as (_, url):
        yield vlake.connect(url).create_table("media", 2)


@pytest.fixture
def unindexed_table(tmp_path):
    with serve_table(tmp_path, has_index_role=False) as table:
        yield table


@pytest.fixture
def table_for_steps(tmp_path, steps):
    with serve_table(tmp_path, has_index_role="rebuild" in steps) as table:
        yield table


def test_rewrite_that_fills_in_a_null_vector_returns_no_deleted_id(unindexed_table, tmp_path):
    table, store = unindexed_table, tmp_path
    rows = pa.table({"id": [1, 2], "vector": [[1.0, 2.0], None]})
    old_path = write_file(store, f"{table.name}.parquet", rows)
    table.add_files(old_path, skip_null_vectors=True)
    table.delete([2])
    new_path = write_file(store, f"{table.name}-filled.parquet", create_rows([1, 2]))
    table.add_files(new_path, remove=old_path)
    assert table.get([2]).num_rows == 0


@pytest.mark.parametrize(
    ("deleted_ids", "steps", "is_refused"),
    [
        ([], {"compaction", "rebuild"}, False),
        ([], {"overwrite"}, False),
        ([1], {"compaction"}, False),
        ([1, 69_999], set(), False),
        ([69_999], {"compaction"}, True),
        ([69_999], {"overwrite"}, True),
        ([69_999], {"rebuild"}, True),
        ([69_999], {"rebuild", "compaction"}, True),
        ([69_999], {"rebuild", "overwrite"}, True),
    ],
)
def test_filled_null_vector_is_added_only_if_its_id_was_not_deleted(
    table_for_steps, tmp_path, deleted_ids, steps, is_refused
):
    table, store, skipped_ids = table_for_steps, tmp_path, [0, 66_000, 69_999]
    # One case reads the ids in several pieces.
    ids = [*range(1, 300), *skipped_ids] if steps else range(70_000)
    rows = pa.table({"id": ids, "vector": [None if it in skipped_ids else [1.0, it] for it in ids]})
    path = write_file(store, f"{table.name}.parquet", rows)
    table.add_files(path, skip_null_vectors=True)
    if deleted_ids:
        table.delete(deleted_ids)
    if "compaction" in steps:
        old_path, path = path, write_file(store, f"{table.name}-copy.parquet", rows)
        table.add_files(path, remove=old_path, skip_null_vectors=True)
    if "rebuild" in steps:
        table.request_rebuild(wait=True, timeout=60)
    new_path = path if "overwrite" in steps else f"{table.name}-filled.parquet"
    write_file(store, new_path, create_rows(ids))
    refusal = pytest.raises(vlake.InvalidArgumentError, match="deleted or upserted")
    with refusal if is_refused else contextlib.nullcontext():
        table.add_files(new_path, remove=path)
    if is_refused and new_path == path:
        write_file(store, path, rows)
    expected = [] if is_refused else [it for it in skipped_ids if it not in deleted_ids]
    assert table.get(skipped_ids)["id"].to_pylist() == expected


ROWS_WITH_NULL_VECTOR = pa.table({"id": [1, 2], "vector": [[1.0, 2.0], None]})


def fold_unrelated_delete(table):
    table.append(create_rows(range(100, 400)))
    table.delete([100])
    table.request_rebuild(wait=True, timeout=60)


@pytest.mark.parametrize("new_ids", [[], [3]], ids=["recompression", "new_row"])
def test_file_with_a_null_vector_can_be_rewritten_in_place(create_table, store, new_ids):
    table = create_table(2)
    path = write_file(store, f"{table.name}.parquet", ROWS_WITH_NULL_VECTOR)
    table.add_files(path, skip_null_vectors=True)
    fold_unrelated_delete(table)
    rows = ROWS_WITH_NULL_VECTOR.to_pylist() + create_rows(new_ids).to_pylist()
    pq.write_table(pa.Table.from_pylist(rows), store / path, compression="zstd")
    table.add_files(path, remove=path, skip_null_vectors=True)
    assert table.get([1, 2, 3], columns=["vector"])["id"].to_pylist() == [1, *new_ids]


def test_filling_a_compacted_file_in_place_returns_no_deleted_id(unindexed_table, tmp_path):
    table = unindexed_table
    old_path, path = (write_file(tmp_path, f"{it}.parquet", ROWS_WITH_NULL_VECTOR) for it in "ab")
    table.add_files(old_path, skip_null_vectors=True)
    table.delete([2])
    table.add_files(path, remove=old_path, skip_null_vectors=True)
    write_file(tmp_path, path, create_rows([1, 2]))
    try:
        table.add_files(path, remove=path)
    except vlake.InvalidArgumentError:
        # A refusal is correct too, and the lookup then needs the registered content.
        write_file(tmp_path, path, ROWS_WITH_NULL_VECTOR)
    assert table.get([2]).num_rows == 0


def test_null_vector_can_be_filled_after_a_folded_delete_of_another_id(create_table, store):
    table = create_table(2)
    path = write_file(store, f"{table.name}.parquet", ROWS_WITH_NULL_VECTOR)
    table.add_files(path, skip_null_vectors=True)
    fold_unrelated_delete(table)
    filled_path = write_file(store, f"{table.name}-filled.parquet", create_rows([1, 2]))
    table.add_files(filled_path, remove=path)
    assert table.get([1, 2])["id"].to_pylist() == [1, 2]


def test_compacted_null_vector_can_be_filled_after_an_earlier_delete(create_table, store):
    table = create_table(2)
    fold_unrelated_delete(table)
    paths = [write_file(store, f"{table.name}-{it}.parquet", ROWS_WITH_NULL_VECTOR) for it in "ab"]
    table.add_files(paths[0], skip_null_vectors=True)
    table.add_files(paths[1], remove=paths[0], skip_null_vectors=True)
    filled_path = write_file(store, f"{table.name}-filled.parquet", create_rows([1, 2]))
    table.add_files(filled_path, remove=paths[1])
    assert table.get([1, 2])["id"].to_pylist() == [1, 2]


def test_filled_null_vector_returns_no_id_that_an_earlier_release_deleted(tmp_path):
    fixture = Path(__file__).parent / "fixtures/skipped-row"
    store = shutil.copytree(fixture, tmp_path / "store", copy_function=shutil.copyfile)
    with run_node(store) as (_, url):
        table = vlake.connect(url).open_table("media")
        with contextlib.suppress(vlake.InvalidArgumentError):
            table.add_files(write_file(store, "b.parquet", create_rows([1, 2])), remove="a.parquet")
        assert table.get([1, 2])["id"].to_pylist() == [1]


@pytest.mark.parametrize("is_folded", [False, True])
def test_filled_copy_of_an_earlier_release_returns_no_deleted_id(tmp_path, is_folded):
    fixture = Path(__file__).parent / "fixtures/compacted-skipped-row"
    store = shutil.copytree(fixture, tmp_path / "store", copy_function=shutil.copyfile)
    with run_node(store, "--roles", "ingest,query" + ",index" * is_folded) as (_, url):
        table = vlake.connect(url).open_table("media")
        if is_folded:
            table.request_rebuild(wait=True, timeout=60)
        with contextlib.suppress(vlake.InvalidArgumentError):
            table.add_files(write_file(store, "c.parquet", create_rows([1, 2])), remove="b.parquet")
        assert table.get([1, 2])["id"].to_pylist() == [1]


@pytest.mark.parametrize("steps", [set(), {"removal"}, {"fold"}, {"removal", "fold"}])
def test_file_of_an_earlier_release_can_be_rewritten_in_place_after_an_earlier_delete(
    tmp_path, steps
):
    fixture = Path(__file__).parent / "fixtures/skipped-row-after-delete"
    store = shutil.copytree(fixture, tmp_path / "store", copy_function=shutil.copyfile)
    with run_node(store) as (_, url):
        table = vlake.connect(url).open_table("media")
        if "removal" in steps:
            # Then only the log tells that the file is no copy of the removed one.
            table.add_files([], remove="b.parquet")
        if "fold" in steps:
            fold_unrelated_delete(table)
        rows = ROWS_WITH_NULL_VECTOR.append_column("label", pa.array(["x", "y"]))
        path = write_file(store, "a.parquet", rows)
        table.add_files(path, remove=path, skip_null_vectors=True)
        assert table.get([1], columns=["label"])["label"].to_pylist() == ["x"]


def test_compacted_upsert_beside_many_null_vectors_can_be_rewritten_in_place(create_table, store):
    table = create_table(2)
    rows = pa.table({"id": range(258), "vector": [[1.0, 2.0]] + [None] * 257})
    old_path, path = (write_file(store, f"{table.name}-{it}.parquet", rows) for it in "ab")
    table.add_files(old_path, skip_null_vectors=True)
    table.upsert(create_rows([0]))
    upserted_path = table.get([0])["file"][0].as_py()
    table.add_files(path, remove=[old_path, upserted_path], skip_null_vectors=True)
    fold_unrelated_delete(table)
    write_file(store, path, rows.append_column("label", pa.array(["x"] * 258)))
    table.add_files(path, remove=path, skip_null_vectors=True)
    assert table.get([0], columns=["label"])["label"].to_pylist() == ["x"]


@pytest.mark.parametrize("is_folded", [False, True])
def test_rewrite_in_place_with_many_null_vectors_returns_no_deleted_id(tmp_path, is_folded):
    def write_rows(ids, null_ids, **columns):
        vectors = [[1.0, 2.0]] * len(ids) + [None] * len(null_ids)
        rows = pa.table({"id": [*ids, *null_ids], "vector": vectors, **columns})
        return write_file(tmp_path, "a.parquet", rows)

    with serve_table(tmp_path, has_index_role=is_folded) as table:
        table.add_files(write_rows([0], range(1000, 1300)), skip_null_vectors=True)
        table.delete([1000])
        if is_folded:
            fold_unrelated_delete(table)
        # Another order and another column leave the skipped ids unchanged.
        path = write_rows([0], range(1299, 999, -1), label=["x"] * 301)
        table.add_files(path, remove=path, skip_null_vectors=True)
        # This file has as many null vectors, but the deleted id has a vector.
        write_rows([0, 1000], range(1001, 1301))
        with pytest.raises(vlake.InvalidArgumentError, match="deleted or upserted"):
            table.add_files(path, remove=path, skip_null_vectors=True)
        write_rows([0], range(1299, 999, -1), label=["x"] * 301)
        assert table.get([0, 1000])["id"].to_pylist() == [0]


@pytest.mark.xfail(strict=True, raises=vlake.InvalidArgumentError, reason="one start_snapshot")
def test_row_added_after_its_delete_can_be_filled_beside_older_rows(create_table, store):
    table = create_table(2)
    later_rows = pa.table({"id": [3, 100], "vector": [[1.0, 2.0], None]})
    paths = [f"{table.name}-{it}.parquet" for it in "abcd"]
    table.add_files(write_file(store, paths[0], ROWS_WITH_NULL_VECTOR), skip_null_vectors=True)
    fold_unrelated_delete(table)
    table.add_files(write_file(store, paths[1], later_rows), skip_null_vectors=True)
    write_file(store, paths[2], pa.concat_tables([ROWS_WITH_NULL_VECTOR, later_rows]))
    table.add_files(paths[2], remove=paths[:2], skip_null_vectors=True)
    write_file(store, paths[3], pa.concat_tables([ROWS_WITH_NULL_VECTOR, create_rows([3, 100])]))
    table.add_files(paths[3], remove=paths[2], skip_null_vectors=True)
    assert table.get([100]).num_rows == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one start_snapshot")
def test_purge_omits_a_compacted_file_whose_skipped_row_was_added_after_its_delete(
    create_table, store
):
    table = create_table(2)
    later_rows = pa.table({"id": [3, 4], "vector": [[1.0, 2.0], None]})
    paths = [f"{table.name}-{it}.parquet" for it in "abc"]
    table.add_files(write_file(store, paths[0], ROWS_WITH_NULL_VECTOR), skip_null_vectors=True)
    table.delete([4])
    table.add_files(write_file(store, paths[1], later_rows), skip_null_vectors=True)
    write_file(store, paths[2], pa.concat_tables([ROWS_WITH_NULL_VECTOR, later_rows]))
    table.add_files(paths[2], remove=paths[:2], skip_null_vectors=True)
    assert table.purge().registered_files == {}


def test_purge_lists_a_file_with_a_skipped_copy_of_a_deleted_row(create_table, store):
    table = create_table(2)
    old_path = write_file(store, f"{table.name}-a.parquet", create_rows([1, 2]))
    table.add_files(old_path)
    table.delete([2])
    path = write_file(store, f"{table.name}-b.parquet", ROWS_WITH_NULL_VECTOR)
    table.add_files(path, remove=old_path, skip_null_vectors=True)
    assert table.purge().registered_files == {path: 1}


@pytest.mark.parametrize("skipped_row_count", [3, 300], ids=["recorded", "unrecorded"])
@pytest.mark.parametrize("steps", [set(), {"compaction"}, {"rebuild"}, {"compaction", "rebuild"}])
def test_purge_counts_only_the_skipped_rows_that_are_deleted(
    table_for_steps, tmp_path, steps, skipped_row_count
):
    table, vectors = table_for_steps, [[1.0, 2.0]] + [None] * skipped_row_count
    table.append(create_rows(range(1000, 1300)))
    table.delete([1, 5001])
    for path, first_id in [("a.parquet", 0), ("other.parquet", 5000)]:
        rows = pa.table({"id": range(first_id, first_id + len(vectors)), "vector": vectors})
        table.add_files(write_file(tmp_path, path, rows), skip_null_vectors=True)
    table.delete([2, 1000])
    table.upsert(create_rows([3]))
    path = "a.parquet"
    if "compaction" in steps:
        path = shutil.copyfile(tmp_path / path, tmp_path / "b.parquet").name
        table.add_files(path, remove="a.parquet", skip_null_vectors=True)
    if "rebuild" in steps:
        table.request_rebuild(wait=True, timeout=60)
    assert table.purge().registered_files == {path: 2}


@pytest.mark.parametrize(
    ("fixture", "expected"),
    [
        ("skipped-row", {"a.parquet": 1}),
        ("compacted-skipped-row", {"b.parquet": 1}),
        ("skipped-row-after-delete", {}),
    ],
)
def test_purge_counts_the_skipped_rows_of_an_earlier_release(tmp_path, fixture, expected):
    source = Path(__file__).parent / "fixtures" / fixture
    store = shutil.copytree(source, tmp_path / "store", copy_function=shutil.copyfile)
    with run_node(store) as (_, url):
        assert vlake.connect(url).open_table("media").purge().registered_files == expected


def test_filled_row_is_not_taken_for_a_deleted_row_with_its_id(create_table, store):
    table = create_table(2)
    paths = [f"{table.name}-{it}.parquet" for it in "abc"]
    table.add_files(write_file(store, paths[0], pa.table({"id": [2], "vector": [[3.0, 1.0]]})))
    table.delete([2])
    table.add_files(write_file(store, paths[1], ROWS_WITH_NULL_VECTOR), skip_null_vectors=True)
    with pytest.raises(vlake.InvalidArgumentError, match="changed copy of a deleted row"):
        table.add_files(write_file(store, paths[2], create_rows([1, 2])), remove=paths[:2])
    table.add_files(paths[2], remove=paths[1])
    assert table.get([1, 2])["id"].to_pylist() == [1, 2]


def test_new_row_beside_a_kept_skipped_row_is_not_a_filled_one(create_table, store):
    table = create_table(2)
    path = write_file(store, f"{table.name}.parquet", ROWS_WITH_NULL_VECTOR)
    table.add_files(path, skip_null_vectors=True)
    table.delete([2])
    rows = pa.concat_tables([ROWS_WITH_NULL_VECTOR, create_rows([2])])
    new_path = write_file(store, f"{table.name}-new.parquet", rows)
    table.add_files(new_path, remove=path, skip_null_vectors=True)
    assert table.get([1, 2])["row"].to_pylist() == [0, 2]


@pytest.mark.parametrize("is_delete_expired", [False, True])
def test_expired_side_object_refuses_only_rows_that_it_may_have_deleted(
    tmp_path, is_delete_expired
):
    # Both the registration and the large delete exceed the size of a log entry.
    paths = [write_file(tmp_path, "a.parquet", ROWS_WITH_NULL_VECTOR)]
    null_rows = pa.table({"id": [1000, 1001], "vector": [[1.0, 2.0], None]})
    paths += [write_file(tmp_path, f"{it}.parquet", null_rows) for it in range(200)]
    with serve_table(tmp_path, has_index_role=True) as table:
        table.add_files(paths, skip_null_vectors=True)
        if is_delete_expired:
            table.delete(range(10**9, 10**9 + 5000))
        fold_unrelated_delete(table)
        commit_until_checkpoint(table, tmp_path)
    side_objects = list(tmp_path.rglob("*.change"))
    assert len(side_objects) == 1 + is_delete_expired
    for path in side_objects:
        path.unlink()
    with run_node(tmp_path) as (_, url):
        table = vlake.connect(url).open_table("media")
        write_file(tmp_path, paths[0], pa.concat_tables([create_rows([3]), ROWS_WITH_NULL_VECTOR]))
        table.add_files(paths[0], remove=paths[0], skip_null_vectors=True)
        refusal = pytest.raises(vlake.InvalidArgumentError, match="log no longer tells")
        with refusal if is_delete_expired else contextlib.nullcontext():
            table.add_files(write_file(tmp_path, "b.parquet", create_rows([1001])), remove=paths[1])
        assert table.get([3, 1001]).num_rows == 2 - is_delete_expired
        assert (paths[2] in table.purge().registered_files) == is_delete_expired


def register_many_files(table, store):
    """The registration exceeds the size of a log entry."""
    table.add_files([write_file(store, f"{it}.parquet", create_rows([1000])) for it in range(200)])


@pytest.mark.parametrize("deleted_ids", [[], [2]])
def test_expired_registration_of_other_files_refuses_no_filled_row(tmp_path, deleted_ids):
    with serve_table(tmp_path, has_index_role=True) as table:
        path = write_file(tmp_path, "a.parquet", ROWS_WITH_NULL_VECTOR)
        table.add_files(path, skip_null_vectors=True)
        register_many_files(table, tmp_path)
        table.delete([50, *deleted_ids])
        fold_unrelated_delete(table)
        commit_until_checkpoint(table, tmp_path)
    (side_object,) = tmp_path.rglob("*.change")
    side_object.unlink()
    with run_node(tmp_path) as (_, url):
        table = vlake.connect(url).open_table("media")
        refusal = pytest.raises(vlake.InvalidArgumentError, match="that id was deleted or upserted")
        with refusal if deleted_ids else contextlib.nullcontext():
            table.add_files(write_file(tmp_path, "b.parquet", create_rows([1, 2])), remove=path)
        assert table.get([2]).num_rows == 1 - len(deleted_ids)


@pytest.mark.xfail(strict=True, raises=vlake.InvalidArgumentError, reason="GC has deleted its ids")
def test_null_vector_can_be_filled_after_an_expired_delete_of_other_ids(tmp_path):
    with serve_table(tmp_path, has_index_role=True) as table:
        path = write_file(tmp_path, "a.parquet", ROWS_WITH_NULL_VECTOR)
        table.add_files(path, skip_null_vectors=True)
        table.delete(range(10**9, 10**9 + 5000))
        fold_unrelated_delete(table)
        commit_until_checkpoint(table, tmp_path)
    (side_object,) = tmp_path.rglob("*.change")
    side_object.unlink()
    with run_node(tmp_path) as (_, url):
        table = vlake.connect(url).open_table("media")
        table.add_files(write_file(tmp_path, "b.parquet", create_rows([1, 2])), remove=path)
        assert table.get([1, 2])["id"].to_pylist() == [1, 2]


@pytest.mark.xfail(strict=True, raises=vlake.InvalidArgumentError, reason="081f52b has no record")
def test_file_of_an_earlier_release_can_be_rewritten_in_place_after_an_expired_delete(tmp_path):
    fixture = Path(__file__).parent / "fixtures/skipped-row-after-delete"
    store = shutil.copytree(fixture, tmp_path / "store", copy_function=shutil.copyfile)
    with run_node(store) as (_, url):
        table = vlake.connect(url).open_table("media")
        table.delete(range(10**9, 10**9 + 5000))
        fold_unrelated_delete(table)
        commit_until_checkpoint(table, store)
    for path in list(store.rglob("*.change")):
        path.unlink()
    with run_node(store) as (_, url):
        rows = ROWS_WITH_NULL_VECTOR.append_column("label", pa.array(["x", "y"]))
        path = write_file(store, "a.parquet", rows)
        vlake.connect(url).open_table("media").add_files(path, remove=path, skip_null_vectors=True)


def commit_until_checkpoint(table, store):
    """After a checkpoint, no node needs the side objects to open the table."""
    earlier_paths = set(store.rglob("*.checkpoint"))
    while not (paths := set(store.rglob("*.checkpoint")) - earlier_paths):
        table.delete([500])
    wait_until(lambda: has_checkpoint(store, min(paths).name))


def has_checkpoint(store, name):
    entries = filter(Path.is_file, (store / "media/log").rglob("*"))
    return any(name.encode() in path.read_bytes() for path in entries)


def create_table_with_two_files(url, store, dimension=2):
    table = vlake.connect(url).create_table("media", dimension)
    for path, ids in [("a.parquet", [1, 2]), ("b.parquet", [98, 99])]:
        rows = pa.table({"id": ids, "vector": [[1.0] * dimension] * 2})
        table.add_files([write_file(store, path, rows)])
    return table


@pytest.mark.parametrize("deleted_id", [98, 99])
def test_rewritten_file_loses_no_new_row_to_a_delete_during_the_call(tmp_path, deleted_id):
    with run_node(tmp_path, "--allow-fault-injection", "--store-latency", "s3") as (_, url):
        table = create_table_with_two_files(url, tmp_path)
        paths = [write_file(tmp_path, "a.parquet", create_rows([1, 2, 99]))]
        paths += [
            write_file(tmp_path, f"{it}.parquet", create_rows([it])) for it in range(100, 400)
        ]
        delete_during_replacement(table, paths, deleted_id, lambda: time.sleep(0.3))


def test_rewritten_file_above_the_scan_budget_loses_no_new_row_to_an_earlier_delete(tmp_path):
    with run_node(tmp_path) as (_, url):
        row_count, dimension = 150_000, 256
        table = create_table_with_two_files(url, tmp_path, dimension)
        values = np.random.default_rng(0).random(row_count * dimension, np.float32)
        vectors = pa.FixedSizeListArray.from_arrays(values, dimension)
        rows = pa.table({"id": range(99, 99 + row_count), "vector": vectors})
        paths = [write_file(tmp_path, "a.parquet", rows)]

        def is_committed():
            status = table.get_status()
            return status.pending_row_count > 0 or status.row_count > 4

        delete_during_replacement(table, paths, 99, lambda: wait_until(is_committed))


def append_and_upsert(table, store, old_columns, new_columns):
    """Return the paths of the two files, and their rows as one data frame."""
    paths = []
    for write, columns in [(table.append, old_columns), (table.upsert, new_columns)]:
        write(create_rows([1], **columns))
        paths += table.get([1])["file"].to_pylist()
    return paths, pd.concat([pd.read_parquet(store / path) for path in paths], ignore_index=True)


@pytest.mark.parametrize(
    ("old_columns", "new_columns"),
    [
        ({"score": [math.nan]}, {}),
        ({"score": [math.nan], "title": ["old"]}, {"score": [math.nan], "title": ["new"]}),
        (
            {"score": [{"a": math.nan, "b": [math.nan, 1.0]}], "title": ["old"]},
            {"score": [{"a": math.nan, "b": [math.nan, 1.0]}], "title": ["new"]},
        ),
    ],
    ids=["omitted", "both", "nested"],
)
def test_compaction_that_writes_nan_as_null_keeps_only_the_upserted_row(
    create_table, store, old_columns, new_columns
):
    table = create_table(2)
    paths, frame = append_and_upsert(table, store, old_columns, new_columns)
    frame.to_parquet(store / f"{table.name}.parquet")
    table.add_files([f"{table.name}.parquet"], remove=paths)
    assert table.search([1, 2], exact=True)["row"].to_pylist() == [1]


def test_compaction_that_makes_a_deleted_row_equal_to_the_live_one_is_refused(create_table, store):
    table = create_table(2)
    paths, frame = append_and_upsert(table, store, {}, {"score": [0.0]})
    frame.fillna({"score": 0.0}).to_parquet(store / f"{table.name}.parquet")
    with pytest.raises(vlake.InvalidArgumentError, match="changed copy of a deleted row"):
        table.add_files([f"{table.name}.parquet"], remove=paths)


def test_rewritten_file_is_replaced_during_upserts_of_other_ids(tmp_path):
    def write_export(value):
        vectors = pa.FixedSizeListArray.from_arrays(np.full(10**6, value, np.float32), 2)
        return write_file(
            tmp_path, "a.parquet", pa.table({"id": range(500_000), "vector": vectors})
        )

    with run_node(tmp_path) as (_, url), ThreadPoolExecutor(1) as pool:
        table = vlake.connect(url).create_table("media", 2)
        table.add_files([write_export(1)])
        call = pool.submit(table.add_files, [write_export(2)], remove=["a.parquet"])
        first_id = 10**9
        while not wait([call], timeout=0.05).done:
            table.upsert(create_rows(range(first_id, first_id := first_id + 200)))
        assert call.result().row_count == 500_000
