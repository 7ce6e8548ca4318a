"""Tables that follow an Iceberg table, which `pyiceberg` writes."""

import gzip
import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pyarrow.parquet as pq
import pytest
from lake_support import (
    S3_ENDPOINT,
    S3_VARIABLES,
    assert_equal_rows,
    check_followed_steps,
    create_rows,
    run_lake,
)
from lake_writers import (
    add_iceberg_deletion_vectors,
    add_iceberg_equality_deletes,
    add_iceberg_position_deletes,
)
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.transforms import BucketTransform
from pyiceberg.typedef import Record
from pyiceberg.types import LongType, StringType

import vlake


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    with run_lake(tmp_path_factory.mktemp("store"), tmp_path_factory.mktemp("warehouse")) as lake:
        yield lake


@pytest.fixture
def catalog(lake, tmp_path):
    with open_catalog(tmp_path, lake.warehouse.as_uri()) as catalog:
        yield catalog


def open_catalog(directory, warehouse, **properties):
    uri = f"sqlite:///{directory}/catalog.db"
    catalog = SqlCatalog("test", uri=uri, warehouse=warehouse, **properties)
    catalog.create_namespace("media")
    return catalog


def create_source(catalog, name, rows, **options):
    source = catalog.create_table(f"media.{name}", rows.schema, **options)
    source.append(rows)
    return source


def create_tenant_rows(ids, **columns):
    return create_rows(ids, tenant=lambda id: ["a b/%é", "07", None][id % 3], **columns)


@contextmanager
def serve_rest_catalog(catalog):
    """Serve the two calls that a sync makes, and yield the namespace's URL.

    A token is valid for 20 calls, and the last of them fails.
    """
    remaining_calls = {}

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            form = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
            if (self.path, form["client_secret"]) != ("/api/v1/oauth/tokens", ["secret"]):
                return self.send_json(401, {"error": "invalid_client"})
            token = f"token{threading.get_ident()}-{len(remaining_calls)}"
            remaining_calls[f"Bearer {token}"] = 20
            return self.send_json(200, {"access_token": token})

        def do_GET(self):
            if not remaining_calls.get(self.headers["Authorization"]):
                return self.send_json(401, {"error": {"message": "the token has expired"}})
            remaining_calls[self.headers["Authorization"]] -= 1
            if remaining_calls[self.headers["Authorization"]] == 0:
                return self.send_json(500, {})
            name = urlsplit(self.path).path.removeprefix("/api/v1/main/namespaces/media/tables/")
            location = catalog.load_table(f"media.{name}").metadata_location
            return self.send_json(200, {"metadata-location": location})

        def send_json(self, status, body):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        def log_message(self, *arguments):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/api/v1/main/namespaces/media"
        finally:
            server.shutdown()


def expire_snapshots(source):
    """Also delete the data files that only those snapshots had, which `pyiceberg` leaves."""
    old_ids = [it.snapshot_id for it in source.snapshots() if it != source.current_snapshot()]
    old_files = set(source.inspect.all_files()["file_path"].to_pylist())
    source.maintenance.expire_snapshots().by_ids(old_ids).commit()
    unused_files = old_files - set(source.inspect.all_files()["file_path"].to_pylist())
    assert unused_files
    for location in unused_files:
        source.io.delete(location)


def test_every_answer_is_one_snapshot_while_the_source_changes(lake, catalog):
    source = create_source(catalog, "changes", create_tenant_rows(range(300)))
    first_snapshot = source.current_snapshot().snapshot_id

    def evolve_table():
        source.update_spec().add_identity("tenant").add_field("id", BucketTransform(2)).commit()
        source.update_schema().add_column("year", LongType()).commit()
        source.append(create_tenant_rows(range(500, 560), year=lambda id: id % 5))

    steps = [
        lambda: None,
        lambda: source.append(create_tenant_rows(range(300, 400))),
        lambda: add_iceberg_position_deletes(source, range(0, 400, 7)),
        lambda: add_iceberg_position_deletes(source, [1, 301]),
        # The deleted id 0 returns in a new file.
        lambda: source.append(create_tenant_rows([0, 401])),
        lambda: add_iceberg_deletion_vectors(source, {*range(301, 400, 7), 302}),
        lambda: source.manage_snapshots().rollback_to_snapshot(first_snapshot).commit(),
        lambda: source.delete("id >= 250"),
        lambda: source.overwrite(create_tenant_rows([2, 3], title=lambda id: "new"), "id < 4"),
        evolve_table,
        # A compaction.
        lambda: source.overwrite(source.scan().to_arrow()),
        lambda: expire_snapshots(source),
        lambda: source.delete("tenant = '07'"),
        lambda: source.delete(),
    ]

    def read_source():
        return source.current_snapshot().snapshot_id, source.scan().to_arrow()

    with serve_rest_catalog(catalog) as url:
        table, arguments = lake.create_table("changes"), ["--iceberg", f"{url}/tables/changes"]
        refusal = lake.run_command("sync", table.name, *arguments, "--catalog-credential", "a:b")
        assert (refusal.returncode, "invalid_client" in refusal.stderr) == (1, True)
        arguments += ["--catalog-credential", "vlake:secret"]
        check_followed_steps(lake, table, arguments, steps, read_source)


