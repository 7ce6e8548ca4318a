"""Writes that may need several commits: rows above the size of one request, and directories."""

import contextlib
import datetime
import hashlib
import re
import time
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote, unquote, urlencode

import pyarrow as pa
import pyarrow.compute as pc

from vlake._errors import (
    InvalidArgumentError,
    LoadConflictError,
    TooLargeError,
    UnavailableError,
    VlakeError,
)
from vlake._event_loop import run_blocking, sleep
from vlake._ipc import ARROW_STREAM_TYPE, encode_table, inline_values, split_table
from vlake._transport import Transport, encode_json, select_key

_PART_SIZE_BYTES = 16 << 20
# A small node gets parts of `_PART_SIZE_BYTES` divided by the first of these that it takes.
_PART_SIZE_DIVISORS = (1, 2, 4, 8, 16)
_REGISTRATION_SIZE_BYTES = 256 << 20
_REGISTRATION_FILE_COUNT = 1000
# An upsert waits for another load while that commits at least once in this time.
_MAX_PROGRESS_TIMEOUT_SECONDS = 10.0
_POLL_INTERVAL_SECONDS = 0.2
_RESULT_METADATA_KEYS = (b"snapshot", b"searched_snapshot", b"next_cursor")
_KEY_REUSED = "idempotency_key_reused"

Response = dict[str, Any]


