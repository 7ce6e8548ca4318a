"""The attributes, filters and ground truth of filtered_search.py."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from ground_truth import compute_recall, compute_tie_limit
from peers import K, Vectors

BUCKET_COUNT = 100_000
TENANT_COUNT = 5000
TOPIC_COUNT = 100
NOISE_NORM = 0.1
CHUNK_ROW_COUNT = 100_000
ATTRIBUTES = ["bucket", "tenant", "topic", "title"]


@dataclass(frozen=True)
class Query:
    """Matches the rows whose `column` is below `value` (bucket) or equal to it (the others)."""

    vector: Vectors
    column: str | None = None
    value: int = 0

    def format_filter(self) -> str | None:
        texts = {
            "bucket": f"bucket < {self.value}",
            "tenant": f"tenant = 'tenant-{self.value}'",
            "topic": f"topic = {self.value}",
        }
        return texts[self.column] if self.column else None


def draw_zipf(generator: np.random.Generator, value_count: int, size: int) -> NDArray[np.intp]:
    sums = np.cumsum(1 / np.arange(1, value_count + 1))
    return np.asarray(np.searchsorted(sums, generator.random(size) * sums[-1]))


class Dataset:
    """`bucket` is uniform, `tenant` follows Zipf's law, and `topic` is the nearest of 100 rows."""

    def __init__(self, directory: Path, seed: int) -> None:
        generator = np.random.default_rng(seed)
        self.base: Vectors = np.load(directory / "base.npy", mmap_mode="r")
        self.queries: Vectors = np.load(directory / "queries.npy")
        self.anchors = self.base[generator.choice(len(self.base), TOPIC_COUNT, replace=False)]
        starts = range(0, len(self.base), CHUNK_ROW_COUNT)
        scores = (self.base[start : start + CHUNK_ROW_COUNT] @ self.anchors.T for start in starts)
        self.columns: dict[str, Any] = {
            "bucket": generator.integers(BUCKET_COUNT, size=len(self.base), dtype=np.int32),
            "tenant": draw_zipf(generator, TENANT_COUNT, len(self.base)).astype(np.int32),
            "topic": np.concatenate([it.argmax(axis=1) for it in scores]).astype(np.int32),
        }

    def create_rows(self, start: int, end: int) -> Any:
        vectors = pa.FixedSizeListArray.from_arrays(
            self.base[start:end].ravel(), self.base.shape[1]
        )
        columns = {name: values[start:end] for name, values in self.columns.items()}
        columns["tenant"] = [f"tenant-{tenant}" for tenant in columns["tenant"].tolist()]
        titles = [f"The title of item {row_id}" for row_id in range(start, end)]
        return pa.table({"id": np.arange(start, end), "vector": vectors, "title": titles} | columns)

    def list_cases(self) -> list[str]:
        """Leaves out the shares that match fewer than K rows on average."""
        shares = [
            share for share in [100, 10, 1, 0.1, 0.01, 0.001] if share * len(self.base) >= 100 * K
        ]
        cases = [f"random {share}%" for share in shares]
        return ["no filter", *cases, "tenant", "nearest topic", "farthest topic", "titles"]

    def draw_queries(self, case: str, count: int, seed: int) -> list[Query]:
        """A few queries are far more popular than the rest, and each gets fresh noise."""
        generator = np.random.default_rng(seed)
        vectors = self.queries[draw_zipf(generator, len(self.queries), count)]
        noise = generator.standard_normal(vectors.shape, np.float32)
        vectors = vectors + noise * np.float32(NOISE_NORM / vectors.shape[1] ** 0.5)
        column, values = None, np.zeros(count, np.intp)
        if case.startswith("random"):
            column, values = "bucket", values + round(float(case[7:-1]) / 100 * BUCKET_COUNT)
        elif case == "tenant":
            column, values = "tenant", draw_zipf(generator, TENANT_COUNT, count)
        elif case.endswith("topic"):
            sign = 1 if case == "nearest topic" else -1
            column, values = "topic", (sign * vectors @ self.anchors.T).argmax(axis=1)
        return [
            Query(vector, column, int(value)) for vector, value in zip(vectors, values, strict=True)
        ]

    def match_rows(self, query: Query, rows: Any) -> Any:
        values = self.columns[query.column or "bucket"][rows]
        if query.column is None:
            return np.ones(len(values), bool)
        return values < query.value if query.column == "bucket" else values == query.value

    def find_truths(self, queries: list[Query], is_live: Any) -> list[tuple[float, int]]:
        """For each query, the largest distance of a right result, and the number of results."""
        truths = []
        for query in queries:
            is_match = is_live & self.match_rows(query, slice(None))
            ids = np.flatnonzero(is_match)
            if len(ids) < K:
                truths.append((np.inf, len(ids)))
                continue
            is_dense = len(ids) > len(self.base) // 20
            rows = self.base if is_dense else self.base[ids]
            cosines = rows @ (query.vector / np.linalg.norm(query.vector))
            cosines = np.where(is_match, cosines, -np.inf) if is_dense else cosines
            truths.append((compute_tie_limit(rows, query.vector, cosines), K))
        return truths

    def measure_recall(
        self, queries: list[Query], truths: list[tuple[float, int]], results: list[list[int]]
    ) -> float:
        for query, ids in zip(queries, results, strict=True):
            assert self.match_rows(query, ids).all(), f"{ids} do not match {query.format_filter()}"
        vectors, limits = np.array([it.vector for it in queries]), np.array(truths)[:, 0]
        hit_count = compute_recall(self.base, vectors, limits, results) * K * len(queries)
        return hit_count / sum(count for _, count in truths)
