"""Recall of searches that merge indexed and uncovered rows."""

import numpy as np
import pytest
from conftest import run_node

import vlake


def normalize_rows(rows):
    return (rows / np.linalg.norm(rows, axis=1, keepdims=True)).astype("f4")


def test_indexed_near_duplicates_are_ordered_against_uncovered_copies(tmp_path):
    rng = np.random.default_rng(0)
    centers = rng.normal(size=(50, 128))[rng.integers(0, 50, 10_000)]
    rows = normalize_rows(centers + 0.6 * rng.normal(size=centers.shape))
    queries = rows[:100]
    copies = np.repeat(queries, 9, 0)
    rows = np.r_[rows, (copies * (1 + 1e-6 * rng.normal(size=copies.shape))).astype("f4")]
    added = np.repeat(normalize_rows(queries * (1 + 1e-3 * rng.normal(size=queries.shape))), 10, 0)
    distances = -queries.astype("f8") @ np.r_[rows, added].astype("f8").T
    distance_limits = np.sort(distances)[:, 9:10] * (1 - 2**-23)
    with run_node(tmp_path) as (_, url):
        table = vlake.connect(url).create_table("media", 128, metric="dot")
        table.append({"id": np.arange(len(rows)), "vector": rows})
        table.wait_until_indexed(120)
        snapshot = table.append({"id": len(rows) + np.arange(len(added)), "vector": added}).snapshot

        def measure_recall(is_exact):
            results = [table.search(it, snapshot=snapshot, exact=is_exact) for it in queries]
            ids = np.array([it["id"].to_pylist() for it in results])
            return (np.take_along_axis(distances, ids, 1) <= distance_limits).mean()

        if measure_recall(True) < 0.99:
            pytest.fail("the exact search differs from the brute-force result")
        assert measure_recall(False) >= 0.95
