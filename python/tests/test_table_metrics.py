"""The gauges on which the alert rules depend."""

from pathlib import Path
from urllib.request import urlopen

import numpy as np
from conftest import run_node, wait_until

import vlake


def read_gauge(url: str, series: str) -> float | None:
    with urlopen(f"{url}/metrics") as response:
        lines = [line.rpartition(" ") for line in response.read().decode().splitlines()]
    return next((float(value) for name, _, value in lines if name == series), None)


def test_node_without_an_index_node_reports_the_lag_of_a_large_table(tmp_path: Path) -> None:
    with run_node(tmp_path, "--roles", "query,ingest") as (_, url), vlake.connect(url) as lake:
        for name, row_count in [("small", 10), ("large", 5000)]:
            rows = {"id": np.arange(row_count), "vector": np.ones((row_count, 2), np.float32)}
            lake.create_table(name, 2).append(rows)
        wait_until(lambda: read_gauge(url, 'vlake_table_index_lag_seconds{table="large"}'))
        wait_until(lambda: read_gauge(url, 'vlake_table_uncovered_rows{table="small"}'))
        assert read_gauge(url, 'vlake_table_index_lag_seconds{table="small"}') == 0
        roles = [read_gauge(url, f'vlake_node_role{{role="{it}"}}') for it in ["query", "index"]]
        assert roles == [1, None]

        assert read_gauge(url, 'vlake_table_exists{table="small"}') == 1
        lake.drop_table("small")
        wait_until(lambda: read_gauge(url, 'vlake_table_exists{table="small"}') == 0)
