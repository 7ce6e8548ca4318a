"""Scans of files from an earlier release that disagree on the type of an attribute."""

import shutil
from pathlib import Path

import pyarrow as pa
import pytest
from conftest import run_node

import vlake

# The first file fills a page of a scan.
FIRST_ROW_COUNT = 10_000
# The value in the first file, and that in the second.
VALUES = {
    "time": (pa.scalar(1, pa.timestamp("us")), pa.scalar(1001, pa.timestamp("ns"))),
    "count": (pa.scalar(1, pa.int64()), pa.scalar(2**64 - 1, pa.uint64())),
}


@pytest.mark.xfail(
    strict=True,
    raises=vlake.InvalidArgumentError,
    reason="journal/bugs/values/scan-of-earlier-files-fails-on-later-page.md",
)
@pytest.mark.parametrize("name", VALUES)
def test_scan_of_earlier_files_returns_the_values_of_both_types(tmp_path, name):
    fixture = Path(__file__).parent / "fixtures/mixed-types"
    with run_node(shutil.copytree(fixture, tmp_path / "store")) as (_, url):
        rows = vlake.connect(url).open_table("media").scan(columns=[name]).read_all()
    assert rows.num_rows == FIRST_ROW_COUNT + 1
    first, later = VALUES[name]
    assert [rows[name][0], rows[name][-1]] == [first.cast(later.type), later]
