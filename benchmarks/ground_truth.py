"""Recall@10 for unit vectors under cosine, with the definition of docs/guarantees.md."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from peers import K, Vectors

Distances = NDArray[np.float64]

EPSILON = float(np.finfo(np.float32).eps)
# Bounds the error of a cosine that is computed in float32.
FILTER_MARGIN = 1e-4
QUERY_BLOCK_SIZE = 64


def compute_distances(rows: Vectors, query: Vectors) -> Distances:
    """Return the cosine distances in float64, in a form that does not cancel for small angles."""
    points = np.vstack([query, rows]).astype(np.float64)
    points /= np.linalg.norm(points, axis=1, keepdims=True)
    return np.asarray(((points[1:] - points[0]) ** 2).sum(axis=1) / 2)


def compute_tie_limit(base: Vectors, query: Vectors, cosines: Vectors) -> float:
    """Return the largest distance of a correct result. cosines are -inf for invisible rows."""
    candidates = base[cosines >= np.partition(cosines, -K)[-K] - FILTER_MARGIN]
    distance = np.sort(compute_distances(candidates, query))[K - 1]
    return float(distance * (1 + EPSILON) + EPSILON**2 / 4)


def compute_tie_limits(base: Vectors, queries: Vectors) -> Distances:
    limits = []
    for start in range(0, len(queries), QUERY_BLOCK_SIZE):
        block = queries[start : start + QUERY_BLOCK_SIZE]
        pairs = zip(block, block @ base.T, strict=True)
        limits += [compute_tie_limit(base, query, cosines) for query, cosines in pairs]
    return np.array(limits)


def compute_recall(base: Vectors, queries: Vectors, tie_limits: Distances, results: Any) -> float:
    """Count each valid id of a query's results once."""
    hit_count = 0
    for query, tie_limit, row_ids in zip(queries, tie_limits, results, strict=True):
        ids = np.unique(np.asarray(row_ids, dtype=np.int64))
        rows = base[ids[(ids >= 0) & (ids < len(base))]]
        hit_count += int(np.sum(compute_distances(rows, query) <= tie_limit))
    return hit_count / (K * len(queries))
