"""Runs the alert rules and the dashboard's queries in a Prometheus that scrapes a real node."""

import json
import re
import socket
import subprocess
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import numpy as np
import yaml
from conftest import DEPLOY, TOKEN, StartProcess, fetch_text, wait_until_empty, write_token_file

import vlake

RULES_PATH = DEPLOY / "alerts.yaml"
RULES = yaml.safe_load(RULES_PATH.read_text())["groups"][0]["rules"]
DASHBOARD = json.loads((DEPLOY / "dashboard.json").read_text())
# Only a table with a measured class of traffic has it, which takes a large table.
CLASS_METRIC = "vlake_query_audited_recall"


def start_prometheus(start_process: StartProcess, directory: Path, node_url: str) -> str:
    job = {
        "job_name": "vlake",
        "authorization": {"credentials": TOKEN},
        "static_configs": [{"targets": [node_url.removeprefix("http://")]}],
    }
    intervals = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    settings = {"global": intervals, "rule_files": [str(RULES_PATH)], "scrape_configs": [job]}
    (directory / "prometheus.yml").write_text(json.dumps(settings))
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = f"127.0.0.1:{server.getsockname()[1]}"
    start_process(
        [
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            f"--web.listen-address={address}",
            "--log.level=warn",
        ],
        cwd=directory,
    )
    wait_until_empty(lambda: ["Prometheus"] * (fetch_text(f"http://{address}/-/ready") is None))
    return f"http://{address}"


def test_queries_find_the_metrics_of_a_node(tmp_path: Path, start_process: StartProcess) -> None:
    write_token_file(tmp_path / "tokens.json")
    command = "vlake serve --store store --listen 127.0.0.1:0 --token-file tokens.json --threads 2"
    command += " --small-thresholds --log-level warn"
    node = start_process(command.split(), cwd=tmp_path, stdout=subprocess.PIPE)
    assert node.stdout is not None
    node_url = node.stdout.readline().split()[1]
    prometheus_url = start_prometheus(start_process, tmp_path, node_url)

    def run_query(query: str) -> Any:
        text = fetch_text(f"{prometheus_url}/api/v1/query?{urlencode({'query': query})}")
        assert text is not None, f"Prometheus refuses {query}"
        return json.loads(text)["data"]["result"]

    table = vlake.connect(node_url, token=TOKEN).create_table("media", 16)
    generator = np.random.default_rng(0)
    table.append({"id": np.arange(5000), "vector": generator.normal(size=(5000, 16))})
    table.wait_until_indexed(timeout=120)

    queries = [target["expr"] for panel in DASHBOARD["panels"] for target in panel["targets"]]
    for variable in DASHBOARD["templating"]["list"][1:]:
        selector, label = variable["query"].removeprefix("label_values(")[:-1].rsplit(", ", 1)
        queries.append(f'{{{label}=~".+"}} and {selector}')
    for name, value in {"$job": "vlake", "$table": ".+", "$__rate_interval": "1m"}.items():
        queries = [query.replace(name, value) for query in queries]
    expressions = " ".join(rule["expr"] for rule in RULES)
    queries += sorted(set(re.findall(r"vlake_\w+", expressions)) - {CLASS_METRIC})

    def list_empty_queries() -> list[str]:
        for vector in generator.normal(size=(50, 16)):
            table.search(vector)
        table.delete([0])
        return [it for it in queries if all(row["value"][1] == "NaN" for row in run_query(it))]

    wait_until_empty(list_empty_queries)
    rules = json.loads(fetch_text(f"{prometheus_url}/api/v1/rules") or "")["data"]["groups"][0]
    assert [rule["health"] for rule in rules["rules"]] == ["ok"] * len(RULES)

    def wait_for_alert(name: str, cause: Any) -> None:
        assert not run_query(f'ALERTS{{alertname="{name}"}}')
        cause()
        wait_until_empty(lambda: [name] * (not run_query(f'ALERTS{{alertname="{name}"}}')))

    wait_for_alert("VlakeTokenFileInvalid", (tmp_path / "tokens.json").unlink)
    wait_for_alert("VlakeNodeDown", node.kill)


