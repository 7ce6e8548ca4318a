"""Starts vlake nodes on this machine, and measures their CPU time."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Process:
    url: str
    process_id: int

    def get_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process_id}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def get_foreground_cpu_seconds(self) -> float:
        """Leaves out the threads of background work."""
        tasks = Path(f"/proc/{self.process_id}/task").iterdir()
        names = ("idle", "background")
        selected = (it for it in tasks if not (it / "comm").read_text().startswith(names))
        return sum(int((it / "schedstat").read_text().split()[0]) for it in selected) / 1e9


@contextmanager
def start_node(binary: str, store: str, thread_count: int, *flags: str) -> Iterator[Process]:
    command = [binary, "serve", "--store", store, "--listen", "127.0.0.1:0", *flags]
    command += ["--threads", str(thread_count), "--log-level", "warn"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield Process(process.stdout.readline().split()[1], process.pid)
        finally:
            process.kill()
