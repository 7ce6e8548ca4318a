"""A write that is refused during a purge leaves no erased value in the store."""

import json
import struct
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from conftest import fetch_json, run_node, send_post_request, wait_until

import vlake

ERASED_VECTOR = [1234.5, 6789.25]
ERASED_BYTES = struct.pack("<2f", *ERASED_VECTOR)


class ErasedValueError(Exception):
    """Tells the open bug from a failed setup."""


@pytest.mark.xfail(
    strict=True,
    raises=ErasedValueError,
    reason="journal/bugs/purge/refused-part-keeps-purged-row.md",
)
def test_refused_part_of_a_load_keeps_no_erased_value(tmp_path: Path) -> None:
    def find_erased_value():
        paths = (tmp_path / "t/data").rglob("*.parquet")
        return [path for path in paths if ERASED_BYTES in path.read_bytes()]

    with run_node(tmp_path) as (_, node_url), vlake.connect(node_url) as lake:
        table, url = lake.create_table("t", 2), f"{node_url}/v1/tables/t"

        def post_json(path, body, headers):
            headers = {"Content-Type": "application/json"} | headers
            with urlopen(Request(f"{url}/{path}", json.dumps(body).encode(), headers)) as response:
                return json.load(response)

        def send_part(epoch):
            rows = [{"id": 1, "vector": ERASED_VECTOR}, {"id": 2, "vector": [1, 0]}]
            headers = {"Vlake-Load-Epoch": str(epoch), "Vlake-Load-Offset": "0"}
            post_json("append", {"rows": rows}, headers)

        old_epoch, new_epoch = (
            post_json("loads/first", {"digest": "rows", "row_count": 2}, {})["epoch"]
            for _ in range(2)
        )
        send_part(new_epoch)
        assert find_erased_value()
        table.delete([1])
        send_post_request(f"{url}/purge")
        wait_until(lambda: fetch_json(f"{url}/purge")["phase"] == "retention")
        # A later snapshot than the purge's gives the upload a name that its sweep does not cover.
        table.append([{"id": 3, "vector": [0, 1]}])
        with pytest.raises(HTTPError, match="409") as error:
            send_part(old_epoch)
        error.value.close()
        table.set_retention(1)
        wait_until(lambda: fetch_json(f"{url}/purge")["phase"] == "done")
        if paths := find_erased_value():
            raise ErasedValueError(paths)
