"""Writes a store whose files disagree on a column's type, for `test_earlier_column_types.py`.

python write_mixed_type_fixture.py VLAKE_BINARY DIRECTORY    # with 6ef9239c
"""

import io
import json
import sys
from urllib.request import Request, urlopen

import conftest
import pyarrow as pa
import pyarrow.parquet as pq
from test_earlier_column_types import FIRST_ROW_COUNT, VALUES

if __name__ == "__main__":
    conftest.BINARY = sys.argv[1]
    with conftest.run_node(sys.argv[2], "--roles", "ingest") as (_, url):
        settings = json.dumps({"name": "media", "dimension": 1, "attributes": [*VALUES]}).encode()
        urlopen(Request(f"{url}/v1/tables", settings, {"Content-Type": "application/json"}))
        for index, ids in enumerate([range(FIRST_ROW_COUNT), [FIRST_ROW_COUNT]]):
            columns = {name: pa.repeat(pair[index], len(ids)) for name, pair in VALUES.items()}
            rows = pa.table({"id": ids, "vector": [[1.0]] * len(ids), **columns})
            content = io.BytesIO()
            pq.write_table(
                rows,
                content,
                use_dictionary=False,
                compression="zstd",
                column_encoding={"id": "DELTA_BINARY_PACKED"},
            )
            headers = {"Content-Type": "application/vnd.apache.parquet"}
            urlopen(Request(f"{url}/v1/tables/media/append", content.getvalue(), headers))
