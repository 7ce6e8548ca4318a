"""Writes a store with a misspelled attribute and one with only nulls, for `test_filters.py`.

python write_absent_attribute_fixture.py VLAKE_BINARY DIRECTORY    # with c75ed3f
"""

import subprocess
import sys

import conftest

ROW = '{"id": 1, "vector": [1, 0], "deleted_at": null, "regions": ["US"]}'

if __name__ == "__main__":
    conftest.BINARY = sys.argv[1]
    with conftest.run_node(sys.argv[2]) as (_, url):
        for command in [
            "create-table media --dimension 2 --attributes deleted_at,region",
            "ingest media -",
        ]:
            arguments = [conftest.BINARY, *command.split(), "--url", url]
            subprocess.run(arguments, input=ROW, text=True, check=True)
