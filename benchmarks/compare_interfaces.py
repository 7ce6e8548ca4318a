#!/usr/bin/env python3
"""Time the same filtered search and lookups through HTTP, the Python client and the command line.

    pip install ./python
    benchmarks/compare_interfaces.py DATA --rows 250000 --binary target/release/vlake

One request is in flight at a time. HTTP is a prepared request on an open socket, whose response is
not parsed. The command line starts a process for each call, which uses the Rust client.
"""

import argparse
import json
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np

import vlake
from filter_cases import ATTRIBUTES, CHUNK_ROW_COUNT, Dataset
from local_nodes import start_node


def encode_request(operation: str, parameters: dict[str, Any]) -> bytes:
    body = json.dumps(parameters)
    headers = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    return f"POST /v1/tables/rows/{operation} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()


def send_request(connection: socket.socket, responses: BinaryIO, request: bytes) -> None:
    connection.sendall(request)
    assert b" 200 " in responses.readline()
    headers = dict(line.split(b": ", 1) for line in iter(responses.readline, b"\r\n"))
    responses.read(int(headers[b"content-length"]))


def list_arguments(parameters: dict[str, Any]) -> list[str]:
    arguments: list[str] = []
    for name, value in parameters.items():
        texts = [str(it) for it in value] if isinstance(value, list) else [str(value)]
        arguments += texts if name == "ids" else [f"--{name}={','.join(texts)}"]
    return arguments


def measure_median_microseconds(call: Callable[[], object], seconds: float) -> int:
    latencies, end_time = [], time.monotonic() + seconds
    while (start_time := time.monotonic()) < end_time:
        call()
        latencies.append(time.monotonic() - start_time)
    return round(np.median(latencies) * 1e6)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", type=Path)
    parser.add_argument("--rows", type=int, required=True)
    parser.add_argument("--binary", default="vlake")
    parser.add_argument("--seconds", type=float, default=1, help="of each measurement")
    options = parser.parse_args()
    dataset = Dataset(options.data, seed=0)
    vector, ids = dataset.queries[0].tolist(), list(range(7, options.rows, options.rows // 100))
    filtered = {"filter": "bucket < 1000", "columns": ["title"]}
    cases: list[tuple[str, str, dict[str, Any]]] = [
        ("search", "search", {"vector": vector}),
        ("filtered search with titles", "search", {"vector": vector} | filtered),
        ("search by id", "search", {"id": ids[0]}),
        ("get of 1 id", "get", {"ids": ids[:1], "columns": ["title"]}),
        ("get of 100 ids", "get", {"ids": ids, "columns": ["title"]}),
    ]
    with tempfile.TemporaryDirectory() as store, start_node(options.binary, store, 4) as node:
        table = vlake.connect(node.url).create_table("rows", len(vector), attributes=ATTRIBUTES)
        for start in range(0, options.rows, CHUNK_ROW_COUNT):
            table.append(dataset.create_rows(start, min(start + CHUNK_ROW_COUNT, options.rows)))
        table.request_rebuild(wait=True)
        host, port = node.url.removeprefix("http://").split(":")
        connection = socket.create_connection((host, int(port)))
        responses = connection.makefile("rb")
        for name, operation, parameters in cases:
            request = encode_request(operation, parameters)
            command = [options.binary, operation, "rows", "--url", node.url]
            command += list_arguments(parameters)
            keywords = dict(parameters)
            arrays = [dataset.queries[0]] if keywords.pop("vector", None) else []
            calls: dict[str, Callable[[], object]] = {
                "http_us": partial(send_request, connection, responses, request),
                "python_us": partial(getattr(table, operation), *arrays, **keywords),
                "cli_us": partial(subprocess.check_output, command, stderr=subprocess.DEVNULL),
            }
            medians = {
                interface: [measure_median_microseconds(call, options.seconds) for _ in range(3)]
                for interface, call in calls.items()
            }
            print(json.dumps({"case": name} | medians), flush=True)


if __name__ == "__main__":
    main()
