"""A LangChain vector store. It needs the extra `vlake[langchain]`."""

import json
import re
import secrets
import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_core.vectorstores import VectorStore
from langchain_core.vectorstores.utils import maximal_marginal_relevance

from vlake._arguments import convert_list
from vlake._errors import InvalidArgumentError
from vlake._table import Table

_RESULT_FIELDS = ("id", "distance", "file", "row", "vector")


class VlakeVectorStore(VectorStore):
    """Keeps each document as a row of `table`, with its text in `text_column`.

    A metadata key that is an attribute of the table gets its own column, and the other keys are
    JSON in `metadata_column`. A document that is read also has the row's other columns as metadata.

    Searches take the keyword arguments of `Table.search`. Their `filter` is a SQL condition, or a
    dict of attributes and the values that they must have.
    """

    def __init__(
        self,
        table: Table,
        embedding: Embeddings,
        *,
        text_column: str = "text",
        metadata_column: str = "metadata",
    ) -> None:
        self.table = table
        self._embedding = embedding
        self._text_column = text_column
        self._metadata_column = metadata_column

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
        **kwargs: Any,
    ) -> list[str]:
        """Upsert `texts`, and return their ids. A text without an id gets a random one."""
        texts = list(texts)
        metadatas, ids = metadatas or [{}] * len(texts), ids or [None] * len(texts)
        if not len(texts) == len(metadatas) == len(ids):
            raise InvalidArgumentError(
                f"texts has {len(texts)} elements, metadatas {len(metadatas)} and ids {len(ids)}"
            )
        if not texts:
            return []
        status = self.table.get_status()
        row_ids = [_convert_id(it, status.id_type) for it in ids]
        vectors, rows = self._embedding.embed_documents(texts), {}
        attributes = set(status.attributes) - {self._text_column, self._metadata_column}
        for row_id, text, metadata, vector in zip(row_ids, texts, metadatas, vectors, strict=True):
            others = {key: value for key, value in metadata.items() if key not in attributes}
            # Of several documents with one id, the last stays.
            rows[row_id] = {key: metadata[key] for key in metadata if key not in others} | {
                status.id_column: row_id,
                status.vector_column: vector,
                self._text_column: text,
                self._metadata_column: _encode_metadata(others),
            }
        self.table.upsert(list(rows.values()), idempotency_key=kwargs.get("idempotency_key"))
        return list(map(str, row_ids))

    def delete(self, ids: list[str] | None = None, **kwargs: Any) -> bool:
        """Delete the documents with `ids`, or those that match the keyword argument `filter`."""
        if ids is None or len(ids) > 0:
            self.table.delete(ids, filter=_format_filter(kwargs.pop("filter", None)), **kwargs)
        return True

    def get_by_ids(self, ids: Sequence[str], /) -> list[Document]:
        """Return the documents with `ids`. An id without a document is left out."""
        ids = convert_list("ids", ids)
        integer_ids = [it for it in ids if _is_int64(it)]
        # The table of an alias, and so the type of the ids, may have changed since the last call.
        if len(integer_ids) < len(ids) and self.table.get_status().id_type != "string":
            ids = integer_ids
        return self._convert_rows(self.table.get(ids, columns=["*"], include_vectors=False))

    def similarity_search(self, query: str, k: int = 4, **kwargs: Any) -> list[Document]:
        """Return the `k` documents that are nearest to `query`."""
        return self.similarity_search_by_vector(self._embedding.embed_query(query), k, **kwargs)

    def similarity_search_by_vector(
        self, embedding: list[float], k: int = 4, **kwargs: Any
    ) -> list[Document]:
        """Return the `k` documents that are nearest to `embedding`."""
        return self._convert_rows(self._search_rows(embedding, k, **kwargs))

    def similarity_search_with_score(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        """As `similarity_search`, with the distance of each document."""
        rows = self._search_rows(self._embedding.embed_query(query), k, **kwargs)
        distances: list[Any] = rows["distance"].to_pylist()
        return list(zip(self._convert_rows(rows), distances, strict=True))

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
        rows = self._search_rows(embedding, max(k, fetch_k), include_vectors=True, **kwargs)
        vectors: list[Any] = rows["vector"].to_pylist()
        documents = self._convert_rows(rows)
        indexes = maximal_marginal_relevance(np.array(embedding), vectors, lambda_mult, k)
        return [documents[index] for index in indexes]

    def _select_relevance_score_fn(self) -> Callable[[float], float]:
        """For vectors of length 1, each metric gives the cosine similarity, from 0 to 1."""
        metrics = {"cosine": (1.0, 1.0), "l2": (1.0, 0.5), "dot": (0.0, 1.0)}
        offset, factor = metrics[self.table.get_status().metric]
        return lambda distance: min(max(offset - factor * distance, 0.0), 1.0)

    def _search_rows(self, vector: list[float], k: int, **kwargs: Any) -> pa.Table:
        filter = _format_filter(kwargs.pop("filter", None))
        # LangChain passes this on after it has noted it.
        kwargs.pop("score_threshold", None)
        return self.table.search(vector, k, filter=filter, columns=["*"], **kwargs)

    def _convert_rows(self, rows: pa.Table) -> list[Document]:
        documents = []
        for row in rows.to_pylist():
            columns = {
                name.removeprefix("columns."): value
                for name, value in row.items()
                if name not in _RESULT_FIELDS and value is not None
            }
            columns.pop(self.table._identity.id_column, None)
            if self._text_column not in columns:
                raise InvalidArgumentError(
                    f"row {row['id']!r} has no value in text_column {self._text_column!r}; "
                    f"its columns are {list(columns)}"
                )
            text, metadata = columns.pop(self._text_column), columns.pop(self._metadata_column, {})
            metadata = json.loads(metadata) if isinstance(metadata, str) else metadata
            documents.append(Document(text, id=str(row["id"]), metadata=metadata | columns))
        return documents


def _convert_id(document_id: str | None, id_type: str) -> str | int:
    if id_type == "string":
        return uuid.uuid4().hex if document_id is None else document_id
    if document_id is None:
        return secrets.randbits(63)
    if not _is_int64(document_id):
        raise InvalidArgumentError(
            f'id {document_id!r} is not a plain int64: create the table with id_type="string"'
        )
    return int(document_id)


def _is_int64(document_id: str) -> bool:
    """`int` would also take "007", and give two documents one id."""
    is_decimal = re.fullmatch("0|-?[1-9][0-9]{0,18}", str(document_id)) is not None
    return is_decimal and -(1 << 63) <= int(document_id) < 1 << 63


def _encode_metadata(metadata: Mapping[str, Any]) -> str:
    try:
        return json.dumps(metadata, ensure_ascii=False)
    except TypeError as error:
        raise InvalidArgumentError(
            f"metadata that is no attribute must be JSON: {error}"
        ) from error


def _format_filter(filter: str | Mapping[str, Any] | None) -> str | None:
    if not isinstance(filter, Mapping):
        return filter
    conditions = []
    for name, value in filter.items():
        if value is None:
            test = "IS NULL"
        elif isinstance(value, str):
            test = "= '" + value.replace("'", "''") + "'"
        elif isinstance(value, int | float):
            test = f"= {json.dumps(value)}"
        else:
            raise InvalidArgumentError(
                f"filter has {value!r} for {name!r}, but a dict takes strings, numbers, booleans "
                "and None: pass a SQL condition"
            )
        conditions.append('"' + name.replace('"', '""') + f'" {test}')
    return " AND ".join(conditions) or None
