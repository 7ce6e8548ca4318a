"""Every file that a write has accepted can be purged."""

import io
import urllib.request
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import fetch_json, run_node

import vlake


def encode_rows(row_count, dimension, **options):
    values = np.random.default_rng(0).random(row_count * dimension, np.float32)
    rows = {
        "id": np.arange(row_count),
        "vector": pa.FixedSizeListArray.from_arrays(values, dimension),
        "tags": [[f"tag {row}"] * (row % 3) for row in range(row_count)],
        "note": [f"note {row}" for row in range(row_count)],
    }
    file = io.BytesIO()
    pq.write_table(pa.table(rows), file, **options)
    return file.getvalue()


def encode_unknown_logical_type():
    content = encode_rows(100, 4, store_schema=False)
    # After its name, the column has a converted type, and field 1 of the union of logical types.
    string_type, unknown_type = b"note\x25\x00\x4c\x1c\x00", b"note\x6c\x9c\x00"
    assert content.count(string_type) == 1
    footer_size = int.from_bytes(content[-8:-4], "little") - len(string_type) + len(unknown_type)
    content = content[:-8].replace(string_type, unknown_type)
    return content + footer_size.to_bytes(4, "little") + b"PAR1"


def append_file(url, name, content):
    headers = {"Content-Type": "application/vnd.apache.parquet"}
    request = urllib.request.Request(f"{url}/v1/tables/{name}/append", content, headers)
    urllib.request.urlopen(request).close()


def check_purge(table, ids):
    def read_rows():
        return table.get(ids, columns=["tags", "note"]).drop_columns(["file", "row"]).to_pylist()

    table.delete([7])
    expected = read_rows()
    assert len(expected) == len(ids) - 1
    assert table.purge().erased_row_count == 1
    assert read_rows() == expected


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_file_with_empty_pages_is_purged(create_table, url, version):
    table = create_table(16)
    options = {"data_page_size": 1, "write_page_index": True, "data_page_version": version}
    append_file(url, table.name, encode_rows(1025, 16, **options))
    check_purge(table, [*range(500), 1023, 1024])


def test_file_with_an_unknown_logical_type_is_purged(create_table, url):
    table = create_table(4)
    append_file(url, table.name, encode_unknown_logical_type())
    check_purge(table, list(range(100)))


def test_file_that_exceeds_the_memory_for_writes_is_purged(tmp_path):
    with run_node(tmp_path) as (_, url), vlake.connect(url) as connection:
        connection.create_table("large", 256)
        append_file(url, "large", encode_rows(40_000, 256))
    arguments = ["--memory-limit", "192MiB", "--roles", "query,ingest"]
    with run_node(tmp_path, *arguments) as (_, url), vlake.connect(url) as connection:
        check_purge(connection.open_table("large"), [7, *range(0, 40_000, 1000), 39_999])


def measure_purge_peak_mib(store, columns, row_group_count):
    """Purge a file with one page in each chunk on a node of 128 MiB, and check its copies."""
    rows = pq.read_table(io.BytesIO(encode_rows(len(columns[0]), 4)))
    for index, column in enumerate(columns):
        rows = rows.append_column(f"column_{index}", column)
    file, row_group_size = io.BytesIO(), len(rows) // row_group_count
    options = {"data_page_size": 1 << 30, "dictionary_pagesize_limit": 1 << 30}
    options |= {"compression": "zstd", "use_dictionary": ["column_0", "column_1"]}
    pq.write_table(rows, file, row_group_size, **options)
    with run_node(store) as (_, url), vlake.connect(url) as connection:
        table = connection.create_table("wide", 4)
        append_file(url, "wide", file.getvalue())
        table.delete([7])
    with (
        run_node(store, "--memory-limit", "128MiB") as (node, url),
        vlake.connect(url) as connection,
    ):
        assert connection.open_table("wide").purge().erased_row_count == 1
        peak_kib = Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()[0]
        files = fetch_json(f"{url}/v1/tables/wide/files")["files"]
    copies = pa.concat_tables(pq.read_table(store / file["path"]) for file in files)
    if not copies.equals(pa.concat_tables([rows[:7], rows[8:]])):
        pytest.fail("the copies do not have the live rows")
    return int(peak_kib) // 1024


def test_purge_of_large_compressed_pages_stays_within_the_memory_limit(tmp_path):
    rng = np.random.default_rng(0)
    # Without its dictionary this column is larger, so its pages are read as they are.
    repeated = pa.array([rng.bytes(250) + bytes(750) for _ in range(500)] * 16)
    texts = pa.array(None if row % 9 == 0 else f"{row}" + " text" * 450 for row in range(8000))
    lists = pa.array([f"{row}" + " item" * 400] * (row % 3) for row in range(8000))
    assert measure_purge_peak_mib(tmp_path, [repeated, *[texts] * 8, lists], 2) < 128


def test_purge_of_large_incompressible_pages_stays_within_the_memory_limit(tmp_path):
    rng = np.random.default_rng(0)
    values = pa.array(rng.bytes(4000) for _ in range(2000))
    assert measure_purge_peak_mib(tmp_path, [values] * 18, 1) < 128


def test_purge_in_windows_keeps_the_nulls_and_lists_of_each_row_group(tmp_path: Path) -> None:
    rng = np.random.default_rng(0)
    values = pa.array(None if row % 7 == 0 else rng.bytes(3000) for row in range(2002))
    lists = pa.array([rng.bytes(2000) for _ in range(row % 4)] for row in range(2002))
    assert measure_purge_peak_mib(tmp_path, [values, lists] * 6, 2) < 128