def test_each_alert_fires_only_in_its_situation(tmp_path: Path) -> None:
    # The samples of each metric, a minute apart: normally, and while the alert must fire.
    counter, ratio_base = ("0x200", "0+60x200"), ("0+600x200",) * 2
    situations = {
        "VlakeNodeDown": {"up{}": ("1x200", "0x200")},
        "VlakeRoleMissing": {
            'vlake_node_role{role="query",}': ("1x200", "1x200"),
            'vlake_node_role{role="ingest",}': ("1x200", "1x200"),
            'vlake_node_role{role="index",}': ("1x200", "1x10 stale"),
        },
        "VlakeNodeDegraded": {"vlake_node_degraded{}": ("0x200", "1x200")},
        "VlakeMembersUnreachable": {"vlake_cluster_unreachable_members{}": ("0x200", "2x200")},
        "VlakeServerErrors": {
            'vlake_http_request_seconds_count{route="a",status="503",}': ("0+1x200", "0+60x200"),
            'vlake_http_request_seconds_count{route="a",status="200",}': ratio_base,
            'vlake_http_request_seconds_count{route="GET /readyz",status="503",}': ratio_base,
        },
        "VlakeSearchesSlow": {
            'vlake_table_search_seconds_bucket{le="0.1",}': ("0+600x200", "0+500x200"),
            'vlake_table_search_seconds_bucket{le="0.25",}': ratio_base,
            'vlake_table_search_seconds_bucket{le="+Inf",}': ratio_base,
        },
        "VlakeSearchesRefused": {"vlake_query_refusals_total{}": counter},
        "VlakeRecallLow": {
            "vlake_query_measured_recall{}": ("0.99x200", "0.99x200"),
            CLASS_METRIC + "{}": ("0.97x200", "0.9x200"),
            'vlake_query_measured_recall{table="dropped",}': ("0.5x200", "0.5x200"),
            'vlake_table_exists{table="dropped",}': ("1x10 0x190", "1x10 0x190"),
        },
        "VlakeIndexLagging": {"vlake_table_index_lag_seconds{}": ("5x200", "60x200")},
        "VlakeIndexingFails": {"vlake_indexer_failures_total{}": counter},
        "VlakeBuildMissedRecall": {"vlake_indexer_recall_misses_total{}": counter},
        "VlakeIndexRepaired": {"vlake_indexer_repairs_total{}": counter},
        "VlakeGarbageCollectionFails": {"vlake_gc_failures_total{}": counter},
        "VlakeStoreErrors": {
            "vlake_store_errors_total{}": ("0+1x200", "0+60x200"),
            "vlake_store_requests_total{}": ratio_base,
        },
        "VlakeTokenFileInvalid": {"vlake_token_file_invalid{}": ("0x200", "1x200")},
    }
    assert list(situations) == [rule["alert"] for rule in RULES]
    tests = []
    for firing_name in [None, *situations]:
        series = [
            {"series": metric.replace("}", 'job="vlake"}'), "values": samples[name == firing_name]}
            for name, metrics in situations.items()
            for metric, samples in metrics.items()
        ]
        expected = [{"labels": f'{{alertname="{firing_name}"}}', "value": 1}] if firing_name else []
        query = 'count by (alertname) (ALERTS{alertstate="firing"})'
        check = {"expr": query, "eval_time": "3h", "exp_samples": expected}
        tests.append({"interval": "1m", "input_series": series, "promql_expr_test": [check]})
    settings = {"rule_files": [str(RULES_PATH)], "evaluation_interval": "5m", "tests": tests}
    (tmp_path / "tests.yml").write_text(json.dumps(settings))
    subprocess.run(["promtool", "check", "rules", RULES_PATH], check=True)
    subprocess.run(["promtool", "test", "rules", tmp_path / "tests.yml"], check=True)
