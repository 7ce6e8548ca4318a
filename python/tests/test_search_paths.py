"""`calibrate` and the choice of the search path, through Python and the command line."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from conftest import BINARY, CreateTable

import vlake
from vlake._results import convert_results


def run_command(url: str, *arguments: str) -> dict:
    output = subprocess.check_output([BINARY, *arguments, "--url", url, "--json"])
    return json.loads(output)


def test_sample_queries_make_later_searches_calibrated(
    create_table: CreateTable, url: str, tmp_path: Path
) -> None:
    rows, samples, queries = np.split(
        np.random.default_rng(1).normal(size=(22_020, 32)).astype(np.float32), [20_000, 22_000]
    )
    table = create_table(32)
    table.append({"id": np.arange(len(rows)), "vector": rows})
    name = table.wait_until_indexed(timeout=120).name

    result = table.calibrate(samples[:100])
    assert (result.classes, result.pending_query_count) == ([], 100)
    np.save(tmp_path / "samples.npy", samples)
    response = run_command(url, "calibrate", name, "--queries", str(tmp_path / "samples.npy"))
    assert [item["name"] for item in response["classes"]] == ["traffic_1"]
    recall = table.get_status().recall
    assert recall is not None and recall.classes[-1].search_share is not None

    def list_paths(*flags: str) -> list[tuple[str, str | None]]:
        vectors = [",".join(map(str, query)) for query in queries[:5]]
        responses = [run_command(url, "search", name, f"--vector={it}", *flags) for it in vectors]
        assert all(it["stats"]["elapsed_ms"] > 0 for it in responses)
        return [(it["stats"]["search_path"], it["stats"]["query_class"]) for it in responses]

    assert ("calibrated", "traffic_1") in list_paths("--recall-target", "0.9")
    assert set(list_paths("--search-path", "conservative")) == {("conservative", None)}
    assert set(list_paths("--exact")) == {("exact", None)}
    assert table.search(queries, search_path="conservative", recall_target=0.8).num_rows == 200
    with pytest.raises(vlake.InvalidArgumentError, match="recall_target"):
        table.search(queries, recall_target=0.5)
    with pytest.raises(vlake.InvalidArgumentError, match="conservative"):
        table.search(queries, search_path="fast")


def test_kept_answer_names_the_searched_snapshot_in_its_metadata():
    def get_metadata(stats):
        responses = [{"snapshot": 9, "results": [], "stats": stats}]
        return convert_results(
            [], {"id": pa.int64()}, columns=[], responses=responses
        ).schema.metadata

    assert get_metadata({"searched_snapshot": 7}) == {b"snapshot": b"9", b"searched_snapshot": b"7"}
    assert get_metadata({}) == {b"snapshot": b"9"}
