"""Writes the row-level deletes that `deltalake` and `pyiceberg` can read but cannot write.

The tests take their expected rows from those libraries, which thereby check these writers.
"""

import json
import struct
import uuid
import zlib
from pathlib import Path
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from pyiceberg import manifest
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestEntry
from pyiceberg.table.snapshots import Operation
from pyiceberg.table.update.snapshot import _FastAppendFiles
from pyroaring import BitMap64

Z85_DIGITS = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"


def encode_z85(content):
    words = struct.iter_unpack(">I", content + bytes(-len(content) % 4))
    return "".join(Z85_DIGITS[word // 85**i % 85] for (word,) in words for i in range(4, -1, -1))


def encode_bitmap(positions):
    return bytes.fromhex("d1d33964") + BitMap64(positions).serialize()


def frame_bitmap(positions):
    """Both formats store a deletion vector between its length and its checksum."""
    bitmap = encode_bitmap(positions)
    return struct.pack(">I", len(bitmap)) + bitmap + struct.pack(">I", zlib.crc32(bitmap))


def find_positions(path, ids):
    return [position for position, id in enumerate(pq.read_table(path)["id"]) if id.as_py() in ids]


def commit_delta_actions(directory, actions):
    version = DeltaTable(directory).version() + 1
    temporary_path = directory / "commit.tmp"
    temporary_path.write_text("\n".join(map(json.dumps, actions)))
    temporary_path.rename(directory / f"_delta_log/{version:020}.json")


def set_delta_deletion_vectors(directory, ids, *, is_inline=False):
    """Make `ids` the deleted rows of the files that have one of them. The log must be complete."""
    adds = {}
    for commit in sorted(directory.glob("_delta_log/*.json")):
        actions = [json.loads(line) for line in commit.read_text().splitlines()]
        for action in actions:
            adds.pop(action.get("remove", {}).get("path"), None)
        adds |= {action["add"]["path"]: action["add"] for action in actions if "add" in action}
    name, content, actions = uuid.uuid4(), b"\x01", []
    for path, add in adds.items():
        if positions := find_positions(directory / unquote(path), ids):
            bitmap = encode_bitmap(positions)
            vector = {"sizeInBytes": len(bitmap), "cardinality": len(positions)}
            if is_inline:
                vector |= {"storageType": "i", "pathOrInlineDv": encode_z85(bitmap)}
            else:
                vector |= {"storageType": "u", "pathOrInlineDv": encode_z85(name.bytes)}
                vector["offset"] = len(content)
                content += frame_bitmap(positions)
            remove = {key: add.get(key) for key in ("path", "deletionVector", "dataChange")}
            actions += [{"remove": remove}, {"add": add | {"deletionVector": vector}}]
    (directory / f"deletion_vector_{name}.bin").write_bytes(content)
    commit_delta_actions(directory, actions)


class DeleteManifestWriter(manifest.ManifestWriterV2):
    """Uses the entries of format version 3, which locate a deletion vector."""

    def content(self):
        return manifest.ManifestContent.DELETES

    @property
    def _meta(self):
        return super()._meta | {"content": "deletes"}

    def new_writer(self):
        schema = self._with_partition(3)
        return AvroOutputFile[ManifestEntry](
            self._output_file, schema, "manifest_entry", schema, self._meta
        )


def commit_iceberg_deletes(table, delete_files):
    class DeleteProducer(_FastAppendFiles):
        def _manifests(self):
            arguments = (table.spec(), table.schema(), self.new_manifest_output())
            with DeleteManifestWriter(*arguments, self.snapshot_id, "deflate") as writer:
                for file in delete_files:
                    status = manifest.ManifestEntryStatus.ADDED
                    writer.add_entry(ManifestEntry.from_args(status=status, data_file=file))
            return [writer.to_manifest_file(), *self._existing_manifests()]

    with table.transaction() as transaction:
        DeleteProducer(Operation.DELETE, transaction, table.io).commit()


def create_delete_file(data_file, suffix, data, **fields):
    path = Path(data_file.file_path.removeprefix("file://")).with_name(f"{uuid.uuid4()}.{suffix}")
    path.write_bytes(data)
    defaults = {"content": DataFileContent.POSITION_DELETES, "file_format": FileFormat(suffix)}
    defaults["partition"] = data_file.partition
    return DataFile.from_args(
        _table_format_version=3,
        file_path=f"file://{path}",
        record_count=1,
        file_size_in_bytes=len(data),
        **defaults | fields,
    )


def encode_parquet(columns):
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table(columns), sink)
    return sink.getvalue().to_pybytes()


def list_iceberg_positions(table, ids):
    files = [task.file for task in table.scan().plan_files()]
    pairs = [(file, find_positions(file.file_path.removeprefix("file://"), ids)) for file in files]
    return [(file, positions) for file, positions in pairs if positions]


def add_iceberg_position_deletes(table, ids):
    delete_files = []
    for file, positions in list_iceberg_positions(table, ids):
        columns = {"file_path": [file.file_path] * len(positions), "pos": positions}
        delete_files.append(create_delete_file(file, "parquet", encode_parquet(columns)))
    commit_iceberg_deletes(table, delete_files)


def add_iceberg_deletion_vectors(table, ids):
    """`ids` must include the earlier deletes of the files that have one of them."""
    delete_files = []
    for file, positions in list_iceberg_positions(table, ids):
        blob = frame_bitmap(positions)
        description = {"type": "deletion-vector-v1", "offset": 4, "length": len(blob)}
        description |= {"fields": [], "snapshot-id": -1, "sequence-number": -1}
        description["properties"] = {"referenced-data-file": file.file_path}
        footer = json.dumps({"blobs": [description]}).encode()
        content = b"PFA1".join([b"", blob, footer + struct.pack("<II", len(footer), 0), b""])
        fields = {"content_offset": 4, "content_size_in_bytes": len(blob)}
        fields["referenced_data_file"] = file.file_path
        delete_files.append(create_delete_file(file, "puffin", content, **fields))
    commit_iceberg_deletes(table, delete_files)


def add_iceberg_equality_deletes(table, ids, **fields):
    file = next(iter(table.scan().plan_files())).file
    fields |= {"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [1]}
    delete_file = create_delete_file(file, "parquet", encode_parquet({"id": ids}), **fields)
    commit_iceberg_deletes(table, [delete_file])
