"""A LangChain vector store. It needs the extra `vlake[langchain]`."""

import hashlib
import itertools
import json
import re
import secrets
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_core.runnables.config import run_in_executor
from langchain_core.vectorstores import VectorStore
from langchain_core.vectorstores.utils import maximal_marginal_relevance

from vlake._arguments import convert_list
from vlake._documents import (
    ROW_FIELDS,
    contains_name,
    decode_columns,
    decode_metadata,
    encode_metadata,
    format_filter,
    move_metadata_key,
    scan_unmoved_ids,
)
from vlake._errors import InvalidArgumentError
from vlake._records import TableStatus
from vlake._table import Table

_UPDATE_ROW_COUNT = 1000
_ID_SIZE_BYTES = 16


class VlakeVectorStore(VectorStore):
    """Keeps each document as a row of `table`, with its text in `text_column`.

    A metadata key that is an attribute of the table gets its own column, and the other keys are
    JSON in `metadata_column`. A document that is read also has the row's other columns as metadata.

    Searches take the keyword arguments of `Table.search`. Their `filter` is a SQL condition, or a
    dict of attributes and the values that they must have. `score_threshold` is the least relevance
    score.
    """

    def __init__(
        self,
        table: Table,
        embedding: Embeddings,
        *,
        text_column: str = "text",
        metadata_column: str = "metadata",
    ) -> None:
        if not isinstance(table, Table):
            raise InvalidArgumentError(
                f"table is a {type(table).__name__}, but must be a Table of vlake.connect"
            )
        self.table = table
        self._embedding = embedding
        self._text_column = text_column
        self._metadata_column = metadata_column
        # The table, name and id of each attribute that no document has in `metadata_column`.
        self._checked_attributes: set[tuple[object, str, int | None]] = set()

    @property
    def embeddings(self) -> Embeddings:
        """The model that embeds documents and queries."""
        return self._embedding

    @classmethod
    def from_texts(
        cls,
        texts: list[str],
        embedding: Embeddings,
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: list[str] | None = None,
        **kwargs: Any,
    ) -> "VlakeVectorStore":
        """Add `texts` to the keyword argument `table`, and return its store."""
        store = cls(embedding=embedding, **kwargs)
        store.add_texts(texts, metadatas, ids=ids)
        return store

    def add_texts(
        self,
        texts: Iterable[str],
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: Sequence[str | None] | None = None,
        idempotency_key: str | None = None,
        batch_size: int | None = None,
        **kwargs: Any,
    ) -> list[str]:
        """Upsert `texts`, and return their ids. They are embedded `batch_size` at a time.

        A text without an id gets a random one, or one that is derived from `idempotency_key`.
        """
        # `TimeWeightedVectorStoreRetriever` applies this argument, and then passes it on.
        kwargs.pop("current_time", None)
        if kwargs:
            raise InvalidArgumentError(f"add_texts does not take the arguments {list(kwargs)}")
        if batch_size is not None and batch_size < 1:
            raise InvalidArgumentError(f"batch_size {batch_size} is not positive")
        texts = list(texts)
        metadatas = [metadata or {} for metadata in metadatas or [{}] * len(texts)]
        ids = ([] if ids is None else convert_list("ids", ids)) or [None] * len(texts)
        if not len(texts) == len(metadatas) == len(ids):
            raise InvalidArgumentError(
                f"texts has {len(texts)} elements, metadatas {len(metadatas)} and ids {len(ids)}"
            )
        if not texts:
            return []
        status, rows = self.table.get_status(), {}
        row_ids = [
            _generate_id(status.id_type, idempotency_key, index, text)
            if document_id is None
            else _convert_id(document_id, status.id_type)
            for index, (document_id, text) in enumerate(zip(ids, texts, strict=True))
        ]
        batch_size = batch_size or len(texts)
        batches = (texts[start : start + batch_size] for start in range(0, len(texts), batch_size))
        vectors = [vector for batch in batches for vector in self._embedding.embed_documents(batch)]
        # A key may have become an attribute while the texts were embedded.
        attributes = self._list_attributes(self.table.get_status())
        for row_id, text, metadata, vector in zip(row_ids, texts, metadatas, vectors, strict=True):
            columns = {key: metadata[key] for key in attributes if metadata.get(key) is not None}
            others = {key: value for key, value in metadata.items() if key not in columns}
            # Of several documents with one id, the last stays.
            rows[row_id] = columns | {
                status.id_column: row_id,
                status.vector_column: vector,
                self._text_column: text,
                self._metadata_column: encode_metadata(others),
            }
        self.table.upsert(list(rows.values()), idempotency_key=idempotency_key)
        return list(map(str, row_ids))

    def fill_attributes(self) -> None:
        """Move the metadata keys that have become attributes from the JSON to their columns.

        No other writer may change the metadata of those documents meanwhile. If rows with one id
        differ in such a key, they stay unchanged, and the call raises at its end.
        """
        status, column = self.table.get_status(), self._metadata_column
        skipped_keys = []
        for name in self._list_attributes(status):
            ids = scan_unmoved_ids(self.table, status, column, name)
            while batch := list(itertools.islice(ids, _UPDATE_ROW_COUNT)):
                skipped_ids = move_metadata_key(self.table, status, column, name, batch)
                skipped_keys += [(row_id, name) for row_id in skipped_ids]
        if skipped_keys:
            row_id, name = skipped_keys[0]
            raise InvalidArgumentError(
                f"the rows with id {row_id!r} differ in the metadata key {name!r}, and an update "
                "changes all rows of an id: delete each such id, and add its rows with distinct ids"
            )

    def delete(self, ids: list[str] | None = None, **kwargs: Any) -> bool:
        """Delete the documents with `ids`, or those that match the keyword argument `filter`."""
        filter = self._check_filter(kwargs.pop("filter", None), uses_cache=False)
        if ids is None or len(ids) > 0 or filter is not None:
            self.table.delete(ids, filter=filter, **kwargs)
        return True

    def get_by_ids(self, ids: Sequence[str], /) -> list[Document]:
        """Return the documents with `ids`. An id without a document is left out."""
        ids = convert_list("ids", ids)
        integer_ids = [it for it in ids if _is_int64(it)]
        # The table of an alias, and so the type of the ids, may have changed since the last call.
        if len(integer_ids) < len(ids) and self.table.get_status().id_type != "string":
            ids = integer_ids
        return self._convert_rows(
            self.table.get(ids, columns=["*"], include_vectors=False), ROW_FIELDS
        )

    def similarity_search(self, query: str, k: int = 4, **kwargs: Any) -> list[Document]:
        """Return the `k` documents that are nearest to `query`."""
        return self.similarity_search_by_vector(self._embedding.embed_query(query), k, **kwargs)

    def similarity_search_by_vector(
        self, embedding: list[float], k: int = 4, **kwargs: Any
    ) -> list[Document]:
        """Return the `k` documents that are nearest to `embedding`."""
        return self._search_documents(embedding, k, **kwargs)[1]

    def similarity_search_with_score(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        """As `similarity_search`, with the distance of each document."""
        rows, documents = self._search_documents(self._embedding.embed_query(query), k, **kwargs)
        distances: list[Any] = rows["distance"].to_pylist()
        return list(zip(documents, distances, strict=True))

    def max_marginal_relevance_search(
        self, query: str, k: int = 4, fetch_k: int = 20, lambda_mult: float = 0.5, **kwargs: Any
    ) -> list[Document]:
        """Return `k` diverse documents of the `fetch_k` that are nearest to `query`."""
        embedding = self._embedding.embed_query(query)
        return self.max_marginal_relevance_search_by_vector(
            embedding, k, fetch_k, lambda_mult, **kwargs
        )

    def max_marginal_relevance_search_by_vector(
        self,
        embedding: list[float],
        k: int = 4,
        fetch_k: int = 20,
        lambda_mult: float = 0.5,
        **kwargs: Any,
    ) -> list[Document]:
        """Return `k` diverse documents of the `fetch_k` that are nearest to `embedding`."""
        options = kwargs | {"include_vectors": True}
        rows, documents = self._search_documents(embedding, max(k, fetch_k), **options)
        vectors: list[Any] = rows["vector"].to_pylist()
        indexes = maximal_marginal_relevance(np.array(embedding), vectors, lambda_mult, k)
        return [documents[index] for index in indexes]

    def _select_relevance_score_fn(self) -> Callable[[float], float]:
        """For vectors of length 1, each metric gives the cosine similarity, from 0 to 1."""
        metrics = {"cosine": (1.0, 1.0), "l2": (1.0, 0.5), "dot": (0.0, 1.0)}
        offset, factor = metrics[self.table.get_status().metric]
        return lambda distance: min(max(offset - factor * distance, 0.0), 1.0)

    async def _asimilarity_search_with_relevance_scores(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        """The base class calls `_select_relevance_score_fn`, which blocks, on the event loop."""
        search = self._similarity_search_with_relevance_scores
        return await run_in_executor(None, search, query, k, **kwargs)

    def _list_attributes(self, status: TableStatus) -> list[str]:
        columns = (self._text_column, self._metadata_column)
        return [name for name in status.attributes if name not in columns]

    def _check_filter(
        self, filter: str | Mapping[str, Any] | None, *, uses_cache: bool, group_by: object = None
    ) -> str | None:
        """Return `filter` as SQL. Raise if a document has its key or `group_by` only in JSON."""
        condition = format_filter(filter)
        if not isinstance(condition, str) and not isinstance(group_by, str):
            return condition
        status = self.table.get_status()
        attributes = self._list_attributes(status)
        for name in filter if isinstance(filter, Mapping) else ():
            if name not in attributes:
                raise InvalidArgumentError(
                    f"filter has the metadata key {name!r}, which is none of the attributes "
                    f"{attributes}: to select by the id or the text, pass a SQL condition"
                )
        for name in attributes:
            # Documents get a key in their JSON while it is no attribute, and its id then changes.
            key = (self.table._identity, name, status.attribute_ids.get(name))
            is_filtered = isinstance(condition, str) and contains_name(condition, name)
            is_grouped = isinstance(group_by, str) and group_by.casefold() == name.casefold()
            if (uses_cache and key in self._checked_attributes) or not (is_filtered or is_grouped):
                continue
            for row_id in scan_unmoved_ids(self.table, status, self._metadata_column, name):
                self._checked_attributes.discard(key)
                raise InvalidArgumentError(
                    f"{'filter' if is_filtered else 'group_by'} would miss document {row_id!r}, "
                    f"which was added before its metadata key {name!r} became an attribute: call "
                    "fill_attributes() of this store"
                )
            self._checked_attributes.add(key)
        return condition

    def _search_documents(
        self, vector: list[float], k: int, *, score_threshold: float | None = None, **kwargs: Any
    ) -> tuple[pa.Table, list[Document]]:
        group_by = kwargs.get("group_by")
        filter = self._check_filter(kwargs.pop("filter", None), uses_cache=True, group_by=group_by)
        rows = self.table.search(vector, k, filter=filter, columns=["*"], **kwargs)
        if score_threshold is not None:
            distances: list[Any] = rows["distance"].to_pylist()
            scores = map(self._select_relevance_score_fn(), distances)
            rows = rows.filter(pa.array([score >= score_threshold for score in scores], pa.bool_()))
        fields = [*ROW_FIELDS, "distance", *(["vector"] if kwargs.get("include_vectors") else [])]
        return rows, self._convert_rows(rows, fields)

    def _convert_rows(self, rows: pa.Table, fields: Sequence[str]) -> list[Document]:
        documents, row_ids = [], rows["id"].to_pylist()
        decoded_rows = decode_columns(rows, fields, self._metadata_column)
        for row_id, columns in zip(row_ids, decoded_rows, strict=True):
            columns.pop(self.table._identity.id_column, None)
            if self._text_column not in columns:
                raise InvalidArgumentError(
                    f"row {row_id!r} has no value in text_column {self._text_column!r}; "
                    f"its columns are {list(columns)}"
                )
            text, metadata = columns.pop(self._text_column), columns.pop(self._metadata_column, {})
            metadata = decode_metadata(metadata, self._metadata_column) | columns
            documents.append(Document(text, id=str(row_id), metadata=metadata))
        return documents


def _generate_id(id_type: str, idempotency_key: str | None, index: int, text: str) -> str | int:
    """A repeat of a call with `idempotency_key` must send the same rows."""
    if idempotency_key is None:
        bits = secrets.token_bytes(_ID_SIZE_BYTES)
    else:
        content = json.dumps([idempotency_key, index, text]).encode()
        bits = hashlib.blake2b(content, digest_size=_ID_SIZE_BYTES).digest()
    return bits.hex() if id_type == "string" else int.from_bytes(bits[:8], "big") >> 1


def _convert_id(document_id: str, id_type: str) -> str | int:
    if id_type == "string":
        return document_id
    if not _is_int64(document_id):
        raise InvalidArgumentError(
            f'id {document_id!r} is not a plain int64: create the table with id_type="string"'
        )
    return int(document_id)


def _is_int64(document_id: str) -> bool:
    """`int` would also take "007", and give two documents one id."""
    is_decimal = re.fullmatch("0|-?[1-9][0-9]{0,18}", str(document_id)) is not None
    return is_decimal and -(1 << 63) <= int(document_id) < 1 << 63
