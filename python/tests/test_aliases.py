"""A table that was opened by an alias follows it, but no call spans two tables."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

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
