"""Attributes, filters and lookups. DuckDB defines what a filter means."""

import datetime
import json
import random
import shutil
import subprocess
from decimal import Decimal
from pathlib import Path
from urllib.request import Request, urlopen

import duckdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, run_node

import vlake

ROW_COUNT = 600
STRINGS = ["", "a", "A", "a b", "ab", "o'neil", "z", "é", "日本"]
START = datetime.datetime(2020, 2, 28)
TIMES = [START + datetime.timedelta(hours=hours) for hours in [-1e6, 0, 1e-6, 12, 24, 48, 6e7]]
FLOATS = [-np.inf, -2.5, -0.0, 0.0, 0.1, 1.0, 2.0, 16777216.0, np.inf, np.nan]
DOMAINS = {
    "count": (pa.int32(), [-(2**31), -3, 0, 1, 2, 7, 2**31 - 1]),
    "hash": (pa.uint64(), [0, 2, 2**53 + 1, 2**63, 2**64 - 1]),
    "ratio": (pa.float32(), FLOATS),
    "score": (pa.float64(), FLOATS),
    "is_public": (pa.bool_(), [False, True]),
    "tenant": (pa.string(), STRINGS),
    "the title": (pa.large_string(), STRINGS),
    "day": (pa.date32(), [time.date() for time in TIMES]),
    "created": (pa.timestamp("us"), TIMES),
    "updated": (pa.timestamp("ms", "Asia/Tokyo"), [time.replace(microsecond=0) for time in TIMES]),
    "tags": (
        pa.list_(pa.string()),
        [[], [None], ["a"], ["z", None, "a"], ["o'neil", ""], ["a", "a"]],
    ),
    "sizes": (pa.list_(pa.int32()), [[], [None], [0], [7, None, -3], [1, 1, 2**24]]),
}
NUMBERS = [str(it) for it in [-(2**31), -3, -2.5, -0.0, 0, 0.1, 1, 1.0, 1.5, 7, 2**24, 2**53 + 1]]
QUOTED_STRINGS = ["'" + text.replace("'", "''") + "'" for text in [*STRINGS, "aa", "zz"]]
INSTANTS = [f"TIMESTAMP '{time}'" for time in TIMES] + [f"DATE '{time.date()}'" for time in TIMES]
LOCAL_TIMES = ["'2020-02-29T00:00:00+02:00'", "'2020-02-28 23:00:00-05:00'", "'2020-02-28 12:00'"]
CLOSE_NUMBERS = [str(sign * (2**60 + it)) for sign in (-1, 1) for it in (0, 1)]
CLOSE_NUMBERS += ["0.1", "0.100000000000000001", "-0.0", "0"]
# Operands that can be compared with each other: columns, and literals.
OPERAND_GROUPS = [
    (["id", "count", "hash"], [*NUMBERS, "18446744073709551615", "1e2"]),
    (["count", "score"], [*NUMBERS, "1e-1"]),
    (["ratio"], NUMBERS),
    (["is_public"], ["TRUE", "FALSE"]),
    (["tenant", '"the title"', "TENANT"], QUOTED_STRINGS),
    (["day", "created", "updated"], [*INSTANTS, "TIMESTAMPTZ '2020-02-28 21:00:00+09:00'"]),
    (["day", "created"], ["'2020-02-28'", "'2020-02-29'"]),
    (["day"], [*LOCAL_TIMES, *(f"CAST({text} AS DATE)" for text in LOCAL_TIMES)]),
    (["day", "created"], ["'2020-02-28 12:00:00'", "DATE '2020-02-29'", "TIMESTAMP '2020-03-01'"]),
]


def generate_rows(rng):
    columns = {
        "id": list(range(ROW_COUNT)),
        "vector": [[rng.random(), 1] for _ in range(ROW_COUNT)],
    }
    for name, (data_type, values) in DOMAINS.items():
        columns[name] = pa.array(rng.choices([*values, None], k=ROW_COUNT), data_type)
    return pa.table(columns)


