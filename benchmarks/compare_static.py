#!/usr/bin/env python3
"""Compare vlake with other vector indexes on one static data set, on the same cores.

Run it under taskset: the affinity mask gives the cores of every build and multithreaded search.
Each peer is built in its own process. For each query class and target recall, bisection finds the
smallest effort for each refine factor, and the fastest of these settings is kept. vlake runs with
its defaults after a calibration on other queries, and its recall is one of the targets. Then vlake
and the peers are timed in turn, several times: one query a call on one core, and on all cores. On
all cores a peer gets its queries in one batch, which favors it; vlake still gets one query a call.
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
QUERY_FILES = {"stored-like": "queries.npy", "cross-modal": "queries_cross_modal.npy"}
RESULT_FLAGS = {"stored-like": "--results", "cross-modal": "--cross-modal-results"}
MAX_EFFORT = 2048
TUNING_SECONDS = 0.3
TIMING_SECONDS = 1.0


@dataclass
class Point:
    """One setting of an index, with its rate in each round."""

    query_class: str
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


@dataclass
class QueryClass:
    """The measured queries of one file."""

    name: str
    queries: Vectors
    tie_limits: Distances

    def compute_recall(self, base: Vectors, results: Any) -> float:
        return compute_recall(base, self.queries, self.tie_limits, results)


def load_base(directory: Path) -> Vectors:
    return np.asarray(np.load(directory / "base.npy", mmap_mode="r"))


def load_query_classes(directory: Path, calibration_count: int) -> list[QueryClass]:
    classes = []
    for name, file_name in QUERY_FILES.items():
        if (directory / file_name).exists():
            queries = np.load(directory / file_name)
            queries = queries[: len(queries) - calibration_count]
            classes.append(
                QueryClass(name, queries, compute_tie_limits(load_base(directory), queries))
            )
    return classes


def set_process_affinity(cores: list[int]) -> None:
    for thread_id in os.listdir("/proc/self/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)


class Peer:
    """A peer's index. Each worker process has one."""

    instance: "Peer"

    def __init__(
        self, directory: Path, classes: list[QueryClass], parameters: dict[str, Any]
    ) -> None:
        self.base = load_base(directory)
        self.classes = {query_class.name: query_class for query_class in classes}
        self.refine_factors: dict[str, list[int]] = parameters.get("refine_factors", {})
        self.recalls: dict[tuple[str, int, int], float] = {}
        start = time.monotonic()
        self.search = BUILDERS[parameters["library"]](self.base, parameters["build"])
        self.build_seconds = time.monotonic() - start

    def measure_recall(self, class_name: str, effort: int, refine_factor: int) -> float:
        if (key := (class_name, effort, refine_factor)) not in self.recalls:
            query_class = self.classes[class_name]
            results = self.search(query_class.queries, effort, refine_factor, len(CORES))
            self.recalls[key] = query_class.compute_recall(self.base, results)
        return self.recalls[key]

    def find_min_effort(self, class_name: str, target_recall: float, factor: int) -> int | None:
        """Bisect to within 3%. Return None if the recall levels off below target_recall."""
        low, high, previous_recall = 0, 16, 0.0
        while (recall := self.measure_recall(class_name, high, factor)) < target_recall:
            if high >= MAX_EFFORT or recall + 2 * (recall - previous_recall) < target_recall:
                return None
            low, high, previous_recall = high, high * 2, recall
        while high - low > max(1, high // 32):
            middle = (low + high) // 2
            is_sufficient = self.measure_recall(class_name, middle, factor) >= target_recall
            low, high = (low, middle) if is_sufficient else (middle, high)
        return high

    def find_fastest_point(self, name: str, target_recall: float) -> Point | None:
        points = [
            Point(name, target_recall, self.measure_recall(name, effort, factor), effort, factor)
            for factor in self.refine_factors.get(name, [1])
            if (effort := self.find_min_effort(name, target_recall, factor)) is not None
        ]
        return max(points, key=lambda p: self.measure_qps(p, 1, TUNING_SECONDS), default=None)

    def measure_qps(self, point: Point, thread_count: int, seconds: float) -> float:
        queries = self.classes[point.query_class].queries
        batches = [query[None] for query in queries] if thread_count == 1 else [queries]
        set_process_affinity(CORES[:thread_count])
        start, call_count = time.monotonic(), 0
        while (elapsed := time.monotonic() - start) < seconds:
            batch = batches[call_count % len(batches)]
            self.search(batch, point.effort, point.refine_factor, thread_count)
            call_count += 1
        set_process_affinity(CORES)
        return round(call_count * len(batches[0]) / elapsed)


def tune_peer(
    directory: Path,
    classes: list[QueryClass],
    parameters: dict[str, Any],
    targets: list[tuple[str, float]],
) -> Result:
    """Each of targets is the name of a query class, and a recall."""
    peer = Peer.instance = Peer(directory, classes, parameters)
    points = [point for target in targets if (point := peer.find_fastest_point(*target))]
    return Result(parameters["name"], parameters, round(peer.build_seconds, 1), points)


def time_peer(result: Result, times_all_cores: bool) -> Result:
    for point in result.points:
        point.one_core_qps.append(Peer.instance.measure_qps(point, 1, TIMING_SECONDS))
        if times_all_cores:
            point.all_cores_qps.append(Peer.instance.measure_qps(point, len(CORES), TIMING_SECONDS))
    return result


def run_vlake(command: list[str], thread_count: int, *flags: str) -> dict[str, Any]:
    cores = ",".join(map(str, CORES[:thread_count]))
    command = ["taskset", "--cpu-list", cores, *command, "--threads", str(thread_count), *flags]
    report: dict[str, Any] = json.loads(subprocess.check_output(command).splitlines()[-1])
    return report


def build_vlake(command: list[str], directory: Path, classes: list[QueryClass]) -> Result:
    """Compute vlake's recall from its result ids, with the code that judges the peers."""
    with tempfile.TemporaryDirectory() as output_directory:
        paths = {it.name: Path(output_directory, QUERY_FILES[it.name]) for it in classes}
        flags = [f"{RESULT_FLAGS[name]}={path}" for name, path in paths.items()]
        report = run_vlake(command, len(CORES), "--seconds", "0", *flags)
        points = []
        for query_class in classes:
            results = np.load(paths[query_class.name])
            recall = query_class.compute_recall(load_base(directory), results)
            points.append(Point(query_class.name, recall, recall))
    return Result("vlake", report, round(report["build_seconds"], 1), points)


def time_vlake(command: list[str], result: Result, times_all_cores: bool) -> None:
    def measure_rates(thread_count: int) -> list[float]:
        report = run_vlake(command, thread_count, "--seconds", "2")
        return [round(it["qps"]) for it in (report, report["cross_modal"]) if it]

    for point, rate in zip(result.points, measure_rates(1), strict=True):
        point.one_core_qps.append(rate)
    if times_all_cores:
        for point, rate in zip(result.points, measure_rates(len(CORES)), strict=True):
            point.all_cores_qps.append(rate)


def print_result(result: Result) -> None:
    print(f"{result.name}: built in {result.build_seconds} s", file=sys.stderr)
    for point in result.points:
        print(
            f"  {point.query_class}, recall {point.recall:.4f}, "
            f"effort {point.effort} x{point.refine_factor}: "
            f"1 core {point.one_core_qps}, {len(CORES)} cores {point.all_cores_qps}",
            file=sys.stderr,
        )


def compare_indexes(options: argparse.Namespace, stack: ExitStack) -> list[Result]:
    classes = load_query_classes(options.data, options.calibration_queries)
    store = stack.enter_context(tempfile.TemporaryDirectory())
    command = [str(options.vlake_bench), "static", "--data", str(options.data), "--store", store]
    command += ["--no-recall", "--calibration-queries", str(options.calibration_queries)]
    vlake = build_vlake(command, options.data, classes) if options.vlake_bench else None
    targets = [(it.name, recall) for it in classes for recall in options.target_recalls]
    targets += [(point.query_class, point.recall) for point in vlake.points] if vlake else []

    workers, results = [], []
    for parameters in tomllib.loads(options.peers.read_text())[options.data.name]:
        if parameters["library"] in options.skip_libraries:
            continue
        worker = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
        arguments = (options.data, classes, parameters, sorted(targets))
        workers.append(worker)
        results.append(worker.submit(tune_peer, *arguments).result())
    times_all_cores = not options.one_core
    for _ in range(options.rounds):
        if vlake:
            time_vlake(command, vlake, times_all_cores)
        results = [
            worker.submit(time_peer, result, times_all_cores).result()
            for worker, result in zip(workers, results, strict=True)
        ]
    return [vlake, *results] if vlake else results


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", type=Path, help="its name selects the peers' settings")
    parser.add_argument("--vlake-bench", type=Path, help="the binary; omit it to tune the peers")
    parser.add_argument("--peers", type=Path, default=Path(__file__).with_name("peers.toml"))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--target-recalls", type=float, nargs="+", default=[0.90, 0.95, 0.99])
    parser.add_argument(
        "--calibration-queries",
        type=int,
        default=4000,
        help="the last queries of each file, which calibrate vlake and are not measured",
    )
    parser.add_argument("--skip-libraries", nargs="+", default=[], choices=list(BUILDERS))
    parser.add_argument("--one-core", action="store_true", help="omit the timing on all cores")
    options = parser.parse_args()
    with ExitStack() as stack:
        results = compare_indexes(options, stack)
    for result in results:
        print_result(result)
    indexes = [asdict(result) for result in results]
    print(json.dumps({"data": options.data.name, "core_count": len(CORES), "indexes": indexes}))


if __name__ == "__main__":
    main()
