"""One node for all tests, from the installed wheel."""

import itertools
import json
import os
import re
import subprocess
import sysconfig
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

import pytest

import vlake

ROOT = Path(__file__).parents[2]
BINARY = Path(sysconfig.get_path("scripts")) / "vlake"

CreateTable = Callable[..., vlake.Table]


def list_code_blocks(page: str, language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", (ROOT / page).read_text(), re.M | re.S)


def fetch_json(url: str) -> Any:
    with urlopen(url) as response:
        return json.load(response)


def send_post_request(url: str) -> Any:
    with urlopen(Request(url, method="POST")) as response:
        return json.load(response)


def wait_until(is_reached: Callable[[], object], timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_reached():
        assert time.monotonic() < deadline, f"the condition is false after {timeout_seconds} s"
        time.sleep(0.05)


@pytest.fixture(autouse=True, scope="session")
def clear_environment() -> None:
    for name in [name for name in os.environ if name.startswith("VLAKE_")]:
        del os.environ[name]


@contextmanager
def run_node(store: Path, *arguments: str) -> Iterator[tuple["subprocess.Popen[str]", str]]:
    """Yield the process of a node and its URL."""
    command = [str(BINARY), "serve", "--store", str(store), "--listen", "127.0.0.1:0"]
    command += ["--threads", "2", "--log-level", "warn", "--exit-on-stdin-close", *arguments]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as node:
        try:
            assert node.stdout is not None
            yield node, node.stdout.readline().removeprefix("ready ").strip()
        finally:
            node.kill()


@pytest.fixture(scope="session")
def store(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("store")


@pytest.fixture(scope="session")
def url(store: Path) -> Iterator[str]:
    with run_node(store) as (_, node_url):
        yield node_url


@pytest.fixture(scope="session")
def create_table(url: str) -> Iterator[CreateTable]:
    """Create a table with a new name."""
    numbers = itertools.count()
    with vlake.connect(url) as connection:

        def create(dimension: int, **settings: Any) -> vlake.Table:
            return connection.create_table(f"table{next(numbers)}", dimension, **settings)

        yield create
