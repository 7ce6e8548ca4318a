"""Attributes that are added to a table after it has followed a source."""

from lake_support import create_rows, open_catalog, run_lake, search_rows


def test_escaped_column_becomes_an_attribute_after_its_oversized_value_is_removed(tmp_path_factory):
    store, warehouse, directory = map(tmp_path_factory.mktemp, ["store", "warehouse", "catalog"])
    with run_lake(store, warehouse) as lake, open_catalog(directory, warehouse.as_uri()) as catalog:
        rows = create_rows([1], **{"content-type": lambda _: "x" * 100_000})
        source = catalog.create_table("media.oversized", rows.schema)
        source.append(rows)
        table = lake.create_table("oversized")
        table.sync(iceberg=source)
        source.overwrite(create_rows([2], **{"content-type": lambda _: "text"}))
        table.sync(iceberg=source)
        assert table.set_attributes(["content-type"]).attribute_types == {"content-type": "string"}
        assert search_rows(table, filter=""" "content-type" = 'text' """) == [{"id": 2}]