def generate_function(rng):
    """Return a condition with `LIKE` or a function."""
    column, literals = rng.choice(
        [("tags", QUOTED_STRINGS), ("sizes", ["-3", "0", "1", "7", "1.5"])]
    )
    elements = ", ".join(rng.choices([*literals, "NULL"], k=rng.randint(0, 3)))
    pattern = "".join(
        rng.choices(["%", "%", "_", "a", "A", "b", "É", "本", "!%"], k=rng.randint(0, 4))
    )
    like = rng.choice(["LIKE", "NOT LIKE", "ILIKE"])
    length = f"len({rng.choice([column, 'tenant'])})"
    return rng.choice(
        [
            f"array_has_{rng.choice(['any', 'all'])}({column}, [{elements}])",
            f"array_contains({column}, {rng.choice(literals)})",
            f"tenant {like} '{pattern}'" + rng.choice(["", " ESCAPE '!'"]),
            f"{length} {rng.choice(['=', '<', '>='])} {rng.choice(['0', '1', '1.5', '3'])}",
            rng.choice([f"{length} IN (0, 2)", f"{length} BETWEEN 1 AND 2", f"2 < {length}"]),
        ]
    )


def generate_filter(rng, depth):
    negation = rng.choice(["", "NOT "])
    if depth > 0 and rng.random() < 0.7:
        operands = [generate_filter(rng, depth - 1) for _ in range(rng.randint(2, 3))]
        text = operands[0] + "".join(rng.choice([" AND ", " OR "]) + it for it in operands[1:])
        return f"{negation}({text})"
    if rng.random() < 0.25:
        return negation + generate_function(rng)
    columns, literals = rng.choice(OPERAND_GROUPS)
    column = rng.choice(columns)
    values = [rng.choice(literals) if rng.random() < 0.95 else "NULL" for _ in range(30)]
    operator = rng.choice(["=", "!=", "<>", "<", "<=", ">", ">="])
    # DuckDB gives a list one type, and so rounds its integers if it also has a float.
    same_type = [value for value in values if "e" not in value.split("'")[0]] or ["NULL"]
    return rng.choice(
        [
            f"{negation}{column} {operator} {values[0]}",
            f"{values[0]} {operator} {column}",
            f"{column} {operator} {rng.choice(columns)}",
            f"{column} {negation}IN ({', '.join(same_type[: rng.choice([1, 3, 30])])})",
            f"{column} {negation}BETWEEN {same_type[0]} AND {same_type[-1]}",
            f"{rng.choice([column, 'tags'])} IS {negation}NULL",
            f"{negation}array_contains(tags, {rng.choice(QUOTED_STRINGS)})",
            f"{rng.choice(CLOSE_NUMBERS)} {operator} {rng.choice(CLOSE_NUMBERS)} AND id > 150",
            rng.choice([f"{negation}is_public", f"is_public IS {negation}FALSE"]),
        ]
    )


