"""The stored sample queries of the calibrated path, under `verify` and after a purge."""

import numpy as np
import pytest
from conftest import send_post_request, wait_until

DIMENSION = 32
ROW_COUNT = 20_000


@pytest.fixture
def vectors():
    """The rows of the table, followed by its sample queries."""
    return np.random.default_rng(1).normal(size=(ROW_COUNT + 1200, DIMENSION)).astype(np.float32)


@pytest.fixture
def table(create_table, vectors):
    # Under the other metrics, the stored samples are normalized.
    table = create_table(DIMENSION, metric="l2")
    table.append({"id": np.arange(ROW_COUNT), "vector": vectors[:ROW_COUNT]})
    table.request_rebuild(wait=True, timeout=120)
    assert table.calibrate(vectors[ROW_COUNT:]).classes
    return table


def test_verify_names_damaged_class_samples(table, store, url):
    name = table.get_status().name
    for path in (store / name).rglob("*.class-samples"):
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 0xFF
        path.write_bytes(content)
    problems = send_post_request(f"{url}/v1/tables/{name}/verify")["problems"]
    if not any(".class-samples" in problem for problem in problems):
        pytest.fail(f"the damaged object is not among the problems {problems}")


def test_search_by_id_on_an_earlier_snapshot_stores_no_purged_vector(table, vectors, store, url):
    status, purged_ids = table.get_status(), range(200)
    table.delete(purged_ids)
    table.purge()
    wait_until(lambda: table.get_purge_status().phase == "retention")
    table.calibrate(vectors[ROW_COUNT:])
    # The monitor samples at most one search in each interval.
    for row_id in list(purged_ids) * 5:
        table.search(id=row_id, snapshot=status.snapshot)
    table.request_rebuild(wait=True, timeout=120)
    table.set_retention(0)

    def is_purge_done():
        send_post_request(f"{url}/v1/tables/{status.name}/gc")
        return table.get_purge_status().phase == "done"

    wait_until(is_purge_done)
    paths = [path for path in (store / status.name).rglob("*") if path.is_file()]
    contents = {path.name: path.read_bytes() for path in paths}
    names = [
        name
        for name, content in contents.items()
        if any(vectors[row_id].tobytes() in content for row_id in purged_ids)
    ]
    if names:
        pytest.fail(f"the objects {names} hold purged vectors")
