"""The records that calls return."""

from collections.abc import Sequence
from dataclasses import dataclass, field, fields
from typing import Any, TypeVar

from vlake._sync import SourceStatus, SyncResult


@dataclass(frozen=True)
class WriteResult:
    """A write is visible in `snapshot` and in every later one.

    `row_count` rows were added, updated or deleted. It is None after `flush` and a delete by id,
    which count no rows. A filter was evaluated on `filter_snapshot`.
    """

    snapshot: int
    row_count: int | None = None
    filter_snapshot: int | None = None


@dataclass(frozen=True)
class LoadStatus:
    """A write in parts that has committed `next_row` of its `row_count` rows.

    `state` is "open", "aborted", or "expired" if the load has been idle for 24 hours.
    """

    key: str
    state: str
    upsert: bool
    next_row: int
    row_count: int


@dataclass(frozen=True)
class PurgeResult:
    """`registered_files` maps each file that its owner must rewrite to its deleted row count."""

    snapshot: int
    rewritten_file_count: int
    erased_row_count: int
    registered_files: dict[str, int]


@dataclass(frozen=True)
class PurgeStatus:
    """The progress of the latest purge. `waiting_nodes` are those whose caches delay a purge."""

    snapshot: int | None
    phase: str
    waiting_nodes: list[str]
    completed_snapshot: int | None


@dataclass(frozen=True)
class BackupResult:
    """The copy has `oldest_snapshot` to `snapshot`. The counts are of what it lacked before.

    The table has lost the objects at `damaged_paths`, which those snapshots do not need.
    """

    snapshot: int
    copied_object_count: int
    copied_size_bytes: int
    oldest_snapshot: int = 0
    damaged_paths: Sequence[str] = ()


@dataclass(frozen=True)
class RebuildProgress:
    """A requested or running rebuild. `progress` goes from 0 to 1."""

    phase: str
    progress: float
    remaining_seconds: float | None


@dataclass(frozen=True)
class RebuildFailure:
    """Why a rebuild failed, and the snapshot that recorded it. The index nodes keep trying."""

    snapshot: int
    message: str


@dataclass(frozen=True)
class ClassAudit:
    """The mean recall of a class's recent live searches, estimated from `search_count` of them."""

    recall: float
    search_count: int
    age_seconds: float


@dataclass(frozen=True)
class ClassRecall:
    """The mean recall of one class of queries.

    A class on the calibrated path has `search_share`, its share of the node's recent searches,
    and `audit` once one of them is audited.
    """

    name: str
    query_count: int
    recall: float
    search_effort: float = 0.0
    search_share: float | None = None
    audit: ClassAudit | None = None


@dataclass(frozen=True)
class CalibrationResult:
    """The classes on the calibrated path, and the number of queries that none admits yet."""

    snapshot: int
    classes: list[ClassRecall]
    pending_query_count: int


@dataclass(frozen=True)
class RecallStatus:
    """The recall of a generation against brute force, as measured on `snapshot`."""

    snapshot: int
    meets_target: bool
    search_effort: float
    precision: int
    classes: list[ClassRecall]


@dataclass(frozen=True)
class TableStatus:
    """A table's settings and its newest snapshot. `row_count` includes deleted rows."""

    name: str
    dimension: int
    metric: str
    id_type: str
    id_column: str
    vector_column: str
    retention_seconds: int
    snapshot: int
    oldest_snapshot: int
    file_count: int
    row_count: int
    uncovered_file_count: int
    uncovered_row_count: int
    tombstone_count: int
    generation: int | None
    index_size_bytes: int
    rebuild: RebuildProgress | None
    rebuild_error: RebuildFailure | None = None
    pending_row_count: int = 0
    recall: RecallStatus | None = None
    source: SourceStatus | None = None
    attributes: list[str] = field(default_factory=list)
    attribute_types: dict[str, str] = field(default_factory=dict)
    pending_attributes: list[str] = field(default_factory=list)
    attribute_ids: dict[str, int] = field(default_factory=dict)


_Record = TypeVar(
    "_Record",
    LoadStatus,
    WriteResult,
    BackupResult,
    RebuildProgress,
    RebuildFailure,
    ClassAudit,
    ClassRecall,
    RecallStatus,
    SourceStatus,
    SyncResult,
    TableStatus,
)


def parse_record(record_type: type[_Record], response: dict[str, Any]) -> _Record:
    """Ignore the fields that a newer server adds."""
    names = {item.name for item in fields(record_type)}
    return record_type(**{name: value for name, value in response.items() if name in names})


def parse_class_recall(response: dict[str, Any]) -> ClassRecall:
    """Convert one class in the response of the status and calibrate calls."""
    audit = response.get("audit") and parse_record(ClassAudit, response["audit"])
    return parse_record(ClassRecall, response | {"audit": audit})


def parse_status(response: dict[str, Any]) -> TableStatus:
    """Convert the response of the create and status calls."""
    rebuild = response["rebuild"] and parse_record(RebuildProgress, response["rebuild"])
    error = response.get("rebuild_error")
    error = error and parse_record(RebuildFailure, error)
    if recall := response.get("recall"):
        classes = [parse_class_recall(item) for item in recall["classes"]]
        recall = parse_record(RecallStatus, recall | {"classes": classes})
    source = response.get("source") and parse_record(SourceStatus, response["source"])
    records = {"rebuild": rebuild, "rebuild_error": error, "recall": recall, "source": source}
    return parse_record(TableStatus, response | records)