def test_filter_selects_the_rows_that_duckdb_selects(create_table):
    rng = random.Random(20)
    rows = generate_rows(rng)
    table = create_table(2, metric="l2", attributes=list(DOMAINS))
    # The first file lacks two of the attributes.
    parts = [rows[:50].drop_columns(["tags", "count"]), rows[50:400], rows[400:]]
    for part in parts:
        table.append(part)
    table.delete(range(0, ROW_COUNT, 11))
    uncovered_snapshot = table.get_status().snapshot
    table.wait_until_indexed(timeout=120)
    database = duckdb.connect()
    database.sql("set TimeZone = 'UTC'")
    database.register("source", pa.concat_tables(parts, promote_options="default"))
    # Filters that are pushed into an Arrow scan would be evaluated by Arrow.
    database.sql("create table rows as from source where id % 11 != 0")

    selective_count = 0
    for index in range(2000):
        text = generate_filter(rng, depth=index % 3)
        expected = {row[0] for row in database.sql(f"select id from rows where {text}").fetchall()}
        options = [{}, {"exact": True}, {"snapshot": uncovered_snapshot}][index // 3 % 3]
        actual = table.search([0.5, 1], k=1000, filter=text, **options)["id"].to_pylist()
        assert (len(actual), set(actual)) == (len(expected), expected), f"{text} {options}"
        selective_count += 0 < len(expected) < 500
    assert selective_count > 1333


def test_tokens_match_in_any_case_and_order_and_json_lists_hold_integers(create_table):
    table = create_table(
        1, attributes=["title", "sizes"], attribute_types={"sizes": "integer_list"}
    )
    titles = ["Red fox", "a FOX, red-eyed", "redfox", "Ein roter Fuchs: ÜBER 100%", None]
    table.append(
        [{"id": id, "vector": [1], "title": it, "sizes": []} for id, it in enumerate(titles)]
    )
    table.update([{"id": 1, "sizes": [2**63 - 1, None]}])
    cases = {
        "contains_tokens(title, 'fox RED')": [0, 1],
        "NOT contains_tokens(title, 'fox')": [2, 3],
        "contains_tokens(title, '100 über!')": [3],
        "title LIKE '%100!%' ESCAPE '!'": [3],
        "array_contains(sizes, 9223372036854775807)": [1],
    }
    for _ in range(2):
        for text, expected in cases.items():
            assert sorted(table.search([1], filter=text)["id"].to_pylist()) == expected, text
            assert table.count_rows(text) == len(expected)
        table.wait_until_indexed(timeout=120)
    assert table.search([1], filter="id = 1", columns=["sizes"])["sizes"].to_pylist() == [
        [2**63 - 1, None]
    ]
    errors = {
        "title <= current_date": "current_date is not supported",
        "array_has_any(sizes, ['1'])": "holds integers",
        "len(id) = 1": "takes a list or a string",
        "len(title) = len(sizes)": "compared with a number",
        "sizes LIKE 'a'": "type mismatch",
        "title LIKE 'a!' ESCAPE '!'": "ends with its escape",
    }
    for text, message in errors.items():
        with pytest.raises(vlake.InvalidArgumentError, match=message):
            table.count_rows(text)


def assert_equal_rows(actual, expected, names):
    actual = actual.sort_by("id")
    for name in names:
        assert actual[name].type == expected[name].type, name
        assert actual[name].to_pylist() == expected[name].to_pylist(), name


def test_columns_keep_their_arrow_types_in_the_index_and_in_files(create_table):
    rows = generate_rows(random.Random(21)).drop_columns(["the title", "ratio", "score"])
    nanoseconds = pa.array([1_600_000_000_123_456_789] * ROW_COUNT, pa.timestamp("ns", "UTC"))
    rows = rows.append_column("seen", nanoseconds)
    rows = rows.append_column("weight", pa.array(np.linspace(0, 1, ROW_COUNT), pa.float32()))
    attributes = rows.column_names[2:]
    others = {
        "price": pa.array([Decimal("-1.50"), None], pa.decimal128(9, 2)),
        "blob": pa.array([b"\x00\xff", None]),
        "clock": pa.array([datetime.time(1, 2, 3, 4), None]),
        "wait": pa.array([datetime.timedelta(seconds=-1.5), datetime.timedelta()]),
        "small": pa.array([-128, None], pa.int8()),
        "event": pa.array([{"at": START, "days": [START.date(), None]}, None]),
        "prices": pa.array([[(1, 0.5)], None], pa.map_(pa.int16(), pa.float32())),
    }
    for name, values in others.items():
        rows = rows.append_column(name, pa.concat_arrays([values] * (ROW_COUNT // 2)))
    table = create_table(2, attributes=attributes)
    table.append(rows)
    for _ in range(2):
        for names in [attributes, attributes + list(others)]:
            assert_equal_rows(table.search([1, 1], k=1000, columns=names), rows, names)
            assert_equal_rows(table.get(rows["id"], columns=names), rows, names)
        table.wait_until_indexed(timeout=120)
    empty = table.search([1, 1], filter="id < 0", columns=["created"])
    assert (empty.num_rows, empty["created"].type) == (0, pa.timestamp("us"))


@pytest.mark.parametrize("is_registered", [True, False])
def test_hive_partitions_and_convertible_columns_are_attributes(
    store: Path, url: str, create_table, is_registered
):
    table = create_table(2, attributes=["tenant", "day", "year"])
    rows = {"id": [0, 1], "vector": [[1, 0], [0, 1]], "year": [2020, 2021]}
    partitions = {"tenant": ["7", "a/b"], "day": [datetime.date(2020, 1, 2), None]}
    directory = store / f"{table.name}-export"
    pq.write_to_dataset(pa.table(rows | partitions), directory, partition_cols=list(partitions))
    # The second load has only digits for the tenant.
    for part in ["tenant=a%2Fb", "tenant=7"]:
        if is_registered:
            table.add_files(f"{directory.name}/{part}")
        else:
            command = [BINARY, "ingest", table.name, directory / part, "--url", url]
            subprocess.run(command, check=True)
    # pandas makes floats of integers with a missing value.
    frame = {"id": [2, 3], "vector": [[1, 1]] * 2, "year": [2022, None], "day": "2020-01-03"}
    table.append(pd.DataFrame(frame))
    types = {"tenant": "string", "day": "date", "year": "integer"}
    assert table.get_status().attribute_types == types
    text = "tenant = '7' OR (day > DATE '2020-01-02' AND year = 2022)"
    result = table.search([1, 0], filter=text, columns=list(types)).select(list(types))
    assert result.to_pylist() == [
        {"tenant": "7", "day": datetime.date(2020, 1, 2), "year": 2020},
        {"tenant": None, "day": datetime.date(2020, 1, 3), "year": 2022},
    ]
    for name, value in [("year", 1.5), ("day", "soon"), ("tenant", "x" * 70_000)]:
        with pytest.raises(vlake.InvalidArgumentError, match=f'attribute "{name}" has type'):
            table.append([{"id": 4, "vector": [1, 1], name: value}])
    assert table.get_status().row_count == 4


@pytest.mark.parametrize("command", ["add-files", "ingest"])
def test_partition_loses_leading_zeros_only_in_a_declared_integer(
    store: Path, url: str, create_table, command
):
    def load_partitions(table, tenants):
        directory = store / f"{table.name}-{tenants[0]}"
        rows = {"id": [int(f"1{it}") for it in tenants], "vector": [[1]] * len(tenants)}
        pq.write_to_dataset(pa.table(rows | {"tenant": tenants}), directory, ["tenant"])
        path = directory if command == "ingest" else directory.name
        arguments = [BINARY, command, table.name, path, "--url", url]
        return subprocess.run(arguments, capture_output=True, text=True).stderr

    def list_tenants(table):
        return table.search([1], columns=["tenant"]).sort_by("id")["tenant"].to_pylist()

    table = create_table(1, attributes=["tenant"])
    load_partitions(table, ["12", "012", "99"])
    assert list_tenants(table) == ["12", "99", "012"]

    table = create_table(1, attributes=["tenant"])
    load_partitions(table, ["12"])
    assert 'attribute "tenant" has type integer' in load_partitions(table, ["012"])
    assert list_tenants(table) == [12]
    table.set_attributes(["tenant"], {"tenant": "integer"})
    load_partitions(table, ["07"])
    assert list_tenants(table) == [7, 12]


def test_float32_attribute_returns_wider_values_as_they_were_written(create_table):
    table = create_table(1, attributes=["views"])
    table.append({"id": [0], "vector": [[1]], "views": pa.array([0.1], pa.float32())})
    table.append({"id": [1, 2], "vector": [[1]] * 2, "views": [1_700_000_010, 1_700_000_128]})
    views = table.get([0, 1, 2], columns=["views"])["views"].to_pylist()
    assert views == [float(np.float32(0.1)), 1_700_000_010, 1_700_000_128]
    assert table.search([1], filter="views IN (0.1, 1700000050)")["id"].to_pylist() == [0]


def test_attribute_is_added_to_an_indexed_table(create_table):
    table = create_table(2, id_type="string", id_column="key")
    table.append({"key": ["a", "b"], "vector": [[1, 0], [1, 1]], "year": [2019, 2020]})
    table.wait_until_indexed(timeout=120)
    with pytest.raises(vlake.InvalidArgumentError, match='position 1: column "year" is not an'):
        table.search([1, 0], filter="year >= 2020")
    assert table.set_attributes(["year"]).pending_attributes == ["year"]
    assert table.wait_until_indexed(timeout=120).pending_attributes == []
    assert table.search([1, 0], filter="year >= 2020 AND key > 'a'")["id"].to_pylist() == ["b"]
    assert table.set_attributes([]).attributes == []


def test_rows_are_found_and_searched_by_id(url: str, create_table):
    table = create_table(2, metric="l2", id_type="string", attributes=["year"])
    ids = [f"row {index}" for index in range(2500)]
    vectors = np.stack([np.arange(2500), np.zeros(2500)], axis=1)
    first = table.append({"id": ids, "vector": vectors, "year": np.arange(2500)})
    table.upsert([{"id": "row 1", "vector": [9.25, 0]}])
    table.delete(["row 2"])
    rows = table.get(["row 3", "row 2", "none", "row 1", "row 3"], columns=["year"])
    expected = {"id": ["row 3", "row 1"], "vector": [[3, 0], [9.25, 0]], "year": [3, None]}
    assert rows.select(list(expected)).to_pydict() == expected
    assert table.get(ids, snapshot=first.snapshot, include_vectors=False)["id"].to_pylist() == ids
    assert table.search(id="row 1", k=2)["id"].to_pylist() == ["row 9", "row 10"]
    with pytest.raises(vlake.RowNotFoundError, match="row 2"):
        table.search(id="row 2")
    with pytest.raises(vlake.InvalidArgumentError, match="id_type is string"):
        table.get([1])

    def run_command(*arguments):
        command = [BINARY, arguments[0], table.name, *arguments[1:], "--url", url]
        lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        return [(line[:6].strip(), line.split()[-1]) for line in lines.splitlines()[1:]]

    assert run_command("get", "row 2", "row 5", "--columns", "year") == [("row 5", "5")]
    options = ["--id", "row 1", "--filter", "year > 20", "-k", "1", "--columns", "year"]
    assert run_command("search", *options) == [("row 21", "21")]


def test_json_rows_give_lists_mixed_numbers_and_declared_times(url: str, create_table):
    types = {"created": "timestamp", "weight": "float64"}
    table = create_table(1, attributes=["tags", "price", *types], attribute_types=types)
    rows = [
        {"id": 0, "tags": ["a", "b"], "price": 1, "created": "2020-01-02T03:00:00Z", "weight": 1},
        {"id": 1, "tags": [], "price": 1.5, "created": "2020-01-02"},
        {"id": 2, "tags": None},
    ]
    body = json.dumps({"rows": [row | {"vector": [1]} for row in rows]}).encode()
    headers = {"Content-Type": "application/json"}
    urlopen(Request(f"{url}/v1/tables/{table.name}/append", body, headers)).close()
    assert table.get_status().attribute_types == types | {"tags": "string_list", "price": "float64"}
    for text, expected in [
        ("array_contains(tags, 'b') AND weight = 1.0", [0]),
        ("NOT array_contains(tags, 'b')", [1]),
        ("price > 1 AND created < TIMESTAMP '2020-01-02 03:00:00'", [1]),
    ]:
        assert table.search([1], filter=text)["id"].to_pylist() == expected
    assert table.get([0, 1, 2], columns=["tags"])["tags"].to_pylist() == [["a", "b"], [], None]


def test_removed_file_does_not_block_an_attribute(create_table):
    table = create_table(1)
    table.append([{"id": 1, "vector": [1], "year": "2020"}])
    table.add_files(remove=table.get([1])["file"].to_pylist())
    table.append([{"id": 1, "vector": [1], "year": 2020}])
    assert table.set_attributes(["year"]).attribute_types == {"year": "integer"}


@pytest.mark.parametrize("types", [None, {"year": "integer"}])
def test_only_the_remaining_files_of_an_indexed_table_decide_on_an_attribute(create_table, types):
    table = create_table(1, metric="l2")
    for row_id, year in enumerate([2020, "2021", 2022, "2023"]):
        table.append([{"id": row_id, "vector": [row_id], "year": year}])
    table.request_rebuild(wait=True)
    table.add_files(remove=table.get([1])["file"].to_pylist())
    with pytest.raises(vlake.InvalidArgumentError, match="string"):
        table.set_attributes(["year"], types)
    table.add_files(remove=table.get([3])["file"].to_pylist())
    assert table.set_attributes(["year"], types).attribute_types == {"year": "integer"}
    table.request_rebuild(wait=True)
    assert table.search([0], filter="year > 2020")["id"].to_pylist() == [2]
    with pytest.raises(vlake.InvalidArgumentError, match="string"):
        table.append([{"id": 4, "vector": [4], "year": "2024"}])


def test_filter_on_a_new_attribute_works_before_the_rebuild(tmp_path: Path):
    with run_node(tmp_path) as (_, url):
        table = vlake.connect(url).create_table("media", 1)
        table.append([{"id": 1, "vector": [1], "year": 2020}])
        table.wait_until_indexed(timeout=120)
    with run_node(tmp_path, "--roles", "query,ingest") as (_, url):
        table = vlake.connect(url, retry_timeout=1).open_table("media")
        table.set_attributes(["year"])
        assert table.search([1], filter="year = 2020").num_rows == 1


@pytest.mark.parametrize("attribute", ["blocked_region", "rights.blocked_regions"])
def test_filter_on_an_attribute_that_no_file_has_is_refused(create_table, attribute):
    table = create_table(2, attributes=[attribute, "year"])
    name = f'"{attribute}"'
    condition = f"{name} IS NULL OR NOT array_contains({name}, 'US')"
    assert len(table.search([1, 0], filter=condition)) == 0
    regions = {"blocked_regions": ["US"]}
    table.append([{"id": 1, "vector": [1, 0], "year": 2020, "rights": regions, **regions}])
    for text in [condition, f"NOT (year = 1 AND {name} IN ('a', 'b'))", f"year < {name}"]:
        for is_exact in [False, True]:
            with pytest.raises(vlake.InvalidArgumentError, match="no file of the table has"):
                table.search([1, 0], filter=text, exact=is_exact)
    assert len(table.search([1, 0], filter="year = 2020")) == 1


def test_attribute_with_a_declared_type_or_only_nulls_is_null(create_table):
    table = create_table(
        2, attributes=["expires", "deleted_at"], attribute_types={"expires": "date"}
    )
    deleted_at = pa.array([None], pa.timestamp("us"))
    table.append(pa.table({"id": [1], "vector": [[1.0, 0.0]], "deleted_at": deleted_at}))
    assert len(table.search([1, 0], filter="expires IS NULL AND deleted_at IS NULL")) == 1


@pytest.mark.parametrize("is_upgrade_delayed", [False, True])
def test_upgrade_tells_an_absent_attribute_from_one_with_only_nulls(tmp_path, is_upgrade_delayed):
    store = shutil.copytree(Path(__file__).parent / "fixtures/absent-attribute", tmp_path / "store")
    if is_upgrade_delayed:
        (store / "_cluster/standalone").mkdir(parents=True, exist_ok=True)
        (store / "_cluster/standalone/1").touch()
    # Without an index node, the catalog never learns which columns the files have.
    with run_node(store, "--roles", "query,ingest") as (_, url):
        table = vlake.connect(url).open_table("media")
        if not is_upgrade_delayed:
            table.activate()
        assert len(table.search([1, 0], filter="deleted_at IS NULL")) == 1
        with pytest.raises(vlake.InvalidArgumentError, match="no file of the table has"):
            table.search([1, 0], filter="region IS NULL")
