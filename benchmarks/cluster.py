"""Runs one step of a benchmark on many machines. Linux only, and only the standard library.

Run each step on all hosts at once, with the same arguments: a host does the part of its role.
`@FILE` reads arguments from a file. The arguments after `--` go to `vlake serve` in `start`, and
to `vlake-bench` in `load` and `measure`. See docs/performance/cluster.md.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import re
import select
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path

STORE_PORT = 9000
NODE_PORT = 7700
BUCKET = "lake"
POLL_SECONDS = 0.5
LATENCY_CLASSES = ["10ms", "30ms", "100ms", "inf"]


def parse_hosts(text: str) -> list[str]:
    return [host for host in text.split(",") if host]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, fromfile_prefix_chars="@")
    parser.convert_arg_line_to_args = shlex.split  # type: ignore[method-assign,assignment]
    parser.add_argument("step", choices=STEPS)
    parser.add_argument("--host", default=socket.gethostname(), help="this host's name below")
    parser.add_argument("--store-hosts", type=parse_hosts, required=True, help="run MinIO")
    parser.add_argument(
        "--zone", type=parse_hosts, action="append", required=True, help="its query hosts"
    )
    parser.add_argument("--ignore-zones", action="store_true", help="any two nodes own a shard")
    parser.add_argument("--index-hosts", type=parse_hosts, required=True)
    parser.add_argument("--client-host", required=True)
    parser.add_argument("--binaries", type=Path, required=True, help="vlake, vlake-bench and minio")
    parser.add_argument("--drive", type=Path, action="append", required=True, help="of MinIO")
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--secret", required=True, help="the token, and the password of MinIO")
    parser.add_argument("--prefix", default="bench", help="of the store in the bucket")
    parser.add_argument("--rows", type=int, required=True)
    parser.add_argument("--dimension", type=int, required=True)
    parser.add_argument("--file-rows", type=int, default=50_000)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--name", default="run", help="of the files that `measure` writes")
    words = sys.argv[1:]
    end = words.index("--") if "--" in words else len(words)
    return parser.parse_args(words[:end], argparse.Namespace(extra=words[end + 1 :]))


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.name: str = arguments.host
        self.output: Path = arguments.output_directory
        self.query_hosts: list[str] = [host for zone in arguments.zone for host in zone]
        self.node_hosts: list[str] = self.query_hosts + arguments.index_hosts
        self.is_client: bool = self.name == arguments.client_host
        self.store = f"s3://{BUCKET}/{arguments.prefix}"
        self.addresses = ",".join(f"{host}:{NODE_PORT}" for host in self.query_hosts)
        self.data_flags = ["--dimension", arguments.dimension, "--seed", arguments.seed]
        # Spreads the hosts over the store's servers.
        index = self.node_hosts.index(self.name) if self.name in self.node_hosts else 0
        store_host = arguments.store_hosts[index % len(arguments.store_hosts)]
        self.store_url = f"http://{store_host}:{STORE_PORT}"
        self.environment = os.environ | {
            "AWS_ENDPOINT_URL": self.store_url,
            "AWS_ACCESS_KEY_ID": "bench",
            "AWS_SECRET_ACCESS_KEY": arguments.secret,
            "VLAKE_TOKEN": arguments.secret,
            "VLAKE_URL": f"http://{self.query_hosts[0]}:{NODE_PORT}",
            "MINIO_ROOT_USER": "bench",
            "MINIO_ROOT_PASSWORD": arguments.secret,
            # No parity, no limit on requests, and drives on the root file system.
            "MINIO_STORAGE_CLASS_STANDARD": "EC:0",
            "MINIO_API_REQUESTS_MAX": "100000",
            "MINIO_CI_CD": "1",
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
        }
        if len(arguments.store_hosts) > 1:
            self.environment["MINIO_ERASURE_SET_DRIVE_COUNT"] = "2"
        self.output.mkdir(parents=True, exist_ok=True)

    def create_command(self, program: str, *words: object) -> list[str]:
        return [str(word) for word in (self.arguments.binaries / program, *words)]

    def start_server(self, program: str, *words: object) -> None:
        with (self.output / f"{program}.log").open("a") as log:
            command = self.create_command(program, *words)
            process = subprocess.Popen(
                command, env=self.environment, stdout=log, stderr=log, start_new_session=True
            )
        (self.output / f"{program}.pid").write_text(str(process.pid))

    def stop_server(self, program: str) -> None:
        path = self.output / f"{program}.pid"
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pid = int(path.read_text())
            path.unlink()
            process = os.pidfd_open(pid)
            signal.pidfd_send_signal(process, signal.SIGKILL)
            select.select([process], [], [])

    def run_program(self, name: str, program: str, *words: object) -> None:
        with (self.output / f"{name}.json").open("w") as output:
            command = self.create_command(program, *words)
            subprocess.run(command, env=self.environment, stdout=output, check=True)

    def read_url(self, url: str) -> str | None:
        headers = {"Authorization": f"Bearer {self.arguments.secret}"} if "metrics" in url else {}
        try:
            with urllib.request.urlopen(
                urllib.request.Request(url, None, headers), None, 2
            ) as body:
                return str(body.read().decode())
        except OSError:
            return None

    def wait_for_url(self, url: str) -> None:
        while self.read_url(url) is None:
            time.sleep(POLL_SECONDS)

    def read_metrics(self) -> dict[str, dict[str, float]]:
        """Returns the samples of each query node that answers."""
        urls = [f"http://{host}:{NODE_PORT}/metrics" for host in self.query_hosts]
        with concurrent.futures.ThreadPoolExecutor(len(urls)) as pool:
            texts = zip(self.query_hosts, pool.map(self.read_url, urls), strict=True)
        pattern = re.compile(r"^(\w\S*) (\S+)$", re.MULTILINE)
        return {
            host: {name: float(value) for name, value in pattern.findall(text)}
            for host, text in texts
            if text
        }


def start_servers(host: Host) -> None:
    """Starts MinIO unless it runs, and starts or restarts the node."""
    arguments = host.arguments
    if host.name in arguments.store_hosts and not (host.output / "minio.pid").exists():
        drives = arguments.drive
        if len(arguments.store_hosts) > 1:
            drives = [
                f"http://{it}:{STORE_PORT}{d}" for it in arguments.store_hosts for d in drives
            ]
        host.start_server("minio", "server", "--quiet", "--address", f":{STORE_PORT}", *drives)
    host.wait_for_url(f"{host.store_url}/minio/health/cluster")
    # Creates the bucket. All hosts but the first get 409.
    flags = ["--silent", "--aws-sigv4", "aws:amz:us-east-1:s3", "--output", os.devnull]
    flags += ["--user", f"bench:{arguments.secret}", "--request", "PUT", "--retry", "8"]
    flags += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    subprocess.run(["curl", *flags, f"{host.store_url}/{BUCKET}"], check=True)
    if host.name not in host.node_hosts:
        return
    flags = ["--store", host.store, "--listen", f"0.0.0.0:{NODE_PORT}"]
    flags += ["--advertise", f"{host.name}:{NODE_PORT}"]
    flags += ["--roles", "query,ingest" if host.name in host.query_hosts else "index"]
    for index, zone in enumerate(arguments.zone):
        if host.name in zone:
            flags += ["--cache-dir", arguments.cache_directory]
            flags += [] if arguments.ignore_zones else ["--zone", f"zone{index}"]
    host.stop_server("vlake")
    host.start_server("vlake", "serve", *flags, *arguments.extra)


def write_files(host: Host) -> None:
    """Each node's host writes a part of the table's rows into the store, as float16."""
    if host.name in host.node_hosts:
        flags = ["--store", host.store, "--rows", host.arguments.rows, *host.data_flags]
        flags += ["--file-rows", host.arguments.file_rows]
        flags += ["--part", host.node_hosts.index(host.name), "--part-count", len(host.node_hosts)]
        host.run_program("write", "vlake-bench", "write-files", *flags)


def load_table(host: Host) -> None:
    """Registers those files in place, under searches, and returns when they are indexed."""
    if host.is_client:
        (host.output / "history.json").unlink(missing_ok=True)
        flags = ["--store", host.store, "--address", host.addresses, *host.data_flags]
        flags += ["--rows", 0, "--added-rows", host.arguments.rows, "--written"]
        host.run_program("load", "vlake-bench", "bulk-load", *flags, *host.arguments.extra)
        host.run_program("table", "vlake", "update-table", "bench", "--retention-seconds", 60)


def wait_until_warm(host: Host) -> None:
    if host.name in host.query_hosts:
        host.wait_for_url(f"http://{host.name}:{NODE_PORT}/readyz")


def measure_searches(host: Host) -> None:
    """Offers checked searches beside writes, and prints where they spent their time."""
    if not host.is_client:
        return
    name = host.arguments.name
    flags = ["--address", host.addresses, "--rows", host.arguments.rows, *host.data_flags]
    flags += ["--loaded", "--history", host.output / "history.json", "--no-final-checks"]
    flags += ["--report", host.output / f"{name}.timeline.json"]
    before = host.read_metrics()
    host.run_program(name, "vlake-bench", "live", *flags, *host.arguments.extra)
    after = host.read_metrics()
    changes = {
        node: {key: value - before[node].get(key, 0.0) for key, value in samples.items()}
        for node, samples in after.items()
        if node in before
    }
    (host.output / f"{name}.metrics.json").write_text(json.dumps(changes))
    totals: Counter[str] = Counter()
    for samples in changes.values():
        totals.update(samples)
    print_breakdown(totals)


def print_breakdown(totals: Counter[str]) -> None:
    def sum_samples(*parts: str) -> float:
        return sum(value for key, value in totals.items() if all(it in key for it in parts))

    search_count = max(1.0, sum_samples("vlake_query_traced_searches_total"))
    for label, metric, factor in [
        ("peer calls", "vlake_query_peer_scans_total", 1),
        ("CPU ms", "process_cpu_seconds_total", 1000),
    ]:
        print(f"{label} a search: {factor * sum_samples(metric) / search_count:.2f}")
    for latency_class in LATENCY_CLASSES:
        label = f'under="{latency_class}"'
        if count := sum_samples("traced_searches", label):
            stages = {
                key.split('stage="')[1].split('"')[0]: round(value / count / 1000, 1)
                for key, value in totals.items()
                if "stage_microseconds" in key and label in key and value
            }
            share, repeated = count / search_count, sum_samples("repeated_searches", label) / count
            print(f"under {latency_class}: {share:.2%}, {repeated:.0%} repeated; ms: {stages}")


def check_table(host: Host) -> None:
    """Looks for a row of each acknowledged file, and verifies the table's objects."""
    if host.is_client:
        flags = ["--address", host.addresses, "--rows", host.arguments.rows, *host.data_flags]
        flags += ["--loaded", "--history", host.output / "history.json", "--no-rebuilds"]
        flags += ["--seconds", 1, "--rate", 10, "--recall-samples", 0]
        host.run_program("check", "vlake-bench", "live", *flags)


def collect_results(host: Host) -> None:
    """Prints the path of an archive of this host's logs and results."""
    print(shutil.make_archive(f"{host.output}-{host.name}", "gztar", host.output))


def stop_servers(host: Host) -> None:
    """Also deletes the disk cache and the store."""
    host.stop_server("vlake")
    shutil.rmtree(host.arguments.cache_directory, ignore_errors=True)
    if (host.output / "minio.pid").exists():
        host.stop_server("minio")
        for drive in host.arguments.drive:
            for name in [BUCKET, ".minio.sys"]:
                shutil.rmtree(drive / name)


STEPS: dict[str, Callable[[Host], None]] = {
    "start": start_servers,
    "write": write_files,
    "load": load_table,
    "warm": wait_until_warm,
    "measure": measure_searches,
    "check": check_table,
    "collect": collect_results,
    "stop": stop_servers,
}

if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    STEPS[parsed_arguments.step](Host(parsed_arguments))
