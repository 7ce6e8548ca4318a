"""Structs whose fields change in a source, compared with the reader of its format."""

import datetime
import decimal

import pyarrow as pa
import pytest
from deltalake import write_deltalake
from lake_support import create_rows, open_catalog, read_delta, run_lake

OLD_FIELDS = {"tags": ([1, 2], pa.list_(pa.int64())), "a/b": (5, pa.int64())}
ADDED_FIELDS = {
    "day": (datetime.date(2027, 1, 2), pa.date32()),
    "price": (decimal.Decimal("1.50"), pa.decimal128(9, 2)),
    "moment": (
        datetime.datetime(2027, 1, 2, tzinfo=datetime.timezone.utc),
        pa.timestamp("us", "UTC"),
    ),
    "inner": ({"digest": b"\xff"}, pa.struct({"digest": pa.binary()})),
}
COLUMNS = ["meta", "items", "by_name"]


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    with run_lake(tmp_path_factory.mktemp("store"), tmp_path_factory.mktemp("warehouse")) as lake:
        yield lake


def create_nested_rows(first_id, fields):
    struct = pa.struct({name: field_type for name, (_, field_type) in fields.items()})
    value = {name: value for name, (value, _) in fields.items()}
    arrays = [
        pa.array([value, None, {}, value], struct),
        pa.array([[value, None, value], None, [], [{}, value]], pa.list_(struct)),
        pa.array([{"x": value, "y": None}, None, {}, {"z": value}], pa.map_(pa.string(), struct)),
    ]
    rows = create_rows(range(first_id, first_id + 4))
    for name, array in zip(COLUMNS, arrays, strict=True):
        rows = rows.append_column(name, array)
    return rows


def assert_equal_columns(table, expected, **options):
    actual = table.get(expected["id"].to_pylist(), columns=COLUMNS, **options)
    assert actual.select(COLUMNS).to_pylist() == expected.select(COLUMNS).to_pylist()


def test_delta_files_get_the_fields_that_a_later_commit_adds(lake):
    table, directory = lake.create_table("delta"), lake.warehouse / "delta"
    for first_id, fields in [(0, OLD_FIELDS), (4, OLD_FIELDS | ADDED_FIELDS)]:
        rows = create_nested_rows(first_id, fields)
        write_deltalake(directory, rows, mode="append", schema_mode="merge")
        result = table.sync(delta=directory)
        assert (result.added_file_count, result.removed_file_count) == (1, 0)
        assert table.sync(delta=directory).snapshot == result.snapshot
        assert_equal_columns(table, read_delta(directory)[1])


def test_delta_file_may_spell_a_field_in_another_case(lake):
    table, directory = lake.create_table("case"), lake.warehouse / "case"
    write_deltalake(directory, create_rows([1], meta=lambda _: {"Width": 3}))
    [path] = directory.glob("_delta_log/*.json")
    path.write_text(path.read_text().replace("Width", "width"))
    table.sync(delta=directory)
    assert table.get([1], columns=["meta"])["meta"].to_pylist() == [{"width": 3}]


def test_iceberg_files_get_the_fields_of_the_synced_schema(lake, tmp_path):
    table = lake.create_table("iceberg")
    old_rows, new_rows = (
        create_nested_rows(0, OLD_FIELDS),
        create_nested_rows(4, OLD_FIELDS | ADDED_FIELDS),
    )
    with open_catalog(tmp_path, lake.warehouse.as_uri()) as catalog:
        source = catalog.create_table("media.nested", old_rows.schema)

        def drop_first_fields():
            with source.update_schema() as update:
                for parent in ["meta", "items.element", "by_name.value"]:
                    update.delete_column(f"{parent}.tags")

        versions = []
        for change_source in [
            lambda: source.append(old_rows),
            lambda: source.update_schema().union_by_name(new_rows.schema).commit(),
            lambda: source.append(new_rows),
            drop_first_fields,
        ]:
            change_source()
            result = table.sync(iceberg=source)
            assert result.removed_file_count == 0
            assert table.sync(iceberg=source).snapshot == result.snapshot
            versions.append((result.snapshot, source.scan().to_arrow()))
    for snapshot, expected in versions:
        assert_equal_columns(table, expected, snapshot=snapshot)


@pytest.mark.parametrize("is_nested", [False, True])
def test_promoted_iceberg_float_keeps_its_value(lake, tmp_path, is_nested):
    name, value = f"promoted{int(is_nested)}", {"f": 0.1} if is_nested else 0.1
    types = [pa.struct({"f": it}) if is_nested else it for it in [pa.float32(), pa.float64()]]
    old_rows, new_rows = (
        create_rows([index]).append_column("score", pa.array([value], value_type))
        for index, value_type in enumerate(types)
    )
    table = lake.create_table(name)
    with open_catalog(tmp_path, lake.warehouse.as_uri()) as catalog:
        source = catalog.create_table(f"media.{name}", old_rows.schema)
        source.append(old_rows)
        with source.update_schema() as update:
            update.union_by_name(new_rows.schema)
        source.append(new_rows)
        table.sync(iceberg=source)
        expected = source.scan().to_arrow().sort_by("id")["score"].to_pylist()
    assert table.get([0, 1], columns=["score"])["score"].to_pylist() == expected
