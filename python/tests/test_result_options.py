"""The search options `max_distance`, `group_by`, `cursor`, `include_vectors` and `ids`."""

import json
import subprocess
from urllib.request import Request, urlopen

import numpy as np
import pyarrow as pa
import pytest
from conftest import BINARY, send_post_request, wait_until

import vlake

ROW_COUNT = 30_000
DIMENSION = 24


def compute_distances(metric, vectors, query):
    vectors, query = vectors.astype(np.float64), query.astype(np.float64)
    if metric == "l2":
        return ((vectors - query) ** 2).sum(axis=1)
    products = vectors @ query
    norms = np.linalg.norm(vectors, axis=1) * np.linalg.norm(query)
    return -products if metric == "dot" else 1 - products / norms


@pytest.fixture(scope="module")
def vectors():
    """A third of the rows surround row 0."""
    rng = np.random.default_rng(5)
    values = rng.standard_normal((ROW_COUNT, DIMENSION), dtype=np.float32)
    values[1:10_000] = values[0] + 0.2 * values[1:10_000]
    return values


def create_indexed_table(create_table, vectors, metric="cosine"):
    table = create_table(DIMENSION, metric=metric, attributes=["video"])
    videos = [f"video {0 if it < 10_000 else it // 10}" for it in range(ROW_COUNT)]
    table.append({"id": np.arange(ROW_COUNT), "vector": vectors, "video": videos})
    table.wait_until_indexed()
    return table


@pytest.fixture(scope="module")
def table(create_table, vectors):
    return create_indexed_table(create_table, vectors)


def send_search(url, table, request):
    body = json.dumps(request).encode()
    with urlopen(Request(f"{url}/v1/tables/{table.name}/search", body)) as response:
        return json.load(response)


@pytest.mark.parametrize("metric", ["cosine", "l2", "dot"])
def test_exact_distance_decides_at_max_distance(create_table, vectors, metric):
    table = create_indexed_table(create_table, 30 * vectors + 5, metric)
    for query in 30 * vectors[::750] + 5:
        nearest = table.search(query, 20, rescore=True)
        for index in [0, 7]:
            limit = nearest["distance"][index].as_py()
            for max_distance, count in [(limit, index + 1), (np.nextafter(limit, -np.inf), index)]:
                found = table.search(query, 20, max_distance=max_distance)
                assert set(found["id"].to_pylist()) == set(nearest["id"].to_pylist()[:count])


def test_max_distance_of_nan_is_refused(table):
    with pytest.raises(vlake.InvalidArgumentError, match="max_distance nan"):
        table.search(id=1, max_distance=np.nan)


def test_large_group_hides_no_other(table, vectors):
    order = np.argsort(compute_distances("cosine", vectors, vectors[0]))
    expected = list(dict.fromkeys(f"video {0 if it < 10_000 else it // 10}" for it in order))[:20]
    found = table.search(vectors[0], 20, group_by="video", group_size=3, columns=["*"])
    videos = found["video"].to_pylist()
    assert videos == [video for video in dict.fromkeys(videos) for _ in range(3)]
    assert len(videos) == 60
    assert len(set(videos) & set(expected)) >= 19


def test_pages_reach_their_limit_without_a_repeat(table, vectors):
    distances, ids, cursor = compute_distances("cosine", vectors, vectors[-1]), [], "start"
    for _ in range(20):
        page = table.search(vectors[-1], 1000, cursor=cursor)
        ids += page["id"].to_pylist()
        cursor = page.schema.metadata[b"next_cursor"]
        assert np.isin(np.argsort(distances)[: len(ids)], ids).mean() >= 0.95
    assert len(set(ids)) == len(ids) == 20_000
    with pytest.raises(vlake.InvalidArgumentError, match="limit of 20000"):
        table.search(vectors[-1], 1000, cursor=cursor)


def test_cursor_is_refused_by_another_table_and_after_its_snapshot_expires(create_table, url):
    first, second = [create_table(2, retention_seconds=1) for _ in range(2)]
    for table in [first, second]:
        table.append({"id": [1, 2], "vector": [[1, 0], [0, 1]]})
    cursor = first.search([1, 0], 1, cursor="start").schema.metadata[b"next_cursor"]
    with pytest.raises(vlake.InvalidArgumentError, match="another table"):
        second.search([1, 0], 1, cursor=cursor)
    first.delete([2])
    assert first.search([1, 0], 1, cursor=cursor)["id"].to_pylist() == [2]

    def is_expired():
        send_post_request(f"{url}/v1/tables/{first.name}/gc")
        try:
            first.search([1, 0], 1, cursor=cursor)
        except vlake.SnapshotExpiredError:
            return True
        return False

    wait_until(is_expired)


def test_self_join_has_vectors_and_takes_several_batches(table, vectors):
    ids = np.arange(0, ROW_COUNT, 25)
    found = table.search(ids=pa.array(ids), k=5, max_distance=0.02, include_vectors=True)
    found_ids, query_ids = found["id"].to_numpy(), ids[found["query_index"].to_numpy()]
    assert found["vector"].type == pa.list_(pa.float32(), DIMENSION)
    assert np.array_equal(np.stack(found["vector"].to_pylist()), vectors[found_ids])
    expected = set()
    for query_id in ids:
        distances = compute_distances("cosine", vectors, vectors[query_id])
        expected |= {(query_id, it) for it in np.argsort(distances)[1:6] if distances[it] <= 0.02}
    assert len(expected & set(zip(query_ids, found_ids, strict=True))) >= 0.95 * len(expected) > 0
    assert not (found_ids == query_ids).any()
    assert table.search(ids=[], include_vectors=True).schema.types == found.schema.types


def test_all_columns_come_from_the_index_if_they_are_attributes(table, vectors, url):
    request = {"vector": vectors[-2].tolist(), "k": 1, "columns": ["*"]}
    response = send_search(url, table, request)
    assert response["results"][0]["columns"] == {"id": ROW_COUNT - 2, "video": "video 2999"}
    assert response["stats"]["storage_read_count"] == 0


def test_vectors_are_numbers_in_http_and_in_the_command_line(table, vectors, url):
    request = {"id": 7, "k": 1, "include_vectors": True}
    [result] = send_search(url, table, request)["results"]
    assert np.array_equal(np.float32(result["vector"]), vectors[result["id"]])
    command = [BINARY, "search", table.name, "--url", url, "--id", "7", "-k", "1", "--json"]
    output = subprocess.run([*command, "--include-vectors"], capture_output=True, check=True)
    assert json.loads(output.stdout)["results"][0]["vector"] == result["vector"]