@pytest.mark.parametrize("format_version", [1, 2])
def test_metadata_file_names_one_version(lake, catalog, format_version):
    name, properties = f"format{format_version}", {"format-version": format_version}
    table, rows = lake.create_table(name), create_rows(range(20))
    source = catalog.create_table(f"media.{name}", rows.schema, properties=properties)
    assert table.sync(iceberg=source).source.version == "none"
    source.append(rows)
    old_location = source.metadata_location
    source.delete("id < 5")
    assert table.sync(iceberg=source.metadata_location).added_file_count == 1
    assert not table.sync(iceberg=source).is_changed
    assert_equal_rows(table, rows[5:])
    table.sync(iceberg=old_location)
    assert_equal_rows(table, rows)
    refusal = lake.run_command("sync", name, "--iceberg", old_location, "--follow")
    assert (refusal.returncode, "is one version" in refusal.stderr) == (1, True)


def test_late_answer_of_a_catalog_brings_no_deleted_row_back(lake, catalog):
    table, source = lake.create_table("late"), create_source(catalog, "late", create_rows(range(9)))
    late_source = catalog.load_table("media.late")
    late_source.refresh = lambda: None
    source.delete("id = 0")
    table.sync(iceberg=source)
    assert not table.sync(iceberg=late_source).is_changed
    assert_equal_rows(table, create_rows(range(1, 9)))


def test_directory_is_followed_only_if_no_catalog_manages_it(lake, catalog):
    table, source = lake.create_table("plain"), create_source(catalog, "plain", create_rows([1]))
    directory = Path(source.location().removeprefix("file://"))
    with pytest.raises(vlake.InvalidArgumentError, match="only it knows the current version"):
        table.sync(iceberg=directory)
    with pytest.raises(vlake.InvalidArgumentError, match="vlake sync --iceberg"):
        table.add_files(directory)
    for name, encode in [("v9.metadata.json", bytes), ("v10.gz.metadata.json", gzip.compress)]:
        source.append(create_rows([len(name)]))
        content = Path(source.metadata_location.removeprefix("file://")).read_bytes()
        (directory / "metadata" / name).write_bytes(encode(content))
        table.sync(iceberg=directory)
        assert_equal_rows(table, source.scan().to_arrow())


def test_imported_file_gets_the_column_that_only_its_partition_has(lake, catalog):
    table, rows = lake.create_table("imported"), create_rows([1, 2], year=lambda id: 2027)
    source = catalog.create_table("media.imported", rows.schema)
    source.update_spec().add_identity("year").commit()
    pq.write_table(rows.drop_columns("year"), path := lake.warehouse / "imported.parquet")
    fields = {"file_path": path.as_uri(), "file_size_in_bytes": path.stat().st_size}
    fields |= {"content": DataFileContent.DATA, "file_format": FileFormat.PARQUET}
    file = DataFile.from_args(partition=Record(2027), record_count=2, **fields)
    file.spec_id = source.spec().spec_id
    with source.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    table.sync(iceberg=source)
    assert_equal_rows(table, rows)


def drop_and_add_title(source):
    source.update_schema().delete_column("title").commit()
    source.update_schema().add_column("title", StringType()).commit()


@pytest.mark.parametrize(
    ("name", "change_source", "cause"),
    [
        ("equality", lambda source: add_iceberg_equality_deletes(source, [1]), "equality deletes"),
        (
            "renamed",
            lambda source: source.update_schema().rename_column("title", "caption").commit(),
            '"title" was renamed to "caption"',
        ),
        ("readded", drop_and_add_title, '"title" was dropped and added again'),
    ],
)
def test_unsupported_change_is_refused_until_the_files_are_rewritten(
    lake, catalog, name, change_source, cause
):
    table, rows = lake.create_table(name), create_rows(range(5), **{"a b": lambda id: id})
    source = create_source(catalog, name, rows)
    table.sync(iceberg=source)
    change_source(source)
    with pytest.raises(vlake.InvalidArgumentError, match=cause):
        table.sync(iceberg=source)
    assert len(table.search(rows["vector"][0].as_py())) == 5
    rows = source.scan(snapshot_id=source.snapshots()[0].snapshot_id).to_arrow()
    if name == "renamed":
        rows = rows.rename_columns({"title": "caption"})
    source.overwrite(rows[1:])
    table.sync(iceberg=source)
    assert len(table.search(rows["vector"][0].as_py())) == 4


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
@pytest.mark.parametrize("directory", ["store", "warehouse"])
def test_source_on_minio_is_followed(directory, monkeypatch, tmp_path):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    properties = {"s3.endpoint": S3_ENDPOINT, "s3.region": "us-east-1"}
    properties |= {"s3.access-key-id": "testkey", "s3.secret-access-key": "testsecret"}
    with (
        open_catalog(tmp_path, f"s3://lake/iceberg/{directory}", **properties) as catalog,
        run_lake("s3://lake/iceberg/store", "s3://lake/iceberg/warehouse") as lake,
    ):
        table = lake.create_table(f"{directory}_table")
        source = create_source(catalog, "items", create_tenant_rows(range(30)))
        source.update_spec().add_identity("tenant").commit()
        for ids in [range(30, 60), range(60, 90)]:
            source.append(create_tenant_rows(ids))
            source.delete(f"id = {ids[0] - 30}")
            table.sync(iceberg=source)
            assert_equal_rows(table, source.scan().to_arrow())
