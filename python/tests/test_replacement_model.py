"""Random sequences of writes and replacements, compared with a reference model.

In the model, a delete or an upsert marks each earlier row with its id, with or without a vector,
and a replacement keeps the marks. The table has the unmarked rows that have a vector.
"""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from conftest import CreateTable

import vlake

SCHEMA = pa.schema({"id": pa.int64(), "vector": pa.list_(pa.float32())})
SEED_COUNT = 8
STEP_COUNT = 40
STEP_WEIGHTS = {"register": 4, "delete": 3, "upsert": 2, "fold": 1, "replace": 10}


@dataclass(frozen=True)
class Row:
    id: int
    value: int | None
    is_deleted: bool = False


def encode_rows(rows: list[Row]) -> pa.Table:
    vectors = [row.value and [row.value, 1] for row in rows]
    return pa.table({"id": [row.id for row in rows], "vector": vectors}, SCHEMA)


class Model:
    def __init__(self, table: vlake.Table, store: Path, seed: int) -> None:
        self.table, self.store, self.random = table, store, random.Random(seed)
        self.files: dict[str, list[Row]] = {}
        self.deleted_ids: set[int] = set()
        self.numbers = itertools.count(1)
        self.steps: list[object] = [f"seed {seed}"]

    def write_file(self, rows: list[Row], path: str | None = None) -> str:
        path = path or f"{self.table.name}-{next(self.numbers)}.parquet"
        pq.write_table(encode_rows(rows), self.store / path)
        return path

    def register_file(self) -> None:
        ids = [next(self.numbers) for _ in range(3)]
        if self.deleted_ids and self.random.random() < 0.3:
            ids.append(self.random.choice(sorted(self.deleted_ids)))
        rows = [Row(id, self.random.choice([None, next(self.numbers)])) for id in ids]
        path = self.write_file(rows)
        self.steps.append((path, rows))
        self.table.add_files(path, skip_null_vectors=True)
        self.files[path] = rows

    def delete_id(self, is_upsert: bool) -> None:
        id = self.random.choice([row.id for rows in self.files.values() for row in rows])
        self.steps.append(id)
        self.deleted_ids.add(id)
        for path, rows in self.files.items():
            self.files[path] = [replace(it, is_deleted=it.is_deleted or it.id == id) for it in rows]
        if is_upsert:
            rows = [Row(id, next(self.numbers))]
            self.table.upsert(encode_rows(rows))
            self.files[self.table.get([id])["file"][0].as_py()] = rows
        else:
            self.table.delete([id])

    def change_row(self, row: Row, change: str) -> Row:
        if change == "fill" and row.value is None and self.random.random() < 0.7:
            return replace(row, value=next(self.numbers))
        return replace(row, value=None) if change == "clear" and self.random.random() < 0.3 else row

    def replace_files(self) -> None:
        paths = self.random.sample(
            list(self.files), min(len(self.files), self.random.randint(1, 2))
        )
        is_in_place = "/" not in paths[0] and self.random.random() < 0.4
        change = self.random.choice(["none", "fill", "fill", "clear", "drop_deleted"])
        old_rows = [row for path in paths for row in self.files[path]]
        rows = [self.change_row(row, change) for row in old_rows]
        rows = [row for row in rows if not row.is_deleted or change != "drop_deleted"]
        rows.append(Row(next(self.numbers), next(self.numbers)))
        self.random.shuffle(rows)
        # A refusal needs a deleted id, in a row that is filled or has no readable original.
        may_be_refused = any(
            row.value and row.id in self.deleted_ids and (is_in_place or row not in old_rows)
            for row in rows + self.files[paths[0]]
        )
        old_content = (self.store / paths[0]).read_bytes()
        new_path = self.write_file(rows, paths[0] if is_in_place else None)
        self.steps.append((paths, new_path, rows))
        try:
            self.table.add_files(new_path, remove=paths, skip_null_vectors=True)
        except vlake.InvalidArgumentError:
            assert may_be_refused, self.steps
            self.steps.append("refused")
            if is_in_place:
                (self.store / new_path).write_bytes(old_content)
            return
        self.files = {path: it for path, it in self.files.items() if path not in paths}
        self.files[new_path] = rows

    def assert_rows(self) -> None:
        rows = [row for rows in self.files.values() for row in rows]
        expected = sorted((row.id, row.value) for row in rows if row.value and not row.is_deleted)
        found = self.table.get(range(1, next(self.numbers)), columns=["vector"]).to_pylist()
        assert sorted((row["id"], row["vector"][0]) for row in found) == expected, self.steps

    def run_steps(self) -> None:
        # A rebuild needs rows to train on.
        self.table.append(encode_rows([Row(-number, number) for number in range(1, 301)]))
        steps = self.random.choices(list(STEP_WEIGHTS), list(STEP_WEIGHTS.values()), k=STEP_COUNT)
        for step in ["register", *steps]:
            self.steps.append(step)
            if step == "register":
                self.register_file()
            elif step == "fold":
                self.table.request_rebuild(wait=True, timeout=120)
            elif step == "replace":
                self.replace_files()
            else:
                self.delete_id(is_upsert=step == "upsert")
            self.assert_rows()


def test_replacements_agree_with_the_model(create_table: CreateTable, store: Path) -> None:
    models = [Model(create_table(2, metric="l2"), store, seed) for seed in range(SEED_COUNT)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(Model.run_steps, models))
