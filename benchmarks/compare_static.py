#!/usr/bin/env python3
"""Compare vlake with other vector indexes on one static data set, on the same cores.

Run it under taskset: the affinity mask gives the cores of every build and multithreaded search.
Each peer is built in its own process. For each target recall, bisection finds the smallest effort
for each refine factor, and the fastest of these settings is kept. vlake runs with its defaults,
and its recall is one of the targets. Then vlake and the peers are timed in turn, several times:
one query a call on one core, and on all cores. On all cores a peer gets its queries in one batch,
which favors it; vlake still gets one query a call.
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import tomllib

from ground_truth import Distances, compute_recall, compute_tie_limits
from peers import BUILDERS, Vectors

CORES = sorted(os.sched_getaffinity(0))
TARGET_RECALLS = (0.90, 0.95, 0.99)
MAX_EFFORT = 2048
TUNING_SECONDS = 0.3
TIMING_SECONDS = 1.0


@dataclass
class Point:
    """One setting of an index, with its rate in each round."""

    target_recall: float
    recall: float
    effort: int = 0
    refine_factor: int = 0
    one_core_qps: list[float] = field(default_factory=list)
    all_cores_qps: list[float] = field(default_factory=list)


@dataclass
class Result:
    name: str
    parameters: dict[str, Any]
    build_seconds: float
    points: list[Point]


def load_vectors(directory: Path) -> tuple[Vectors, Vectors]:
    base = np.asarray(np.load(directory / "base.npy", mmap_mode="r"))
    return base, np.load(directory / "queries.npy")


def set_process_affinity(cores: list[int]) -> None:
    for thread_id in os.listdir("/proc/self/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)


class Peer:
    """A peer's index. Each worker process has one."""

    instance: "Peer"

    def __init__(self, directory: Path, tie_limits: Distances, parameters: dict[str, Any]) -> None:
        self.base, self.queries = load_vectors(directory)
        self.tie_limits = tie_limits
        self.refine_factors: list[int] = parameters.get("refine_factors", [1])
        self.recalls: dict[tuple[int, int], float] = {}
        start = time.monotonic()
        self.search = BUILDERS[parameters["library"]](self.base, parameters["build"])
        self.build_seconds = time.monotonic() - start

    def measure_recall(self, effort: int, refine_factor: int) -> float:
        if (effort, refine_factor) not in self.recalls:
            results = self.search(self.queries, effort, refine_factor, len(CORES))
            recall = compute_recall(self.base, self.queries, self.tie_limits, results)
            self.recalls[effort, refine_factor] = recall
        return self.recalls[effort, refine_factor]

    def find_min_effort(self, target_recall: float, refine_factor: int) -> int | None:
        """Bisect to within 3%. Return None if the recall levels off below target_recall."""
        low, high, previous_recall = 0, 16, 0.0
        while (recall := self.measure_recall(high, refine_factor)) < target_recall:
            if high >= MAX_EFFORT or recall + 2 * (recall - previous_recall) < target_recall:
                return None
            low, high, previous_recall = high, high * 2, recall
        while high - low > max(1, high // 32):
            middle = (low + high) // 2
            is_sufficient = self.measure_recall(middle, refine_factor) >= target_recall
            low, high = (low, middle) if is_sufficient else (middle, high)
        return high

    def find_fastest_point(self, target_recall: float) -> Point | None:
        points = [
            Point(target_recall, self.measure_recall(effort, factor), effort, factor)
            for factor in self.refine_factors
            if (effort := self.find_min_effort(target_recall, factor)) is not None
        ]
        return max(points, key=lambda p: self.measure_qps(p, 1, TUNING_SECONDS), default=None)

    def measure_qps(self, point: Point, thread_count: int, seconds: float) -> float:
        batches = [query[None] for query in self.queries] if thread_count == 1 else [self.queries]
        set_process_affinity(CORES[:thread_count])
        start, call_count = time.monotonic(), 0
        while (elapsed := time.monotonic() - start) < seconds:
            batch = batches[call_count % len(batches)]
            self.search(batch, point.effort, point.refine_factor, thread_count)
            call_count += 1
        set_process_affinity(CORES)
        return round(call_count * len(batches[0]) / elapsed)


def tune_peer(
    directory: Path, tie_limits: Distances, parameters: dict[str, Any], target_recalls: list[float]
) -> Result:
    peer = Peer.instance = Peer(directory, tie_limits, parameters)
    points = [point for recall in target_recalls if (point := peer.find_fastest_point(recall))]
    return Result(parameters["name"], parameters, round(peer.build_seconds, 1), points)


def time_peer(result: Result) -> Result:
    for point in result.points:
        point.one_core_qps.append(Peer.instance.measure_qps(point, 1, TIMING_SECONDS))
        point.all_cores_qps.append(Peer.instance.measure_qps(point, len(CORES), TIMING_SECONDS))
    return result


def run_vlake(command: list[str], thread_count: int, *flags: str) -> dict[str, Any]:
    cores = ",".join(map(str, CORES[:thread_count]))
    command = ["taskset", "--cpu-list", cores, *command, "--threads", str(thread_count), *flags]
    report: dict[str, Any] = json.loads(subprocess.check_output(command).splitlines()[-1])
    return report


def build_vlake(command: list[str], directory: Path, tie_limits: Distances) -> Result:
    """Compute vlake's recall from its result ids, with the code that judges the peers."""
    with tempfile.NamedTemporaryFile(suffix=".npy") as file:
        report = run_vlake(command, len(CORES), "--results", file.name)
        recall = compute_recall(*load_vectors(directory), tie_limits, np.load(file.name))
    return Result("vlake", report, round(report["build_seconds"], 1), [Point(recall, recall)])


def time_vlake(command: list[str], result: Result) -> None:
    point, flags = result.points[0], ("--no-recall", "--seconds", "2")
    point.one_core_qps.append(round(run_vlake(command, 1, *flags)["qps"]))
    point.all_cores_qps.append(round(run_vlake(command, len(CORES), *flags)["qps"]))


def print_result(result: Result) -> None:
    print(f"{result.name}: built in {result.build_seconds} s", file=sys.stderr)
    for point in result.points:
        print(
            f"  recall {point.recall:.4f}, effort {point.effort} x{point.refine_factor}: "
            f"1 core {point.one_core_qps}, {len(CORES)} cores {point.all_cores_qps}",
            file=sys.stderr,
        )


def compare_indexes(options: argparse.Namespace, stack: ExitStack) -> list[Result]:
    tie_limits = compute_tie_limits(*load_vectors(options.data))
    store = stack.enter_context(tempfile.TemporaryDirectory())
    command = [str(options.vlake_bench), "static", "--data", str(options.data), "--store", store]
    vlake = build_vlake(command, options.data, tie_limits) if options.vlake_bench else None
    target_recalls = sorted([*TARGET_RECALLS, *([vlake.points[0].recall] if vlake else [])])

    workers, results = [], []
    for parameters in tomllib.loads(options.peers.read_text())[options.data.name]:
        worker = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
        arguments = (options.data, tie_limits, parameters, target_recalls)
        workers.append(worker)
        results.append(worker.submit(tune_peer, *arguments).result())
    for _ in range(options.rounds):
        if vlake:
            time_vlake(command, vlake)
        pairs = zip(workers, results, strict=True)
        results = [worker.submit(time_peer, result).result() for worker, result in pairs]
    return [vlake, *results] if vlake else results


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", type=Path, help="its name selects the peers' settings")
    parser.add_argument("--vlake-bench", type=Path, help="the binary; omit it to tune the peers")
    parser.add_argument("--peers", type=Path, default=Path(__file__).with_name("peers.toml"))
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with ExitStack() as stack:
        results = compare_indexes(options, stack)
    for result in results:
        print_result(result)
    indexes = [asdict(result) for result in results]
    print(json.dumps({"data": options.data.name, "core_count": len(CORES), "indexes": indexes}))


if __name__ == "__main__":
    main()
