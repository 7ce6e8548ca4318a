"""Runs the pods of the rendered chart as local processes, each on a loopback address of its own."""

import json
import os
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import yaml
from conftest import DEPLOY, TOKEN, StartProcess, fetch_text, wait_until_empty, write_token_file

import vlake

CHART = DEPLOY / "helm/vlake"
DOCKERFILE = (DEPLOY / "Dockerfile").read_text()
VALUES = {
    "image": "vlake:test",
    "store": "s3://bucket/lake",
    "tokenSecret": "tokens",
    "query.zones": "{zone-a,zone-b}",
}


def render_chart(values: dict[str, Any]) -> list[Any]:
    flags = [f"--set={name}={value}" for name, value in values.items()]
    command = ["helm", "template", "lake", CHART, "--namespace=search", *flags]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return list(filter(None, yaml.safe_load_all(output)))


@dataclass
class Pod:
    name: str
    address: str
    stateful_set: Any

    def get_template(self) -> Any:
        return self.stateful_set["spec"]["template"]

    def get_container(self) -> Any:
        (container,) = self.get_template()["spec"]["containers"]
        return container

    def format_url(self, port_name: str) -> str:
        ports = {port["name"]: port["containerPort"] for port in self.get_container()["ports"]}
        return f"http://{self.address}:{ports[port_name]}"

    def passes_probe(self, kind: str) -> bool:
        request = self.get_container()[kind]["httpGet"]
        return fetch_text(self.format_url(request["port"]) + request["path"]) is not None

    def is_selected(self, service: Any) -> bool:
        labels = self.get_template()["metadata"]["labels"]
        return bool(service["spec"]["selector"].items() <= labels.items())

    def start_container(
        self, start_process: StartProcess, directory: Path, services: Any
    ) -> "subprocess.Popen[str]":
        """Substitute the variables, the volumes and the pod's DNS name, as Kubernetes does."""
        container, service = (
            self.get_container(),
            services[self.stateful_set["spec"]["serviceName"]],
        )
        assert service["spec"]["publishNotReadyAddresses"] and self.is_selected(service)
        fields = {"metadata.name": self.name, "status.podIP": self.address}
        variables = {
            it["name"]: it.get("value") or fields[it["valueFrom"]["fieldRef"]["fieldPath"]]
            for it in container["env"]
        }
        replacements = {f"$({name})": value for name, value in variables.items()}
        replacements[f"{self.name}.{service['metadata']['name']}.search.svc"] = self.address
        claims = self.stateful_set["spec"].get("volumeClaimTemplates", [])
        volumes = {it["metadata"]["name"]: it for it in claims}
        volumes |= {it["name"]: it for it in self.get_template()["spec"]["volumes"]}
        for mount in container["volumeMounts"]:
            path = directory / self.name / mount["name"]
            path.mkdir(parents=True, exist_ok=True)
            replacements[f"={mount['mountPath']}/"] = f"={path}/"
            if volumes[mount["name"]].get("secret") == {"secretName": "tokens"}:
                write_token_file(path / "tokens.json")
        # This comes last, because `directory` may be below a mount path.
        replacements[VALUES["store"]] = str(directory / "store")
        arguments = container["args"]
        for text, replacement in replacements.items():
            arguments = [argument.replace(text, replacement) for argument in arguments]
        assert all(f"={directory}/" in it for it in arguments if "=/" in it), arguments
        assert not any(".svc" in argument for argument in arguments), arguments
        (entry_point,) = re.findall("^ENTRYPOINT (.*)", DOCKERFILE, re.M)
        return start_process(json.loads(entry_point) + arguments, env=os.environ | variables)


