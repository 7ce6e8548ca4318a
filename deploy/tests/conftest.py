"""Shared by the deployment tests. `.ci/install helm prometheus` provides their tools."""

import hashlib
import json
import os
import subprocess
import sysconfig
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

import pytest

DEPLOY = Path(__file__).parents[1]
TOKEN = "test-token"

StartProcess = Callable[..., "subprocess.Popen[str]"]


@pytest.fixture(autouse=True)
def configure_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    tools = DEPLOY.parent / ".tools"
    directories = [sysconfig.get_path("scripts"), tools / "helm/bin", tools / "prometheus/usr/bin"]
    monkeypatch.setenv("PATH", os.pathsep.join([*map(str, directories), os.environ["PATH"]]))
    for name in [name for name in os.environ if name.startswith("VLAKE_")]:
        monkeypatch.delenv(name)


@pytest.fixture
def start_process() -> Iterator[StartProcess]:
    """Start a process that is killed after the test."""
    with ExitStack() as stack:

        def start(command: list[Any], **options: Any) -> "subprocess.Popen[str]":
            process = stack.enter_context(subprocess.Popen(command, text=True, **options))
            stack.callback(process.kill)
            return process

        yield start


def write_token_file(path: Path) -> None:
    token_hash = hashlib.sha256(TOKEN.encode()).hexdigest()
    entry = {"name": "test", "token_sha256": token_hash, "tables": ["*"], "access": "admin"}
    path.write_text(json.dumps([entry]))


def fetch_text(url: str, token: str | None = None) -> str | None:
    """Return `None` unless a GET request succeeds."""
    request = Request(url, headers={"Authorization": f"Bearer {token}"} if token else {})
    try:
        with urlopen(request, timeout=30) as response:
            return str(response.read().decode())
    except OSError:
        return None


def wait_until_empty(list_missing: Callable[[], list[Any]]) -> None:
    deadline = time.monotonic() + 120
    while missing := list_missing():
        assert time.monotonic() < deadline, f"still missing after 120 s: {missing}"
        time.sleep(0.2)