class TableWriter:
    """The write calls of the table at the URL path `path`. `flags` are their query parameters."""

    def __init__(self, transport: Transport, path: str, **flags: bool) -> None:
        self._transport = transport
        self._path = path
        self._flags = flags
        # Binds the later commits of a write to the table of its first one.
        self._seen_snapshot: int | None = None

    def write_rows(self, call: str, rows: pa.Table, id_column: str, key: str | None) -> Response:
        """Send `rows` in one commit if the node takes them, and otherwise as a load."""
        key = select_key(key)
        rows = run_blocking(inline_values, rows)
        try:
            with _explain_resumption("stopped without a response", key, UnavailableError):
                return self._send_rows(call, rows, key)
        except VlakeError as error:
            # The key may be that of a load, from an earlier call with these rows.
            if error.code not in (TooLargeError.code, _KEY_REUSED):
                raise
            min_size_bytes = _PART_SIZE_BYTES // _PART_SIZE_DIVISORS[-1]
            if next(split_table(rows, min_size_bytes)).num_rows == rows.num_rows:
                raise
            with _explain_resumption("stopped before the first part", key, UnavailableError):
                parts = self._split_rows(call, rows, id_column)
        return self._load_parts(call, parts, run_blocking(_compute_digest, rows), key)

    def _load_parts(self, call: str, parts: list[pa.Table], digest: str, key: str) -> Response:
        """Commit the rows of `parts` that the load `key` lacks."""
        path, row_count = f"{self._path}/loads/{quote(key, safe='')}", sum(map(len, parts))
        request = {"digest": digest, "row_count": row_count, "upsert": call == "upsert"}
        with _explain_resumption("stopped before the first part", key):
            load = self._open_load(path, key, request)
        self._seen_snapshot, next_row, end_row = load["snapshot"], load["next_row"], 0
        for part in parts:
            end_row += part.num_rows
            if end_row <= next_row:
                continue
            headers = {"Vlake-Load-Epoch": str(load["epoch"]), "Vlake-Load-Offset": str(next_row)}
            # An earlier call may have had smaller parts.
            rows = part.slice(part.num_rows - (end_row - next_row))
            with _explain_resumption(f"stopped after {next_row} of {row_count} rows", key):
                self._send_rows(call, rows, None, headers)
            next_row = end_row
        with _explain_resumption("stopped after the last part", key):
            # An earlier call may have deferred its rows.
            if call == "append" and load["next_row"] > 0 and not self._flags.get("defer"):
                self.flush()
            finish_request = encode_json({"digest": digest})
            response: Response = self._transport.write(f"{path}/finish", finish_request)
        return response

    def _open_load(self, path: str, key: str, request: dict[str, Any]) -> Response:
        """Begin or resume the load at `path`. An upsert waits for the loads that are running."""
        timeout = min(self._transport.retry_timeout, _MAX_PROGRESS_TIMEOUT_SECONDS)
        earlier_progress, check_time = None, 0.0
        while True:
            try:
                load: Response = self._transport.write(path, encode_json(request))
                return load
            except LoadConflictError:
                if not request["upsert"]:
                    raise
                if time.monotonic() >= check_time:
                    progress = {
                        (other["epoch"], other["next_row"])
                        for other in self._transport.read(f"{self._path}/loads")["loads"]
                        if other["state"] == "open"
                        and other["next_row"] < other["row_count"]
                        and other["key"] != key
                    }
                    if progress == earlier_progress or progress & (earlier_progress or set()):
                        raise
                    earlier_progress, check_time = progress, time.monotonic() + timeout
            sleep(_POLL_INTERVAL_SECONDS)

    def add_files(
        self,
        paths: list[str],
        remove: list[str],
        key: str | None,
        *,
        allow_field_ids: bool,
        keep_updated_rows: bool,
    ) -> Response:
        """Register files in one commit or, if `paths` has a directory, the new ones in several.

        With `remove`, there is always one commit, for which the node searches the directories.
        """
        options = {"allow_field_ids": True} if allow_field_ids else {}
        if remove:
            options |= {"keep_updated_rows": True} if keep_updated_rows else {}
            return self._send_json("files", {"paths": paths, "remove": remove, **options}, key)
        try:
            return self._send_json("files", {"paths": paths, **options}, key)
        except InvalidArgumentError as error:
            if "is a directory" not in str(error):
                raise
        # The call returns when the pending files of an interrupted one are visible too.
        responses = [self.flush()]
        self._seen_snapshot = responses[0]["snapshot"]
        sizes = {}
        # The path of the calls may have an alias.
        table = self._transport.read(self._path)["name"]
        for file in (file for path in paths for file in self._list_store(table, path)):
            if file["registration"] == "changed":
                raise InvalidArgumentError(
                    f"file {file['path']!r} has changed since its registration: add it to remove, "
                    "to replace its rows"
                )
            if file["registration"] == "new":
                sizes[file["path"]] = file["size_bytes"]
        # A late request may have committed since. Its pending files count as registered.
        responses.append(self.flush())
        batches = list(_group_files(sizes))
        if len(sizes) > 1 and any("=" in path for path in sizes):
            # The first commit fixes the type of an attribute that has none.
            status = self._transport.read(self._path)
            names = set(status["attributes"]) - set(status["attribute_types"])
            if examples := _select_mixed_partitions(sorted(sizes), names):
                rest = _group_files({path: sizes[path] for path in sizes.keys() - examples})
                batches = [examples + next(rest, [])] if len(batches) == 1 else [examples, *rest]
        # Another job may register one of the files, and replace it, before its batch commits.
        headers = {"Vlake-Listed-Snapshot": str(self._seen_snapshot)}
        for batch in batches:
            responses.append(self._send_json("files", {"paths": batch, **options}, None, headers))
        return _combine_responses(responses)

    def flush(self) -> Response:
        """Wait until all deferred rows are visible."""
        return TableWriter(self._transport, self._path)._send_json("flush", None, None)

    def _split_rows(self, call: str, rows: pa.Table, id_column: str) -> list[pa.Table]:
        """Return the largest parts that the node has validated."""
        for divisor in _PART_SIZE_DIVISORS:
            parts = list(split_table(rows, _PART_SIZE_BYTES // divisor))
            try:
                self._validate_parts(call, parts, id_column)
                break
            except TooLargeError:
                if divisor == _PART_SIZE_DIVISORS[-1]:
                    raise
        return parts

    def _validate_parts(self, call: str, parts: list[pa.Table], id_column: str) -> None:
        first_row = 0
        for part in parts:
            try:
                self._send_rows(call, part, None, None, dry_run=True)
            except (InvalidArgumentError, TooLargeError) as error:
                message = f"nothing was committed; counting from row {first_row}: {error}"
                raise type(error)(message) from error
            first_row += part.num_rows
        if call == "upsert":
            ids = pa.concat_tables(part.select([id_column]) for part in parts)[id_column]
            ids = ids.cast(getattr(ids.type, "storage_type", ids.type))
            if pc.count_distinct(ids).as_py() < len(ids):
                raise InvalidArgumentError("an id occurs twice, and an upsert takes each id once")

    def _send_rows(
        self,
        call: str,
        rows: pa.Table,
        key: str | None,
        headers: dict[str, str] | None = None,
        **flags: bool,
    ) -> Response:
        response: Response = self._transport.write(
            self._format_path(call, **flags),
            run_blocking(encode_table, rows),
            idempotency_key=key,
            content_type=ARROW_STREAM_TYPE,
            headers=headers,
            seen_snapshot=self._seen_snapshot,
        )
        return response

    def _send_json(
        self, call: str, request: object, key: str | None, headers: dict[str, str] | None = None
    ) -> Response:
        """Repeat the call while rows are pending: indexing a bulk load can outlast its timeouts."""
        body = None if request is None else encode_json(request)
        key = select_key(key)
        while True:
            try:
                response: Response = self._transport.write(
                    self._format_path(call),
                    body,
                    idempotency_key=key,
                    headers=headers,
                    seen_snapshot=self._seen_snapshot,
                )
                return response
            except UnavailableError:
                if self._transport.read(self._path)["pending_row_count"] == 0:
                    raise

    def _format_path(self, call: str, **flags: bool) -> str:
        query = urlencode(
            {name: "true" for name, is_set in (self._flags | flags).items() if is_set}
        )
        return f"{self._path}/{call}?{query}".removesuffix("?")

    def _list_store(self, table: str, prefix: str) -> Iterator[Response]:
        query = {"prefix": prefix, "table": table}
        while True:
            page = self._transport.read(f"/v1/store/files?{urlencode(query)}")
            if not page["files"]:
                raise InvalidArgumentError(f"the store has no Parquet file under {prefix!r}")
            yield from page["files"]
            if page["next_after"] is None:
                return
            query["after"] = page["next_after"]


def _compute_digest(rows: pa.Table) -> str:
    """Return a hash of `rows` that does not depend on the size of the parts that a node takes."""
    digest, metadata = hashlib.sha256(), rows.schema.metadata or {}
    if b"snapshot" in metadata:
        # Another read of the same rows has another snapshot.
        kept_items = (it for it in metadata.items() if it[0] not in _RESULT_METADATA_KEYS)
        rows = rows.replace_schema_metadata(dict(kept_items))
    for part in split_table(rows, _PART_SIZE_BYTES):
        digest.update(encode_table(part))
    return digest.hexdigest()


@contextlib.contextmanager
def _explain_resumption(
    progress: str, key: str, error_type: type[VlakeError] = VlakeError
) -> Iterator[None]:
    """Add `key`, which the caller may not know, to an interruption and to an `error_type`."""
    advice = f"{progress}; to resume, repeat the call with idempotency_key={key!r}"
    try:
        yield
    except KeyboardInterrupt as interruption:
        interruption.args = (advice,)
        raise
    except error_type as error:
        is_final = error.code in (_KEY_REUSED, LoadConflictError.code)
        error.args = (f"{progress if is_final else advice}: {error}",)
        raise


def _select_mixed_partitions(paths: list[str], names: set[str]) -> list[str]:
    """Return a path of each type for each partition of `names` whose values have several types."""
    examples: dict[str, dict[str, str]] = {name: {} for name in names}
    for path in paths:
        pairs = (part.split("=", 1) for part in path.split("/")[:-1] if "=" in part)
        for name, value in {unquote(name): unquote(value) for name, value in pairs}.items():
            if name in names and value != "__HIVE_DEFAULT_PARTITION__":
                examples[name].setdefault(_infer_partition_type(value), path)
    mixed_examples = (by_type for by_type in examples.values() if len(by_type) > 1)
    return sorted({path for by_type in mixed_examples for path in by_type.values()})


def _infer_partition_type(value: str) -> str:
    if re.fullmatch("0|-?[1-9][0-9]*", value) and -(2**63) <= int(value) < 2**63:
        return "integer"
    with contextlib.suppress(ValueError):
        # The node has the year 0, which is a leap year too.
        text = re.sub("^0000", "2000", value)
        if datetime.date.fromisoformat(text).isoformat() == text:
            return "date"
    return "string"


def _group_files(sizes: dict[str, int]) -> Iterator[list[str]]:
    batch: list[str] = []
    size_bytes = 0
    for path in sorted(sizes):
        batch.append(path)
        size_bytes += sizes[path]
        if size_bytes >= _REGISTRATION_SIZE_BYTES or len(batch) == _REGISTRATION_FILE_COUNT:
            yield batch
            batch, size_bytes = [], 0
    if batch:
        yield batch


def _combine_responses(responses: list[Response]) -> Response:
    return {
        "snapshot": max(response["snapshot"] for response in responses),
        "row_count": sum(response.get("row_count", 0) for response in responses),
    }
