"""Recall@10 for unit vectors, with the definition of docs/api.md."""

from typing import Any

import numpy as np

from peers import K, Vectors

TIE_TOLERANCE = 1e-6
BLOCK_ROW_COUNT = 8192


def compute_thresholds(base: Vectors, queries: Vectors) -> Vectors:
    """Return the lowest cosine that a correct result of each query can have."""
    best = np.sort(queries @ base[:BLOCK_ROW_COUNT].T, axis=1)[:, -K:]
    for start in range(BLOCK_ROW_COUNT, len(base), BLOCK_ROW_COUNT):
        scores = queries @ base[start : start + BLOCK_ROW_COUNT].T
        for row in np.flatnonzero(scores.max(axis=1) > best[:, 0]):
            candidates = scores[row][scores[row] > best[row, 0]]
            best[row] = np.sort(np.concatenate([best[row], candidates]))[-K:]
    return np.asarray(best[:, 0] - TIE_TOLERANCE, dtype=np.float32)


def compute_recall(base: Vectors, queries: Vectors, thresholds: Vectors, results: Any) -> float:
    """Count each valid id of a query's results once."""
    ids = np.sort(np.asarray(results, dtype=np.int64), axis=1)
    is_valid = (ids >= 0) & (ids < len(base)) & (np.diff(ids, axis=1, prepend=-1) != 0)
    scores = np.einsum("qd,qkd->qk", queries, base[np.where(is_valid, ids, 0)])
    return float(np.mean(is_valid & (scores >= thresholds[:, None])))
