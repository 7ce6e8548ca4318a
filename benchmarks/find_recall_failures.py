#!/usr/bin/env python3
"""Search for data on which a vlake binary misses recall@10 of 0.95, against float64 brute force.

A seed chooses a distribution, modifiers, a metric, a size and a change to the indexed table. Each
class of queries is then measured by itself, before the recall monitor has seen it. The script
shares no code with vlake, prints one line for each seed, and exits with 1 if any class misses.

    benchmarks/find_recall_failures.py target/release/vlake --seeds 0 100
    benchmarks/find_recall_failures.py target/release/vlake --seeds 0 10 --data data/copies
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

Matrix = NDArray[Any]
RunCommand = Callable[..., Any]

K = 10
MIN_RECALL = 0.95
QUERY_COUNT = 200
# The rows that a float64 matrix product selects for distances that cannot cancel.
CANDIDATE_COUNT = 100
EPSILON = float(np.finfo(np.float32).eps)


def draw_topics(rng: Generator, count: int, dimension: int) -> Matrix:
    centers = rng.normal(size=(2000, dimension))
    return centers[rng.zipf(1.3, count) % 2000] + rng.normal(size=(count, dimension)) * 0.7


def draw_nested_groups(rng: Generator, count: int, dimension: int) -> Matrix:
    """Each level splits the groups of the previous one, at a smaller scale."""
    rows, ratio = rng.normal(size=(30, dimension)), rng.choice([0.5, 0.2, 0.03])
    for level, group_count in enumerate([count // 200, count // 15, count], 1):
        rows = rows[rng.integers(len(rows), size=group_count)]
        rows += rng.normal(size=rows.shape) * ratio**level
    return rows


def draw_video_frames(rng: Generator, count: int, dimension: int) -> Matrix:
    """Random walks of 300 steps."""
    steps = rng.normal(size=(count // 300 + 1, 300, dimension)) * rng.choice([0.1, 0.01, 0.001])
    steps[:, 0] = rng.normal(size=(len(steps), dimension))
    return np.asarray(steps.cumsum(axis=1).reshape(-1, dimension)[:count])


def draw_term_weights(rng: Generator, count: int, dimension: int) -> Matrix:
    """Sparse and nonnegative, with larger weights for rarer terms."""
    terms = (dimension ** rng.random((count, 12))).astype(int) - 1
    rows = np.zeros((count, dimension))
    np.put_along_axis(rows, terms, np.log(terms + 2) * rng.integers(1, 4, terms.shape), axis=1)
    return rows


def draw_probabilities(rng: Generator, count: int, dimension: int) -> Matrix:
    logits = draw_topics(rng, count, dimension) * rng.choice([1.0, 4.0])
    weights = np.exp(logits - logits.max(axis=1, keepdims=True))
    return np.asarray(weights / weights.sum(axis=1, keepdims=True))


def draw_surface(rng: Generator, count: int, dimension: int) -> Matrix:
    """Fourier features of a few coordinates, such as places or times."""
    coordinates = rng.random((count, rng.integers(1, 5)))
    angles = coordinates @ rng.normal(size=(coordinates.shape[1], dimension)) * 4
    return np.asarray(np.sin(angles + rng.random(dimension) * 7))


def draw_factors(rng: Generator, count: int, dimension: int) -> Matrix:
    """Items of a recommender: a decaying spectrum, and norms that follow popularity."""
    rows = rng.normal(size=(count, dimension)) / np.arange(1, dimension + 1) ** 0.7
    rotation = np.linalg.qr(rng.normal(size=(dimension, dimension)))[0]
    return np.asarray(rows @ rotation * (1 + rng.pareto(3, (count, 1))))


def draw_categories(rng: Generator, count: int, dimension: int) -> Matrix:
    """One-hot fields, and two small numeric features that order the rows of a combination."""
    rows, width = np.zeros((count, dimension)), (dimension - 2) // 3
    for field in range(3):
        rows[np.arange(count), field * width + rng.zipf(1.5, count) % width] = 1
    rows[:, -2:] = rng.normal(size=(count, 2)) * 0.05
    return rows


DISTRIBUTIONS: dict[str, Callable[[Generator, int, int], Matrix]] = {
    "topics": draw_topics,
    "nested_groups": draw_nested_groups,
    "video_frames": draw_video_frames,
    "term_weights": draw_term_weights,
    "probabilities": draw_probabilities,
    "surface": draw_surface,
    "factors": draw_factors,
    "categories": draw_categories,
    "bits": lambda rng, *shape: (draw_topics(rng, *shape) > 0).astype(float),
    "heavy_tails": lambda rng, *shape: draw_topics(rng, *shape) + rng.standard_t(1.5, shape) / 4,
    "uniform": lambda rng, *shape: rng.random(shape),
}

MODIFIERS: dict[str, Callable[[Generator, Matrix], Matrix]] = {
    "offset": lambda rng, rows: rows + rng.normal(size=rows.shape[1]) * rows.std() * 30,
    "column_units": lambda rng, rows: rows * 10 ** rng.uniform(-2, 2, rows.shape[1]),
    "row_norms": lambda rng, rows: rows * rng.lognormal(0, 1, (len(rows), 1)),
    "outlier_columns": lambda _, rows: rows * np.where(np.arange(rows.shape[1]) < 2, 40, 1),
    "duplicates": lambda rng, rows: rows[
        (len(rows) ** rng.random(len(rows)) ** 0.3).astype(int) - 1
    ],
    "two_scales": lambda rng, rows: rows * rng.choice([1, 1e-3], (len(rows), 1)),
    "two_sources": lambda rng, rows: rows + rng.integers(2, size=(len(rows), 1)) * rows.std() * 20,
    "integers": lambda _, rows: np.round(rows / rows.std() * 8),
    "padding": lambda rng, rows: (
        rows
        * (
            np.arange(rows.shape[1])
            < rng.choice([rows.shape[1] // 4, rows.shape[1]], (len(rows), 1), p=[0.97, 0.03])
        )
    ),
}

CHANGES = ["none", "none", "append_region", "append_copies", "delete_neighbors", "delete_region"]


def compute_distances(metric: str, query: Matrix, rows: Matrix) -> Matrix:
    """Both arguments are float64, and normalized under cosine."""
    if metric == "dot":
        return np.asarray(-(rows @ query))
    return np.asarray(((rows - query) ** 2).sum(axis=1) / (2 if metric == "cosine" else 1))


class Oracle:
    """Brute force over the live rows. A row's id is its index."""

    def __init__(self, metric: str, rows: Matrix, is_live: Matrix) -> None:
        self.metric, self.is_live = metric, is_live
        self.points = self.convert_points(rows)
        self.center = np.median(self.points[:: len(rows) // 500 + 1], axis=0)
        self.residuals = self.points - self.center
        squared_norms = np.einsum("ij,ij->i", self.residuals, self.residuals)
        self.biases = np.where(is_live, squared_norms / 2 * (metric != "dot"), np.inf)

    def convert_points(self, vectors: Matrix) -> Matrix:
        points = vectors.astype(np.float64)
        norms = np.linalg.norm(points, axis=1, keepdims=True)
        return points / norms if self.metric == "cosine" else points

    def find_candidates(self, queries: Matrix) -> Matrix:
        directions = self.convert_points(queries) - self.center * (self.metric != "dot")
        candidates = []
        for block in np.array_split(directions, len(directions) // 16 + 1):
            for products in block @ self.residuals.T:
                order = np.argpartition(self.biases - products, CANDIDATE_COUNT)
                candidates.append(order[:CANDIDATE_COUNT].copy())
        return np.array(candidates)

    def measure_recalls(self, queries: Matrix, results: list[list[int]]) -> Matrix:
        recalls, candidates = [], self.find_candidates(queries)
        for query, ids, others in zip(
            self.convert_points(queries), results, candidates, strict=True
        ):
            assert len(set(ids)) == K and self.is_live[ids].all(), f"wrong result ids {ids}"
            kth = np.sort(compute_distances(self.metric, query, self.points[others]))[K - 1]
            limit = kth + abs(kth) * EPSILON + (self.metric == "cosine") * EPSILON**2 / 4
            recalls.append(
                np.mean(compute_distances(self.metric, query, self.points[ids]) <= limit)
            )
        return np.array(recalls)


@contextmanager
def start_node(binary: Path, directory: Path) -> Iterator[RunCommand]:
    """Yield a function that runs a client command on table t, and returns its JSON output."""
    flags = "--listen 127.0.0.1:0 --memory-limit 4GiB --log-level error --exit-on-stdin-close"
    serve = [str(binary), "serve", "--store", str(directory / "store"), *flags.split()]
    with subprocess.Popen(serve, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as node:
        assert node.stdout is not None
        url = node.stdout.readline().split()[1]

        def run_command(name: str, *arguments: object) -> Any:
            command = [str(binary), name, "t", *map(str, arguments), "--json", "--url", url]
            return json.loads(subprocess.check_output(command, timeout=600))

        try:
            yield run_command
        finally:
            node.kill()


def wait_until_indexed(run_command: RunCommand) -> Any:
    while True:
        status = run_command("status")
        if status["generation"] and not status["rebuild"] and not status["uncovered_row_count"]:
            return status
        time.sleep(0.2)


def create_rows(rng: Generator, options: argparse.Namespace) -> tuple[list[str], Matrix]:
    """Return the names of the choices, and shuffled rows, none of which is zero."""
    if options.data:
        names, rows = [options.data.name], np.load(options.data / "base.npy").astype(np.float64)
        rows = rows[: options.values // rows.shape[1]]
    else:
        names, dimension = [rng.choice(list(DISTRIBUTIONS))], rng.choice([16, 64, 100, 384, 1024])
        count = min(options.values // dimension, options.values // 64) // rng.choice([1, 3])
        rows = DISTRIBUTIONS[names[0]](rng, count, dimension)
    for name in rng.choice(list(MODIFIERS), rng.choice([0, 0, 1, 1, 2]), replace=False):
        names, rows = [*names, name], MODIFIERS[name](rng, rows)
    rows = rows.astype(np.float32)
    return names, rng.permutation(rows[rows.any(axis=1)])


def create_query_classes(rng: Generator, held_out: Matrix, rows: Matrix) -> dict[str, Matrix]:
    first, second = rows[rng.integers(len(rows), size=(2, QUERY_COUNT))]
    noise = rng.normal(size=first.shape) / np.sqrt(rows.shape[1])
    return {
        "held_out": held_out,
        "stored": first,
        "noisy": first + noise * np.linalg.norm(first - second, axis=1, keepdims=True) / 3,
        "average": (first + second) / 2,
        "difference": first - second + held_out,
        "random": noise * np.linalg.norm(first, axis=1, keepdims=True),
    }


def run_case(seed: int, options: argparse.Namespace, directory: Path) -> bool:
    """Print one line, and return whether every class may have reached MIN_RECALL."""
    rng = np.random.default_rng(seed)
    metric, change = rng.choice(["cosine", "l2", "dot"]), rng.choice(CHANGES)
    names, rows = create_rows(rng, options)
    held_out, rows = rows[:QUERY_COUNT], rows[QUERY_COUNT:]
    classes, is_live = create_query_classes(rng, held_out, rows), np.ones(len(rows), bool)
    indexed_count = len(rows)
    # The smaller change stays in deltas and tombstones, and the larger one starts a fold.
    changed_count = len(rows) * (15 if seed % 2 else 6) // 100
    if change.endswith("region"):
        rows = rows[np.argsort(rows @ rng.normal(size=rows.shape[1]), kind="stable")]
        region = slice(len(rows) - changed_count, None)
        classes["region"] = rng.permutation(rows[region])[:QUERY_COUNT]
        if change == "append_region":
            indexed_count = region.start
        else:
            is_live[region] = False
    elif change == "append_copies":
        copies = np.repeat(held_out, changed_count // QUERY_COUNT + 1, axis=0)
        copies = copies * (1 + rng.normal(size=copies.shape) * rng.choice([0.1, 0.01, 0.001]))
        rows = np.concatenate([rows, copies.astype(np.float32)])
        is_live = np.ones(len(rows), bool)
    elif change == "delete_neighbors":
        is_live[Oracle(metric, rows, is_live).find_candidates(held_out[: len(rows) // 400])] = False

    outcomes, has_passed, oracle = [], True, Oracle(metric, rows, is_live)
    with start_node(options.binary, directory) as run_command:
        run_command("create-table", "--dimension", rows.shape[1], "--metric", metric)
        for start, end in [(0, indexed_count), (indexed_count, len(rows))]:
            if start < end:
                np.save(directory / "rows.npy", rows[start:end])
                run_command("ingest", directory / "rows.npy", "--first-id", start)
                if start == 0:
                    run_command("rebuild", "--wait")
        if not is_live.all():
            np.savetxt(directory / "ids.txt", np.flatnonzero(~is_live), "%d")
            run_command("delete", "--ids-file", directory / "ids.txt")
        status = wait_until_indexed(run_command).get("recall") or {}
        for name, queries in classes.items():
            queries = queries[queries.any(axis=1)].astype(np.float32)
            np.save(directory / "queries.npy", queries)
            response = run_command("search", "--queries", directory / "queries.npy")
            results = [[row["id"] for row in result] for result in response["results"]]
            recalls = oracle.measure_recalls(queries, results)
            is_miss = recalls.mean() + recalls.std() / np.sqrt(len(recalls)) < MIN_RECALL
            outcomes.append(f"{name} {recalls.mean():.3f}{' MISS' * int(is_miss)}")
            has_passed &= not is_miss
    reported = min((item["recall"] for item in status.get("classes", [])), default=np.nan)
    print(
        f"seed {seed}: {'+'.join(names)}, {metric}, {rows.shape[0]} x {rows.shape[1]}, {change}; "
        f"status {reported:.3f}, effort {status.get('search_effort', np.nan):.1f}, "
        f"precision {status.get('precision')}; {', '.join(outcomes)}",
        flush=True,
    )
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=Path)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 20], metavar=("START", "END"))
    parser.add_argument("--data", type=Path, help="a directory whose base.npy gives the rows")
    parser.add_argument("--values", type=int, default=20_000_000, help="most rows x dimensions")
    options = parser.parse_args()
    miss_count = 0
    for seed in range(*options.seeds):
        with tempfile.TemporaryDirectory() as directory:
            miss_count += not run_case(seed, options, Path(directory))
    sys.exit(int(miss_count > 0))


if __name__ == "__main__":
    main()
