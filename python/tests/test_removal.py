"""The replacement of files, and the purge of deleted rows."""

import io
import math
import os
from datetime import datetime
from pathlib import Path
from urllib.request import Request, urlopen

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import CreateTable, run_node, wait_until

import vlake


def write_export(store: Path, path: str, ids: list[int]) -> str:
    (store / path).parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"id": ids, "vector": [[id, 0.0] for id in ids]}), store / path)
    return path


def test_compaction_keeps_a_deleted_row_deleted(create_table: CreateTable, store: Path) -> None:
    table = create_table(2, metric="l2")
    small = [write_export(store, f"small/{id}.parquet", [id, id + 1]) for id in (1, 3)]
    table.add_files("small")
    table.delete([2])
    large = write_export(store, "large/0.parquet", [4, 3, 2, 1])
    table.add_files("large", remove=small)
    result = table.search([0, 0])
    assert result["id"].to_pylist() == [1, 3, 4]
    assert set(result["file"].to_pylist()) == {large}
    with pytest.raises(vlake.InvalidArgumentError, match=small[0]):
        table.add_files(remove=small[0])
    table.add_files(remove=large)
    assert table.search([0, 0]).num_rows == 0


def test_directory_is_searched_for_the_files_that_the_table_lacks(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2")
    old_paths = [write_export(store, f"reused/{id}.parquet", [id, id + 1]) for id in (1, 3)]
    table.add_files("reused")
    table.delete([2])
    write_export(store, old_paths[0], [1, 2, 3, 4])
    with pytest.raises(vlake.InvalidArgumentError, match="id 2 was deleted"):
        table.add_files("reused", remove=old_paths)
    write_export(store, old_paths[0], [1, 3, 4])
    with pytest.raises(vlake.InvalidArgumentError, match="has changed"):
        table.add_files("reused")
    results = {table.add_files("reused", remove=old_paths, idempotency_key="job") for _ in range(2)}
    assert [result.row_count for result in results] == [3]
    write_export(store, "reused/5.parquet", [5])
    assert table.add_files("reused").row_count == 1
    assert sorted(table.search([0, 0])["id"].to_pylist()) == [1, 3, 4, 5]


@pytest.mark.parametrize("unchanged_ids", [[11, 12], [1, 2]])
def test_replacement_does_not_drop_an_unchanged_partition(
    create_table: CreateTable, store: Path, unchanged_ids: list[int]
) -> None:
    table = create_table(2, metric="l2")
    directory = f"export-{unchanged_ids[0]}"
    paths = [f"{directory}/region={region}/0.parquet" for region in ("eu", "us")]
    write_export(store, paths[0], [1, 2])
    write_export(store, paths[1], unchanged_ids)
    table.add_files(directory)
    write_export(store, paths[0], [1, 2, 3, 4])
    with pytest.raises(vlake.InvalidArgumentError, match="region=us.*unchanged"):
        table.add_files(directory, remove=paths)
    table.add_files([directory, paths[1]], remove=paths)
    assert sorted(table.search([0, 0])["id"].to_pylist()) == sorted([1, 2, 3, 4, *unchanged_ids])


def test_replacement_does_not_drop_an_unchanged_file_whose_ids_another_has(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2")
    paths = [write_export(store, f"repeated-ids/{name}.parquet", [1, 2]) for name in "ab"]
    pq.write_table(pa.table({"id": [1, 2], "vector": [[5.0, 5]] * 2}), store / paths[1])
    table.add_files("repeated-ids")
    write_export(store, paths[0], [1, 2, 3, 4])
    with pytest.raises(vlake.InvalidArgumentError, match=f"{paths[1]}.*unchanged"):
        table.add_files("repeated-ids", remove=paths)
    assert table.add_files(paths, remove=paths).row_count == 6


def test_rollback_to_a_directory_does_not_empty_the_table(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2")
    first = write_export(store, "rollback/v1/a.parquet", [1, 2])
    second = write_export(store, "rollback/v2/a.parquet", [1, 2, 3])
    table.add_files("rollback/v1")
    table.add_files("rollback/v2", remove=first)
    with pytest.raises(vlake.InvalidArgumentError, match=f"{first}.*unchanged"):
        table.add_files("rollback/v1", remove=second)
    assert table.search([0, 0])["id"].to_pylist() == [1, 2, 3]
    table.add_files(first, remove=second)
    assert table.search([0, 0])["id"].to_pylist() == [1, 2]


@pytest.mark.parametrize("has_registered_file", [False, True])
def test_rollback_of_an_export_without_rows_is_refused(
    create_table: CreateTable, store: Path, has_registered_file: bool
) -> None:
    table = create_table(2, metric="l2")
    directory = f"empty-export-{has_registered_file}"
    first = write_export(store, f"{directory}/v1/a.parquet", [1, 2])
    if has_registered_file:
        write_export(store, f"{directory}/v1/b.parquet", [3])
    second = write_export(store, f"{directory}/v2/a.parquet", [1])
    pq.write_table(pq.read_table(store / second).slice(0, 0), store / second)
    table.add_files(f"{directory}/v1")
    table.add_files(f"{directory}/v2", remove=first)
    with pytest.raises(vlake.InvalidArgumentError, match=f"{first}.*unchanged"):
        table.add_files(f"{directory}/v1", remove=second)
    assert table.add_files(first, remove=second).row_count == 2


def test_rollback_does_not_skip_a_file_whose_ids_the_export_lacked(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2")
    paths = [write_export(store, f"subset/v1/{id}.parquet", [id]) for id in (1, 2)]
    second = write_export(store, "subset/v2/1.parquet", [1])
    table.add_files("subset/v1")
    table.add_files("subset/v2", remove=paths)
    write_export(store, paths[0], [1, 3])
    with pytest.raises(vlake.InvalidArgumentError, match=f"{paths[1]}.*unchanged"):
        table.add_files("subset/v1", remove=second)
    assert table.add_files(["subset/v1", paths[1]], remove=second).row_count == 3


def test_directory_is_compacted_repeatedly_beside_its_old_files(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2")
    ids = [1, 2, 3, 4]
    path = write_export(store, "repeated/4.parquet", ids)
    table.add_files("repeated")
    while len(ids) > 1:
        table.delete([ids.pop()])
        old_path, path = path, write_export(store, f"repeated/{len(ids)}.parquet", ids)
        table.add_files("repeated", remove=old_path)
        assert table.search([0, 0])["id"].to_pylist() == ids


def test_purge_keeps_the_other_rows_and_lists_registered_files(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2", retention_seconds=0)
    frame = pd.DataFrame(
        {"vector": [[1.0, 0], None, [3.0, 0], [4.0, 0]], "tags": [["a"], ["b"], ["c"], []]},
        index=pd.RangeIndex(1, 5, name="id"),
    )
    table.append(frame, skip_null_vectors=True)
    table.add_files([write_export(store, "kept/0.parquet", [5, 6])])
    table.delete([1, 5])
    result = table.purge(wait=True, timeout=120)
    assert (result.rewritten_file_count, result.erased_row_count) == (1, 1)
    assert result.registered_files == {"kept/0.parquet": 1}
    rows = table.search([0, 0], columns=["tags"])
    assert rows["id"].to_pylist() == [3, 4, 6]
    assert rows["tags"].to_pylist() == [["c"], [], None]
    assert pq.read_table(store / rows["file"][0].as_py())["tags"].to_pylist() == [["c"], []]


def test_directory_with_a_rewritten_file_of_the_same_size_is_refused(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2")
    path = store / write_export(store, "rewritten/0.parquet", [1, 2])
    size_bytes = path.stat().st_size
    table.add_files("rewritten")
    write_export(store, "rewritten/0.parquet", [3, 4])
    if path.stat().st_size != size_bytes:
        pytest.fail("the size has changed")
    with pytest.raises(vlake.InvalidArgumentError, match="has changed since its registration"):
        table.add_files("rewritten")
    table.add_files("rewritten", remove="rewritten/0.parquet")
    assert table.search([0, 0])["id"].to_pylist() == [3, 4]


def test_directory_with_a_touched_file_adds_only_the_new_ones(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2")
    path = store / write_export(store, "touched/0.parquet", [1, 2])
    table.add_files("touched")
    os.utime(path, (0, 0))
    write_export(store, "touched/1.parquet", [3])
    assert table.add_files("touched").row_count == 1


def test_listing_records_the_tag_of_a_touched_file_only_with_a_write_token(tmp_path: Path) -> None:
    flags = ["--token=writer", "--read-token=reader", "--roles=query,ingest"]
    with run_node(tmp_path, *flags) as (_, url):
        table = vlake.connect(url, token="writer").create_table("media", 2, metric="l2")
        snapshot = table.add_files(write_export(tmp_path, "in/0.parquet", [1])).snapshot
        # A copy has another inode, whatever the resolution of the file system's clock.
        (tmp_path / "copy").write_bytes((tmp_path / "in/0.parquet").read_bytes())
        (tmp_path / "copy").replace(tmp_path / "in/0.parquet")
        for token, commit_count in [("reader", 0), ("writer", 1), ("writer", 1)]:
            headers = {"Authorization": f"Bearer {token}"}
            request = Request(f"{url}/v1/store/files?prefix=in&table=media", headers=headers)
            with urlopen(request) as response:
                assert b'"registered"' in response.read()
            assert table.get_status().snapshot == snapshot + commit_count


def write_region(store: Path, path: str, region: str, value: float = 1.0) -> str:
    (store / path).parent.mkdir(parents=True, exist_ok=True)
    rows = pa.table({"id": [0, 1], "vector": [[value, 0.0]] * 2, "region": [region] * 2})
    pq.write_table(rows, store / path)
    return path


def test_replacement_does_not_drop_an_unchanged_file_whose_ids_and_vectors_another_has(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2")
    paths = [write_region(store, f"regions/{name}.parquet", name) for name in ("eu", "us")]
    table.add_files("regions")
    write_region(store, paths[1], "america")
    with pytest.raises(vlake.InvalidArgumentError, match=f"{paths[0]}.*unchanged"):
        table.add_files("regions", remove=paths)
    assert table.add_files(paths, remove=paths).row_count == 4


@pytest.mark.parametrize(("region", "value"), [("eu", 2.0), ("us", 1.0)])
def test_new_file_with_the_ids_of_an_unchanged_one_is_not_its_compaction(
    create_table: CreateTable, store: Path, region: str, value: float
) -> None:
    table = create_table(2, metric="l2")
    directory = f"{table.name}_raw"
    old_path = write_region(store, f"{directory}/a.parquet", "eu")
    table.add_files(directory)
    new_path = write_region(store, f"{directory}/b.parquet", region, value)
    with pytest.raises(vlake.InvalidArgumentError, match=f"{old_path}.*unchanged"):
        table.add_files(directory, remove=old_path)
    table.add_files(new_path, remove=old_path)
    assert table.search([0, 0])["file"].to_pylist() == [new_path] * 2


@pytest.mark.parametrize("program", ["duckdb", "pandas", "polars"])
def test_compaction_beside_its_input_may_reorder_rows_and_unite_schemas(
    create_table: CreateTable, store: Path, program: str
) -> None:
    table = create_table(2, metric="l2", attributes=["score"])
    (directory := store / f"{table.name}_raw/day=7").mkdir(parents=True)
    inputs, output = [directory / f"{name}.parquet" for name in "ab"], directory / "c.parquet"
    rows = {"id": [1, 2], "vector": [[0.1, 1], [0.2, 1]], "score": [1, None], "tags": [["x"], []]}
    pq.write_table(pa.table(rows), inputs[0])
    rows |= {"id": [3, 4], "score": [0.5, math.nan], "seen": [datetime(2024, 1, 1, 5), None]}
    pq.write_table(pa.table(rows), inputs[1])
    table.add_files(f"{table.name}_raw")
    table.delete([2])
    if program == "duckdb":
        relation = duckdb.read_parquet(list(map(str, inputs)), union_by_name=True)
        relation.order("id desc").write_parquet(str(output))
    elif program == "pandas":
        frames = [pq.ParquetFile(path).read().to_pandas() for path in inputs]
        pd.concat(frames)[::-1].to_parquet(output)
    else:
        pl.concat(map(pl.read_parquet, inputs), how="diagonal_relaxed")[::-1].write_parquet(output)
    table.add_files(f"{table.name}_raw", remove=[path.relative_to(store) for path in inputs])
    assert table.get([1, 2, 3, 4])["row"].to_pylist() == [3, 1, 0]


def count_reads(url: str) -> float:
    with urlopen(f"{url}/metrics") as response:
        lines = response.read().decode().splitlines()
    prefix = 'vlake_store_requests_total{kind="get"'
    return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))


def test_compaction_beside_its_input_reads_many_rows_at_a_time(tmp_path: Path) -> None:
    row_count, paths = 25_000, ["in/a.parquet", "in/b.parquet"]
    titles = [f"title {id}" for id in range(row_count)]
    rows = pa.table({"id": range(row_count), "vector": [[1.0]] * row_count, "title": titles})
    (tmp_path / "in").mkdir()
    with run_node(tmp_path, "--roles=query,ingest", "--memory-limit=1GiB") as (_, url):
        table = vlake.connect(url).create_table("media", 1)
        for path in paths:
            pq.write_table(rows, tmp_path / path)
        table.add_files("in")
        pq.write_table(pa.concat_tables([rows, rows]), tmp_path / "in/c.parquet")
        read_count = count_reads(url)
        table.add_files("in", remove=paths)
        # About 400 reads are those of the vectors that order the rows of each id.
        assert count_reads(url) - read_count < 1000


def test_ids_that_repeat_across_files_do_not_identify_the_rows_of_a_compaction(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2")
    paths = [write_region(store, f"row-numbers/{name}.parquet", name) for name in "ab"]
    table.add_files("row-numbers")
    new_paths = [write_region(store, f"row-numbers/{name}.parquet", name, 2) for name in "cd"]
    with pytest.raises(vlake.InvalidArgumentError, match=f"{paths[0]}.*unchanged"):
        table.add_files("row-numbers", remove=paths)
    for path in new_paths:
        (store / path).unlink()
    rows = pa.concat_tables([pq.read_table(store / path) for path in paths])
    pq.write_table(rows, store / "row-numbers/compacted.parquet")
    assert table.add_files("row-numbers", remove=paths).row_count == 4


def test_file_with_another_timestamp_is_compared_only_once(tmp_path: Path) -> None:
    with run_node(tmp_path) as (_, url):
        table = vlake.connect(url).create_table("media", 2, metric="l2")
        paths = [write_export(tmp_path, f"in/{id}.parquet", [id]) for id in range(200)]
        table.add_files("in")
        for path in paths:
            os.utime(tmp_path / path, (0, 0))
        for id in (200, 201):
            write_export(tmp_path, f"in/{id}.parquet", [id])
            read_count = count_reads(url)
            table.add_files("in")
        assert count_reads(url) - read_count < len(paths)
        write_export(tmp_path, paths[1], [2])
        with pytest.raises(vlake.InvalidArgumentError, match="has changed since its registration"):
            table.add_files("in")


def test_rewrite_that_keeps_the_size_and_the_timestamp_is_refused(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2, metric="l2")
    path = store / write_export(store, "same-time/0.parquet", [1, 2])
    status = path.stat()
    table.add_files("same-time")
    write_export(store, "same-time/0.parquet", [3, 4])

    def restore_timestamp() -> bool:
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        return path.stat().st_ctime_ns != status.st_ctime_ns

    wait_until(restore_timestamp)
    assert path.stat().st_size == status.st_size
    with pytest.raises(vlake.InvalidArgumentError, match="has changed since its registration"):
        table.add_files("same-time")


def test_listing_of_large_footers_stays_within_the_memory_limit(tmp_path: Path) -> None:
    path = tmp_path / write_export(tmp_path, "in/0.parquet", [1])
    rows = pq.read_table(path)
    with pq.ParquetWriter(path, rows.schema) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata({"padding": "x" * (12 << 20)})
    for index in range(1, 128):
        os.link(path, path.with_stem(str(index)))
    with run_node(tmp_path) as (_, url):
        vlake.connect(url).create_table("media", 2, metric="l2").add_files("in")
    os.utime(path, (0, 0))
    with run_node(tmp_path, "--memory-limit", "256MiB") as (node, url):
        assert vlake.connect(url).open_table("media").add_files("in").row_count == 0
        peak_kib = Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    assert int(peak_kib) <= 256 << 10


@pytest.mark.parametrize(
    "new_values",
    [pa.array([2], pa.int32()), pa.array([2.5]), pa.array([None])],
    ids=["int32", "double", "null"],
)
def test_replacement_keeps_an_unchanged_file_with_other_values_of_another_type(
    create_table: CreateTable, store: Path, new_values: pa.Array
) -> None:
    table = create_table(2)
    path = write_export(store, f"{table.name}-in/a.parquet", [1])
    rows = pq.read_table(store / path)
    pq.write_table(rows.append_column("shop", pa.array([1])), store / path)
    table.add_files(path)
    pq.write_table(rows.append_column("shop", new_values), (store / path).with_stem("b"))
    with pytest.raises(vlake.InvalidArgumentError, match="may lack rows"):
        table.add_files(f"{table.name}-in", remove=path)
    assert table.get([1])["file"].to_pylist() == [path]


def test_replacement_keeps_an_unchanged_file_beside_the_copy_of_another(
    create_table: CreateTable, store: Path
) -> None:
    table, values = create_table(2), {"a": 1.0, "b": 2.0, "c": 1.0, "d": 4.0}
    paths = [write_region(store, f"one-copy/{it}.parquet", "eu", values[it]) for it in values]
    table.add_files(paths[:2])
    with pytest.raises(vlake.InvalidArgumentError, match=f"{paths[1]}.*unchanged"):
        table.add_files("one-copy", remove=paths[:2])
    assert table.get([0])["file"].to_pylist() == paths[:2]


@pytest.mark.xfail(strict=True, raises=vlake.InvalidArgumentError, reason="a column is dropped")
def test_compaction_beside_its_input_may_drop_a_pandas_index(
    create_table: CreateTable, store: Path
) -> None:
    table, path = create_table(2), write_export(store, "indexed/a.parquet", [1, 2])
    pd.read_parquet(store / path).to_parquet(store / path, index=True)
    table.add_files("indexed")
    pd.read_parquet(store / path).to_parquet(store / "indexed/b.parquet", index=False)
    assert table.add_files("indexed", remove=path).row_count == 2


@pytest.mark.xfail(strict=True, raises=vlake.InvalidArgumentError, reason="a column is dropped")
def test_compaction_into_one_of_its_inputs_may_drop_a_column(
    create_table: CreateTable, store: Path
) -> None:
    table = create_table(2)
    paths = [write_region(store, f"overwritten/{it}.parquet", "eu", it) for it in (1.0, 2.0)]
    table.add_files("overwritten")
    rows = pq.read_table(store / "overwritten", columns=["id", "vector"])
    pq.write_table(rows, store / paths[0])
    assert table.add_files("overwritten", remove=paths).row_count == 4


@pytest.mark.xfail(strict=True, raises=vlake.VlakeError, reason="a column is not comparable")
@pytest.mark.parametrize("is_large", [False, True], ids=["duration", "large_value"])
def test_compaction_beside_its_input_is_recognized_by_its_comparable_columns(
    tmp_path: Path, is_large: bool
) -> None:
    def write_rows(path: str, values: pa.Array, region: str) -> None:
        rows = {"id": [1], "vector": [[1.0, 2.0]], "region": [region], "value": values}
        pq.write_table(pa.table(rows), tmp_path / path)

    old_values = pa.array([bytes(12_000_000)]) if is_large else pa.array([5], pa.duration("s"))
    new_values = old_values if is_large else pa.array([5])
    (tmp_path / "in").mkdir()
    with run_node(tmp_path, "--memory-limit=256MiB") as (_, url):
        table = vlake.connect(url).create_table("media", 2)
        write_rows("in/a.parquet", old_values, "eu")
        table.add_files("in")
        write_rows("in/b.parquet", new_values, "us")
        with pytest.raises(vlake.VlakeError):
            table.add_files("in", remove="in/a.parquet")
        write_rows("in/b.parquet", new_values, "eu")
        table.add_files("in", remove="in/a.parquet")
        assert table.get([1])["file"].to_pylist() == ["in/b.parquet"]


def test_export_of_duckdb_needs_a_flag_only_with_field_ids(
    create_table: CreateTable, store: Path
) -> None:
    query, plain_path, path = "select 1 id, [1.0::float] vector", "plain.parquet", "ids.parquet"
    duckdb.sql(f"copy ({query}) to '{store / plain_path}'")
    assert create_table(1).add_files(plain_path).row_count == 1
    duckdb.sql(f"copy ({query}) to '{store / path}' (field_ids 'auto')")
    table = create_table(1)
    with pytest.raises(vlake.InvalidArgumentError, match="allow_field_ids"):
        table.add_files(path)
    assert table.add_files(path, allow_field_ids=True).row_count == 1


@pytest.mark.xfail(strict=True, raises=vlake.InvalidArgumentError, reason="the id may be a new row")
@pytest.mark.parametrize("new_path", ["a.parquet", "b.parquet"])
def test_export_of_a_lost_file_keeps_a_deleted_row_deleted(tmp_path: Path, new_path: str) -> None:
    with run_node(tmp_path, "--roles", "query,ingest") as (_, url):
        table = vlake.connect(url).create_table("media", 2, metric="l2")
        table.add_files(write_export(tmp_path, "a.parquet", [1, 2, 3, 4]))
        table.delete([2])
        (tmp_path / "a.parquet").unlink()
        table.add_files(write_export(tmp_path, new_path, [1, 2, 3]), remove="a.parquet")
        assert table.search([0, 0])["id"].to_pylist() == [1, 3]


def test_purge_erases_an_enum_value_from_the_schema(tmp_path: Path) -> None:
    labels = pl.Series(["public", "secret"], dtype=pl.Enum(["public", "secret"]))
    file = io.BytesIO()
    pl.DataFrame({"id": [1, 2], "vector": [[1.0, 2.0]] * 2, "label": labels}).write_parquet(file)
    with run_node(tmp_path) as (_, url):
        table = vlake.connect(url).create_table("media", 2)
        headers = {"Content-Type": "application/vnd.apache.parquet"}
        urlopen(Request(f"{url}/v1/tables/media/append", file.getvalue(), headers)).close()
        table.delete([2])
        table.purge()
        path = tmp_path / table.get([1])["file"][0].as_py()
    assert "secret" not in str(pq.read_schema(path).field("label").metadata)
