"""Values that other libraries, or earlier calls, have produced are valid arguments."""

import pickle

import ml_dtypes
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from conftest import CreateTable

import vlake

VECTORS = np.eye(3, dtype=np.float32)


@pytest.mark.parametrize("ids", [[0, 1, 2], ["a", "b", "c"]])
def test_elements_of_a_result_are_ids_and_queries(create_table: CreateTable, ids: list) -> None:
    table = create_table(3, id_type="string" if "a" in ids else "int64")
    table.append({"id": ids, "vector": VECTORS})
    row = table.get([ids[1]])
    assert sorted(table.search(id=row["id"][0])["id"].to_pylist()) == [ids[0], ids[2]]
    assert table.search(row["vector"][0], k=1)["id"].to_pylist() == [ids[1]]
    table.delete([row["id"][0]])
    assert table.get(list(pa.array(ids)))["id"].to_pylist() == [ids[0], ids[2]]


def test_tensor_scalars_are_queries(create_table: CreateTable) -> None:
    table, tensors = create_table(3), pa.FixedShapeTensorArray.from_numpy_ndarray(VECTORS)
    table.append(pa.table({"id": [0, 1, 2], "vector": tensors}))
    assert table.search(tensors[1], k=1)["id"].to_pylist() == [1]
    assert table.search([tensors[2], tensors[0]], k=1)["id"].to_pylist() == [2, 0]


def test_bfloat16_arrays_keep_their_values(create_table: CreateTable) -> None:
    table, vectors = create_table(3), list((VECTORS + 0.1).astype(ml_dtypes.bfloat16))
    table.append(pd.DataFrame({"id": [0, 1, 2], "vector": vectors}))
    table.append([{"id": 3 + row, "vector": vector} for row, vector in enumerate(vectors)])
    assert np.array_equal(table.get(range(6))["vector"].to_pylist(), np.float32(vectors * 2))


def test_pickled_table_and_connection_reach_the_local_node(tmp_path: str) -> None:
    with vlake.connect(tmp_path) as connection:
        table = connection.create_table("media", 3)
        connection_copy, table_copy = pickle.loads(pickle.dumps((connection, table)))
        table_copy.append({"id": [0, 1, 2], "vector": VECTORS})
        assert connection_copy.list_tables() == ["media"]
        connection_copy.close()
        assert table.count_rows() == 3
