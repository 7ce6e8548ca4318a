"""The memory of a grouped search follows the size of its keys, and not that of other attributes."""

from pathlib import Path

import numpy as np
import pytest
from conftest import run_node

import vlake


@pytest.mark.parametrize("columns", [[], ["body"]])
def test_long_attribute_of_one_row_does_not_refuse_groups_by_another(
    tmp_path: Path, columns: list[str]
) -> None:
    ids, tags = range(5000), [f"tag{index}" for index in range(6)]
    rows = {
        "id": list(ids),
        "vector": [[float(row_id), 0.0] for row_id in ids],
        "url": [f"{row_id // 5:0150}" for row_id in ids],
        "body": ["x" * (40_000 if row_id == 6 else 20) for row_id in ids],
    } | {tag: ["a"] * len(ids) for tag in tags}
    expected_ids = [row_id for row_id in range(500) if row_id % 5 < 3]
    with run_node(tmp_path, "--memory-limit", "256MiB") as (_, url), vlake.connect(url) as lake:
        table = lake.create_table("t", 2, metric="l2", attributes=["url", "body", *tags])
        table.append(rows)
        for is_exact in [False, True]:
            results = table.search(
                np.zeros((8, 2)), 100, group_by="url", group_size=3, exact=is_exact, columns=columns
            )
            assert results["id"].to_pylist() == 8 * expected_ids
            for name in columns:
                assert results[name].to_pylist() == 8 * [rows[name][it] for it in expected_ids]


def test_grouped_search_does_not_wait_for_its_own_reservation(tmp_path: Path) -> None:
    ids = range(1200)
    keys = [str(row_id // 2).ljust(20_000 if row_id // 2 % 3 == 0 else 0, "x") for row_id in ids]
    with run_node(tmp_path, "--memory-limit", "256MiB") as (_, url), vlake.connect(url) as lake:
        table = lake.create_table("t", 2, metric="l2", attributes=["key"])
        for start in range(0, len(ids), 200):
            table.append(
                [
                    {"id": it, "vector": [it, 0.0], "key": keys[it]}
                    for it in ids[start : start + 200]
                ]
            )
        results = table.search([0.0, 0.0], 3, group_by="key", exact=True)
        assert results["id"].to_pylist() == [0, 2, 4]
