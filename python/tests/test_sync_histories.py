"""Seeded random histories of a source. After each sync, the table has what its reader returns."""

import itertools
import random

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from deltalake import DeltaTable, write_deltalake
from lake_support import (
    DELETION_VECTORS,
    DIMENSION,
    assert_equal_rows,
    create_tenant_rows,
    open_catalog,
    read_delta,
    run_lake,
    search_rows,
)
from lake_writers import add_iceberg_position_deletes, set_delta_deletion_vectors
from pyiceberg.types import LongType

import vlake

STEP_COUNT = 25
ATTRIBUTE = "extra-0"


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    with run_lake(tmp_path_factory.mktemp("store"), tmp_path_factory.mktemp("warehouse")) as lake:
        yield lake


def has_column(table, rows, name):
    """A search refuses a column that no file has ever had, so the source must have only nulls."""
    try:
        table.search([0] * DIMENSION, columns=[name] if name.startswith("extra") else [])
    except vlake.InvalidArgumentError:
        assert rows[name].null_count == len(rows)
        return False
    return True


class History:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.ids, self.column_numbers = itertools.count(), itertools.count()

    def create_rows(self, names):
        ids = list(itertools.islice(self.ids, self.random.randint(3, 20)))
        extras = {name: lambda id: id % 3 for name in names if name.startswith("extra")}
        return create_tenant_rows(ids, **extras)

    def select_ids(self, rows):
        ids = sorted(rows["id"].to_pylist())
        return self.random.sample(ids, min(len(ids), 4))

    def run_steps(self, lake, name, steps, sync, read_rows):
        """Sync after most steps, and compare all columns and two filters."""
        settings = {"attributes": ["tenant", ATTRIBUTE], "attribute_types": {ATTRIBUTE: "integer"}}
        table = lake.connection.create_table(name, DIMENSION, metric="l2", **settings)
        for step in self.random.choices(steps, k=STEP_COUNT):
            step()
            if self.random.random() < 0.3:
                continue
            sync(table)
            rows = read_rows()
            rows = rows.select(
                [name for name in rows.column_names if has_column(table, rows, name)]
            )
            assert_equal_rows(table, rows)
            for column, value in [("tenant", "07"), (ATTRIBUTE, 1)]:
                if column in rows.column_names:
                    matches = pc.equal(rows[column].cast(pa.scalar(value).type), value)
                    expected = [{"id": id} for id in sorted(rows["id"].filter(matches).to_pylist())]
                    assert search_rows(table, filter=f'"{column}" = {value!r}') == expected
            if self.random.random() < 0.2:
                table.wait_until_indexed()
        assert lake.run_command("verify", name).returncode == 0


@pytest.mark.parametrize("seed", range(4))
def test_table_equals_a_random_delta_history(lake, seed):
    history, directory = History(seed), lake.warehouse / f"delta{seed}"
    options = {"partition_by": ["tenant"], "configuration": DELETION_VECTORS}
    write_deltalake(directory, history.create_rows([]), **options)

    def read_rows():
        return read_delta(directory)[1]

    def write_rows(*new_names, mode="append"):
        rows = history.create_rows([*read_rows().column_names, *new_names])
        write_deltalake(directory, rows, mode=mode, schema_mode="merge")

    def restore():
        source = DeltaTable(directory)
        if source.version() > 0:
            source.restore(history.random.randrange(source.version()))

    steps = [
        write_rows,
        write_rows,
        lambda: write_rows(f"extra-{next(history.column_numbers)}"),
        lambda: write_rows(mode="overwrite"),
        lambda: DeltaTable(directory).delete(f"id % 5 = {history.random.randrange(5)}"),
        lambda: set_delta_deletion_vectors(directory, history.select_ids(read_rows())),
        lambda: DeltaTable(directory).optimize.compact(),
        lambda: DeltaTable(directory).create_checkpoint(),
        restore,
    ]
    history.run_steps(lake, directory.name, steps, lambda it: it.sync(delta=directory), read_rows)


@pytest.mark.parametrize("seed", range(4))
def test_table_equals_a_random_iceberg_history(lake, tmp_path, seed):
    history, name = History(seed), f"iceberg{seed}"
    # The files from before such a change are refused until they are rewritten.
    changed_names = []

    def read_rows():
        return source.scan().to_arrow()

    def append():
        source.append(history.create_rows(source.schema().column_names))

    def add_column():
        source.update_schema().add_column(
            f"extra-{next(history.column_numbers)}", LongType()
        ).commit()
        append()

    def change_column(change):
        names = [name for name in source.schema().column_names if name.startswith("extra")]
        if names:
            change(history.random.choice(names))

    def rename_column(name):
        source.update_schema().rename_column(name, f"extra-{next(history.column_numbers)}").commit()
        changed_names.append(name)

    def add_column_again(name):
        source.update_schema().delete_column(name).commit()
        source.update_schema().add_column(name, LongType()).commit()
        changed_names.append(name)

    def roll_back():
        snapshot_id = history.random.choice(source.snapshots()).snapshot_id
        source.manage_snapshots().set_current_snapshot(snapshot_id).commit()

    def delete_positions():
        if ids := history.select_ids(read_rows()):
            add_iceberg_position_deletes(source, ids)

    def sync(table):
        try:
            return table.sync(iceberg=source)
        except vlake.InvalidArgumentError as error:
            if not (changed_names and "rewrite the table's files" in str(error)):
                raise
        source.overwrite(read_rows())
        return table.sync(iceberg=source)

    steps = [
        append,
        add_column,
        add_column,
        lambda: change_column(lambda name: source.update_schema().delete_column(name).commit()),
        lambda: change_column(rename_column),
        lambda: change_column(add_column_again),
        lambda: source.overwrite(read_rows()),
        delete_positions,
        roll_back,
    ]
    with open_catalog(tmp_path, lake.warehouse.as_uri()) as catalog:
        rows = history.create_rows([])
        source = catalog.create_table(f"media.{name}", rows.schema)
        source.append(rows)
        history.run_steps(lake, name, steps, sync, read_rows)
