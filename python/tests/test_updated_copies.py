"""The copy that an update makes of a registered row does not silently outlive its file."""

import itertools
import subprocess
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, CreateTable

import vlake

VECTORS = {0: [1.0, 0.0], 1: [0.0, 1.0], 2: [3.0, 1.0]}
WriteFile = Callable[[Mapping[int, list[float]]], str]


@pytest.fixture
def table(create_table: CreateTable) -> vlake.Table:
    return create_table(2)


@pytest.fixture
def write_file(table: vlake.Table, store: Path) -> WriteFile:
    numbers = itertools.count()

    def write_vectors(vectors: Mapping[int, list[float]]) -> str:
        name = f"{table.name}-{next(numbers)}.parquet"
        pq.write_table(pa.table({"id": [*vectors], "vector": [*vectors.values()]}), store / name)
        return name

    return write_vectors


def list_ids(table: vlake.Table) -> list[object]:
    return list(table.scan().read_all().sort_by("id")["id"].to_pylist())


@pytest.mark.parametrize("has_new_vectors", [False, True])
def test_updated_row_follows_the_removal_of_its_file(
    table: vlake.Table, write_file: WriteFile, has_new_vectors: bool
) -> None:
    new_vectors = [[2.0, 1.0], [1.0, 2.0]]
    old_name = write_file({0: VECTORS[0], 1: VECTORS[1]})
    paths = [write_file(dict(enumerate(new_vectors)))] if has_new_vectors else []
    table.add_files([old_name])
    snapshot = table.update([{"id": 0, "title": "a"}]).snapshot
    with pytest.raises(vlake.InvalidArgumentError, match=r"id 0\b.*keep_updated_rows"):
        table.add_files(paths, remove=[old_name])
    assert table.get([0, 1]).equals(table.get([0, 1], snapshot=snapshot))
    if has_new_vectors:
        table.upsert([{"id": 0, "vector": new_vectors[0], "title": "a"}])
    else:
        table.delete([0])
    table.add_files(paths, remove=[old_name])
    assert table.get([0, 1])["vector"].to_pylist() == (new_vectors if has_new_vectors else [])


def test_copy_keeps_its_source_through_updates_compactions_and_a_purge(
    table: vlake.Table, write_file: WriteFile
) -> None:
    first_name = write_file(VECTORS)
    table.append([{"id": row_id, "vector": [1.0, 1.0]} for row_id in (8, 9)])
    table.add_files([first_name])
    table.update(filter="id <> 1", values={"title": "a"})
    table.update(filter="id <> 1", values={"title": "b"})
    table.delete([8])
    table.purge()
    table.flush()
    second_name = write_file(VECTORS)
    table.add_files([second_name], remove=[first_name])
    names = [write_file({row_id: vector}) for row_id, vector in VECTORS.items()]
    table.add_files(names, remove=[second_name])
    assert table.get([0, 2], columns=["title"])["title"].to_pylist() == ["b", "b"]

    with pytest.raises(vlake.InvalidArgumentError, match="id 2 was updated"):
        table.add_files([write_file({2: [5.0, 1.0]})], remove=names[2:])
    with pytest.raises(vlake.InvalidArgumentError, match="such as id 0"):
        table.add_files(remove=names[:1])
    table.delete(filter="id = 0")
    table.add_files(remove=names[:2])
    assert list_ids(table) == [2, 9]


def test_compaction_without_the_deleted_rows_keeps_the_updated_ones(
    table: vlake.Table, write_file: WriteFile
) -> None:
    old_name = write_file(VECTORS)
    table.add_files([old_name])
    table.update([{"id": 0, "title": "a"}])
    table.add_files([write_file({1: [7.0, 1.0], 2: VECTORS[2]})], remove=[old_name])
    assert table.get([0, 1, 2], columns=["title"])["title"].to_pylist() == ["a", None, None]


def test_updated_rows_of_other_writes_do_not_prevent_a_removal(
    table: vlake.Table, write_file: WriteFile
) -> None:
    names = [write_file(VECTORS), write_file({1: VECTORS[1]})]
    table.add_files(names[:1])
    table.update([{"id": 0, "title": "a"}])
    table.upsert([{"id": 0, "vector": VECTORS[0]}])
    table.delete(filter="id = 1")
    table.add_files(names[1:])
    table.update([{"id": 0, "title": "b"}, {"id": 1, "title": "b"}])
    table.add_files(remove=names[:1])
    assert list_ids(table) == [0, 1]