def test_pods_form_a_cluster_that_survives_a_restart(
    tmp_path_factory: pytest.TempPathFactory, start_process: StartProcess
) -> None:
    directory = tmp_path_factory.mktemp("pods")
    local_values = {
        "listenHost": "$(POD_IP)",
        "query.replicasPerZone": 1,
        "index.replicas": 1,
        "env.VLAKE_THREADS": 2,
        "env.VLAKE_MEMORY_LIMIT": "1GiB",
    }
    objects = render_chart(VALUES | local_values)
    services = {it["metadata"]["name"]: it for it in objects if it["kind"] == "Service"}
    # The process id keeps the addresses of concurrent runs apart.
    network = "127.{}.{}".format(*divmod(256 + os.getpid() % 60_000, 256))
    stateful_sets = [it for it in objects if it["kind"] == "StatefulSet"]
    pods = [
        Pod(f"{it['metadata']['name']}-0", f"{network}.{number}", it)
        for number, it in enumerate(stateful_sets, start=1)
    ]
    processes = {pod.name: pod.start_container(start_process, directory, services) for pod in pods}

    def wait_for_probes() -> None:
        kinds = ["startupProbe", "livenessProbe", "readinessProbe"]
        probes = [(pod, kind) for pod in pods for kind in kinds]
        wait_until_empty(
            lambda: [(it.name, kind) for it, kind in probes if not it.passes_probe(kind)]
        )

    wait_for_probes()
    query_pods = [pod for pod in pods if pod.is_selected(services["lake"])]
    zones = [pod.get_template()["spec"]["nodeSelector"] for pod in query_pods]
    assert zones == [{"topology.kubernetes.io/zone": zone} for zone in ["zone-a", "zone-b"]]
    urls = [
        pod.format_url(services["lake"]["spec"]["ports"][0]["targetPort"]) for pod in query_pods
    ]

    def list_missing_members() -> list[str]:
        nodes = json.loads(fetch_text(f"{urls[0]}/v1/cluster", TOKEN) or "")["nodes"]
        ready_urls = {f"http://{node['address']}" for node in nodes if node["state"] == "ready"}
        return [pod.name for pod in pods if pod.format_url("api") not in ready_urls]

    wait_until_empty(list_missing_members)
    assert fetch_text(f"{urls[0]}/v1/tables") is None
    table = vlake.connect(urls, token=TOKEN).create_table("media", 16)
    vectors = np.random.default_rng(0).normal(size=(5000, 16))
    table.append({"id": np.arange(len(vectors)), "vector": vectors})
    assert table.wait_until_indexed(timeout=120).generation is not None

    pod, process = query_pods[0], processes[query_pods[0].name]
    process.terminate()
    wait_until_empty(lambda: ["a failed readiness probe"] * pod.passes_probe("readinessProbe"))
    assert table.search(vectors[7], k=1)["id"].to_pylist() == [7]
    assert process.wait(pod.get_template()["spec"]["terminationGracePeriodSeconds"]) == 0
    pod.start_container(start_process, directory, services)
    wait_for_probes()
    restarted_table = vlake.connect(urls[0], token=TOKEN).open_table("media")
    assert restarted_table.search(vectors[7], k=1)["id"].to_pylist() == [7]


@pytest.mark.parametrize("name", VALUES)
def test_missing_value_is_named(name: str) -> None:
    with pytest.raises(subprocess.CalledProcessError) as error:
        render_chart({key: value for key, value in VALUES.items() if key != name})
    assert re.search(f"{name} (is required|must list)", error.value.stderr)


def test_tls_secret_is_mounted_and_probed() -> None:
    objects = render_chart(VALUES | {"tlsSecret": "tls", "storeSecret": "keys"})
    pod = Pod("", "", next(it for it in objects if it["kind"] == "StatefulSet"))
    container = pod.get_container()
    (mount_path,) = [it["mountPath"] for it in container["volumeMounts"] if it["name"] == "tls"]
    assert f"--tls-key={mount_path}/tls.key" in container["args"]
    assert {it["httpGet"]["scheme"] for key, it in container.items() if "Probe" in key} == {"HTTPS"}
    assert container["envFrom"] == [{"secretRef": {"name": "keys"}}]


def test_image_and_chart_have_the_versions_of_the_workspace() -> None:
    manifest = (DEPLOY.parent / "Cargo.toml").read_text()
    versions = dict(re.findall('^(version|rust-version) = "(.*)"', manifest, re.M))
    assert f"FROM rust:{versions['rust-version']}-" in DOCKERFILE
    assert yaml.safe_load((CHART / "Chart.yaml").read_text())["appVersion"] == versions["version"]


def test_pod_labels_are_strings() -> None:
    objects = render_chart(VALUES | {"podLabels.use": "true", "podLabels.tier": 1})
    stateful_set = next(it for it in objects if it["kind"] == "StatefulSet")
    labels = stateful_set["spec"]["template"]["metadata"]["labels"]
    assert (labels["use"], labels["tier"]) == ("true", "1")
