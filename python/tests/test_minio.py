"""Stores on MinIO that also hold other programs' objects."""

import uuid

import pytest
from conftest import run_node
from lake_support import S3_ENDPOINT, S3_VARIABLES
from pyarrow.fs import S3FileSystem

import vlake


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
def test_table_is_listed_after_an_object_with_its_name_is_stored(monkeypatch):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    prefix = f"lake/{uuid.uuid4()}"
    with run_node(f"s3://{prefix}") as (_, url), vlake.connect(url) as connection:
        connection.create_table("items", 2)
    file_system = S3FileSystem(endpoint_override=S3_ENDPOINT, region="us-east-1")
    with file_system.open_output_stream(f"{prefix}/items") as stream:
        stream.write(b"foreign")
    with run_node(f"s3://{prefix}") as (_, url), vlake.connect(url) as connection:
        assert connection.list_tables() == ["items"]