@pytest.mark.parametrize("client", ["python", "command"])
def test_lost_file_is_removed_with_keep_updated_rows(
    table: vlake.Table, write_file: WriteFile, store: Path, url: str, client: str
) -> None:
    name = write_file(VECTORS)
    table.add_files([name])
    table.update([{"id": 0, "title": "a"}])
    (store / name).unlink()
    with pytest.raises(vlake.InvalidArgumentError, match="--keep-updated-rows"):
        table.add_files(remove=[name])
    if client == "python":
        table.add_files(remove=[name], keep_updated_rows=True)
    else:
        command = ["add-files", table.name, "--remove", name, "--keep-updated-rows"]
        subprocess.run([BINARY, *command, "--url", url], check=True)
    assert list_ids(table) == [0]


@pytest.mark.parametrize("has_new_vectors", [False, True])
def test_concurrent_update_leaves_no_old_vector_after_a_removal(
    table: vlake.Table, write_file: WriteFile, has_new_vectors: bool
) -> None:
    with ThreadPoolExecutor() as executor:
        for row_id in range(20):
            name = write_file({row_id: [1.0, 0.0]})
            paths = [write_file({row_id: [0.0, 1.0]})] if has_new_vectors else []
            table.add_files([name])
            update = executor.submit(table.update, [{"id": row_id, "title": "a"}])
            removal = executor.submit(table.add_files, paths, remove=[name])
            update.result()
            expected = [[0.0, 1.0]] * len(paths)
            if error := removal.exception():
                assert "keep_updated_rows" in str(error)
                expected = [[1.0, 0.0]]
            assert table.get([row_id])["vector"].to_pylist() == expected


def test_compaction_with_keep_updated_rows_keeps_the_check_of_later_calls(
    table: vlake.Table, write_file: WriteFile
) -> None:
    names = [write_file(VECTORS), *(write_file(VECTORS | {1: [7.0, 1.0]}) for _ in range(2))]
    table.add_files(names[:1])
    table.update(filter="id < 2", values={"title": "a"})
    table.add_files(names[1:2], remove=names[:1], keep_updated_rows=True)
    # The kept row 1 has another vector in both files, which needs no second confirmation.
    table.add_files(names[2:], remove=names[1:2])
    with pytest.raises(vlake.InvalidArgumentError, match="id 0 was updated"):
        table.add_files([write_file(VECTORS | {0: [5.0, 1.0]})], remove=names[2:])
    with pytest.raises(vlake.InvalidArgumentError, match="such as id 0"):
        table.add_files(remove=names[2:])
    assert table.get([0, 1, 2])["vector"].to_pylist() == [*VECTORS.values()]


def test_copy_with_a_shared_id_belongs_only_to_the_file_with_its_vector(
    table: vlake.Table, write_file: WriteFile, store: Path
) -> None:
    table.set_attributes(["part"])
    vectors, old_name = [VECTORS[0], VECTORS[1]], f"{table.name}.parquet"
    pq.write_table(pa.table({"id": [1, 1], "vector": vectors, "part": [0, 1]}), store / old_name)
    table.add_files([old_name])
    table.update(filter="id = 1", values={"title": "a"})
    names = [write_file({1: vector}) for vector in vectors]
    table.add_files(names, remove=[old_name])
    copy_name = write_file({1: vectors[0]})
    table.add_files([copy_name], remove=names[:1])
    for name, vector in [(copy_name, vectors[1]), (names[1], vectors[0])]:
        with pytest.raises(vlake.InvalidArgumentError, match="id 1 was updated"):
            table.add_files([write_file({1: vector})], remove=[name])
    table.delete(filter="part = 0")
    table.add_files(remove=[copy_name])
    assert table.scan().read_all()["vector"].to_pylist() == vectors[1:]


def test_log_entry_of_a_repeated_update_is_small_for_many_source_files(
    table: vlake.Table, write_file: WriteFile, store: Path
) -> None:
    row_ids = range(300)
    table.add_files([write_file({row_id: [1.0, 0.0]}) for row_id in row_ids])
    for title in "ab":
        snapshot = table.update([{"id": row_id, "title": title} for row_id in row_ids]).snapshot
    entry = store / table.name / "log/0/000" / str(snapshot)
    assert entry.stat().st_size < 16 * len(row_ids)


@pytest.mark.xfail(
    strict=True,
    raises=vlake.InvalidArgumentError,
    reason="journal/bugs/updates/compaction-is-refused-for-shared-id.md",
)
def test_compaction_may_omit_an_updated_row_whose_id_another_updated_row_has(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, attributes=["part"])
    rows = pa.table({"id": [1, 1], "vector": [VECTORS[0], VECTORS[1]], "part": [0, 1]})
    old_name, new_name = f"{table.name}-old.parquet", f"{table.name}-new.parquet"
    pq.write_table(rows, store / old_name)
    table.add_files([old_name])
    table.update(filter="part = 0", values={"title": "a"})
    pq.write_table(rows.slice(1), store / new_name)
    table.update(filter="part = 1", values={"title": "b"})
    table.add_files([new_name], remove=[old_name])
    titles = table.get([1], columns=["title"]).sort_by("title")["title"].to_pylist()
    assert titles == ["a", "b"]
