#!/usr/bin/env python3
"""Prints the name and the command of each test job of phase 1, 2 or 3, with the longest jobs first.

Together they run `cargo test --workspace`, the recall tests in their second mode, the tests that
need an S3 server, and the Python tests.
Phases 1 and 2 have the history checks, whose calls have deadlines. In phase 1 they share cores
with an S3 server. Only tests that use no disk run beside the check on a directory, because large
writes of other processes stall a store's syncs for seconds.
"""

import json
import shlex
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

CARGO_TEST = "cargo test --locked --workspace"
PYTEST = ".tools/python/bin/pytest --quiet -p no:cacheprovider --durations 5"
HISTORY_CHECK = "guarantees_hold_under_faults"
IN_MEMORY_TARGETS = ["recall", "simulation", "catalog", "index", "indexer"]
# The test targets that take minutes, each with the number of jobs that share its tests.
SHARD_COUNTS = {"end_to_end": 4}
PYTHON_SHARD_COUNT = 3

Job = tuple[str, str]


def read_output(command: str) -> str:
    return subprocess.check_output(shlex.split(command), text=True)


def list_shards(target: str, shard_count: int) -> Iterator[Job]:
    command = f"{CARGO_TEST} --test {target}"
    lines = read_output(f"{command} --quiet -- --list --format terse").splitlines()
    names = [line.removesuffix(": test") for line in lines]
    for index in range(shard_count):
        shard = shlex.join(names[index::shard_count])
        yield f"{target}-{index + 1}", f"{command} -- --exact {shard}"


def list_other_targets() -> Iterator[Job]:
    packages = json.loads(read_output("cargo metadata --no-deps --format-version 1"))["packages"]
    targets = [target for package in packages for target in package["targets"] if target["test"]]
    for kind, name in sorted({(target["kind"][0], target["name"]) for target in targets}):
        if kind not in ("lib", "bin") and name not in [
            "history",
            *IN_MEMORY_TARGETS,
            *SHARD_COUNTS,
        ]:
            yield name, f"{CARGO_TEST} --{kind} {name}"
    yield "unit", f"{CARGO_TEST} --lib --bins"
    yield "doc", f"{CARGO_TEST} --doc"


def list_first_jobs() -> Iterator[Job]:
    for server in ("minio", "ceph"):
        command = f"{CARGO_TEST} --test history -- --ignored {HISTORY_CHECK}_on_{server}"
        yield f"history-{server}", f".ci/with-{server} {command}"


def list_second_jobs() -> Iterator[Job]:
    yield "history-directory", f"{CARGO_TEST} --test history -- {HISTORY_CHECK}"
    learned_recall = f"{CARGO_TEST} --test recall -- --skip search_path"
    yield "recall-learned", f"env VLAKE_RECALL_LEARNED=1 {learned_recall}"
    for target in IN_MEMORY_TARGETS:
        yield target, f"{CARGO_TEST} --test {target}"


def list_third_jobs() -> Iterator[Job]:
    files = sorted(map(str, Path("python/tests").glob("test_*.py")))
    for index in range(PYTHON_SHARD_COUNT):
        shard = shlex.join(files[index::PYTHON_SHARD_COUNT])
        yield f"python-{index + 1}", f"{PYTEST} --numprocesses 4 --dist worksteal {shard}"
    yield "corruption", f"{CARGO_TEST} --test history -- --skip {HISTORY_CHECK}"
    for server in ("minio", "ceph"):
        command = f".ci/with-{server} {CARGO_TEST} --tests -- --ignored"
        yield f"rust-{server}", f"{command} {server} --skip {HISTORY_CHECK}"
    for target, shard_count in SHARD_COUNTS.items():
        yield from list_shards(target, shard_count)
    yield "python-minio", f".ci/with-minio {PYTEST} python -k minio"
    yield "rust-azurite", f".ci/with-azurite {CARGO_TEST} --test contract -- --ignored azurite"
    yield "python-azurite", f".ci/with-azurite {PYTEST} python/tests/test_azurite.py"
    yield from list_other_targets()
    files = ["python/tests/test_table.py", "python/tests/test_filters.py"]
    old_libraries = f"env PYTHONPATH={Path('.tools/old-libraries').resolve()}"
    yield "python-old-libraries", f"{old_libraries} {PYTEST} --numprocesses 2 {shlex.join(files)}"
    yield "deploy", f"{PYTEST} --config-file python/pyproject.toml --numprocesses 2 deploy"
    yield "lint-python", ".ci/lint-python"


for job in {"1": list_first_jobs, "2": list_second_jobs, "3": list_third_jobs}[sys.argv[1]]():
    print(*job)
