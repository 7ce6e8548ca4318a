#!/usr/bin/env python3
"""Runs `vlake-bench scale` on one machine, with one process and loopback address for each host.

The arguments after `--` go to `vlake-bench scale`. See docs/performance/scale.md.
"""

import argparse
import contextlib
import ipaddress
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

POLL_SECONDS = 0.2
EXIT_TIMEOUT_SECONDS = 30


class Fault(NamedTuple):
    seconds: float
    action: str
    host_index: int


def parse_fault(text: str) -> Fault:
    seconds, action, host_index = text.split(":")
    if action not in ("kill", "start"):
        raise argparse.ArgumentTypeError(f"action {action!r} is neither kill nor start")
    return Fault(float(seconds), action, int(host_index))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=Path, required=True, help="has vlake and vlake-bench")
    parser.add_argument("--directory", type=Path, required=True, help="gets one for each host")
    parser.add_argument("--host-count", type=int, required=True)
    parser.add_argument(
        "--fault",
        type=parse_fault,
        action="append",
        default=[],
        metavar="SECONDS:ACTION:HOST",
        help="kills or starts a host's processes, this long after the step `faults` has begun",
    )
    parser.add_argument("scale_flags", nargs="+")
    return parser.parse_args()


class Hosts:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        # Concurrent rehearsals get different addresses.
        first_address = ipaddress.ip_address(f"127.{random.randrange(1, 255)}.0.1")
        self.names = ",".join(str(first_address + index) for index in range(arguments.host_count))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def get_directory(self, index: int) -> Path:
        return Path(self.arguments.directory, str(index))

    def start_host(self, index: int) -> None:
        directory = self.get_directory(index)
        directory.mkdir(parents=True, exist_ok=True)
        command = [self.arguments.binaries / "vlake-bench", "scale", "--token", "rehearsal"]
        command += ["--hosts", self.names, "--host-index", str(index)]
        command += ["--data-directory", directory / "data", "--output-directory", directory]
        with (directory / "host.log").open("a") as log:
            self.processes[index] = subprocess.Popen(
                command + self.arguments.scale_flags,
                stderr=log if index > 0 else None,
                start_new_session=True,
            )

    def kill_host(self, index: int) -> None:
        process = self.processes.pop(index)
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def wait_for_step(self, name: str) -> None:
        """Also returns if host 0 exits."""
        path = self.get_directory(0) / "step"
        while self.processes[0].poll() is None and not (path.exists() and path.read_text() == name):
            time.sleep(POLL_SECONDS)

    def inject_faults(self) -> None:
        self.wait_for_step("faults")
        start_time = time.monotonic()
        for seconds, action, index in sorted(self.arguments.fault):
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.processes[0].wait(start_time + seconds - time.monotonic())
                return
            print(f"{action} host {index}", file=sys.stderr)
            (self.kill_host if action == "kill" else self.start_host)(index)


def run_rehearsal(arguments: argparse.Namespace) -> bool:
    """Returns whether every host that was running at the end has succeeded."""
    hosts = Hosts(arguments)
    (hosts.get_directory(0) / "step").unlink(missing_ok=True)
    try:
        for index in range(arguments.host_count):
            hosts.start_host(index)
        hosts.inject_faults()
        hosts.processes[0].wait()
        return not any([it.wait(EXIT_TIMEOUT_SECONDS) for it in hosts.processes.values()])
    finally:
        for index in list(hosts.processes):
            hosts.kill_host(index)


if __name__ == "__main__":
    # Runs the cleanup of `run_rehearsal`.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(0 if run_rehearsal(parse_arguments()) else 1)
