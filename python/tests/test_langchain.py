"""`VlakeVectorStore` passes LangChain's standard tests, and filters on attributes."""

import asyncio
import json
import threading
from typing import Any

import numpy as np
import pyarrow as pa
import pytest
from conftest import CreateTable
from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_tests.integration_tests import VectorStoreIntegrationTests

import vlake
from vlake.langchain import VlakeVectorStore


class TestStandardSuite(VectorStoreIntegrationTests):
    @pytest.fixture
    def vectorstore(self, create_table: CreateTable) -> VlakeVectorStore:
        embedding = self.get_embeddings()
        table = create_table(len(embedding.embed_query("")), id_type="string")
        return VlakeVectorStore(table, embedding)


class LiteralEmbeddings(Embeddings):
    """The text "0.6 0.8" has the vector [0.6, 0.8]."""

    def embed_query(self, text: str) -> list[float]:
        return list(map(float, text.split()))

    def embed_documents(self, texts: list[str]) -> list[list[float]]:
        return list(map(self.embed_query, texts))


def list_ids(documents: list[Document]) -> list[str | None]:
    return [document.id for document in documents]


def test_metadata_returns_unchanged_and_attributes_filter(create_table: CreateTable) -> None:
    table = create_table(2, attributes=["tenant", "row"])
    metadatas = [
        {"tenant": "o'neil", "row": 1, "id": "x", "text": None, "nested": {"a": [1, "b"]}},
        {"tenant": "b", "nested": 2},
        {},
    ]
    texts, ids = ["1 0", "0.8 0.6", "0 1"], ["1", "2", "3"]
    store = VlakeVectorStore.from_texts(texts, LiteralEmbeddings(), metadatas, ids=ids, table=table)
    assert [it.metadata for it in store.similarity_search("1 0")] == metadatas
    filters = [
        ({"tenant": "o'neil", "row": 1}, "1"),
        ("tenant = 'b'", "2"),
        ({"tenant": None}, "3"),
    ]
    for filter, expected in filters:
        assert list_ids(store.similarity_search("1 0", filter=filter)) == [expected]
    with pytest.raises(vlake.InvalidArgumentError, match="nested"):
        store.similarity_search("1 0", filter={"nested": 2})
    for filter in [None, {}]:
        with pytest.raises(vlake.InvalidArgumentError, match="either ids or filter"):
            store.delete(filter=filter)
    store.delete(filter={"tenant": "b"})
    assert list_ids(store.get_by_ids(ids)) == ["1", "3"]


def test_metadata_key_may_have_the_name_of_a_column(create_table: CreateTable) -> None:
    table = create_table(2, id_column="key", attributes=["text", "metadata"])
    metadatas = [{"key": "a", "text": "b", "metadata": "c"}, {}]
    store = VlakeVectorStore.from_texts(["1 0", "0 1"], LiteralEmbeddings(), metadatas, table=table)
    assert [it.metadata for it in store.similarity_search("1 0")] == metadatas


def test_integer_id_has_one_spelling(create_table: CreateTable) -> None:
    store = VlakeVectorStore(create_table(2), LiteralEmbeddings())
    store.add_texts(["1 0"], ids=["7"])
    other_ids = ["007", " 7", "0_7", "seven", str(1 << 63)]
    for other_id in other_ids:
        with pytest.raises(vlake.InvalidArgumentError, match="id_type"):
            store.add_texts(["0 1"], ids=[other_id])
    assert store.get_by_ids([*other_ids, "7"]) == [Document("1 0", id="7")]


@pytest.mark.parametrize("metric", ["cosine", "l2", "dot"])
def test_retrievers_apply_thresholds_and_diversity(create_table: CreateTable, metric: str) -> None:
    store = VlakeVectorStore(create_table(2, metric=metric, id_type="string"), LiteralEmbeddings())
    store.add_texts(["0 1", "1 0", "0.96 0.28", "0.6 -0.8"], ids=["a", "a", "b", "c"])
    scores = [score for _, score in store.similarity_search_with_relevance_scores("1 0")]
    assert scores == pytest.approx([1, 0.96, 0.6], abs=0.02)
    cases = [
        ("similarity_score_threshold", {"score_threshold": 0.9}, ["a", "b"]),
        ("mmr", {"k": 2, "lambda_mult": 0.2}, ["a", "c"]),
    ]
    for search_type, arguments, expected in cases:
        retriever = store.as_retriever(search_type=search_type, search_kwargs=arguments)
        assert list_ids(retriever.invoke("1 0")) == expected


@pytest.mark.parametrize("filter", [{"tenant": "a"}, "TENANT IN ('a', 'c') AND id >= 0"])
def test_filter_is_refused_until_earlier_documents_have_its_attribute(
    create_table: CreateTable, filter: Any
) -> None:
    table = create_table(2)
    store = VlakeVectorStore(table, LiteralEmbeddings())
    metadatas = [{"tenant": "a", "page": 1}, {"tenant": "b"}, {}]
    # The second round must not rely on the checks of the first.
    for _ in range(2):
        table.set_attributes([])
        store.add_texts(["1 0", "0.8 0.6", "0 1"], metadatas, ids=["1", "2", "3"])
        table.set_attributes(["tenant"])
        store.add_texts(["0.6 0.8"], [{"tenant": "a"}], ids=["4"])
        with pytest.raises(vlake.InvalidArgumentError, match="fill_attributes"):
            store.similarity_search("1 0", filter=filter)
        with pytest.raises(vlake.InvalidArgumentError, match="fill_attributes"):
            store.delete(filter=filter)
        assert list_ids(store.similarity_search("1 0", filter="id = 3")) == ["3"]
        store.fill_attributes()
        assert [it.metadata for it in store.get_by_ids(["1", "2", "3"])] == metadatas
        assert list_ids(store.similarity_search("1 0", filter=filter)) == ["1", "4"]
        store.delete(filter=filter)
        assert list_ids(store.similarity_search("1 0")) == ["2", "3"]


@pytest.mark.parametrize(
    ("name", "filter"),
    [
        ("user-id", "`user-id` = 'a'"),
        ('a"b`', """"A""b`" = 'a'"""),
        ("tenant", "/* o'neil */ tenant = 'a'"),
        ("tenant", "id > 0 -- o'neil\nAND tenant = 'a'"),
    ],
)
def test_delete_is_refused_under_each_spelling_of_an_unfilled_attribute(
    create_table: CreateTable, name: str, filter: str
) -> None:
    store = VlakeVectorStore(create_table(2), LiteralEmbeddings())
    store.add_texts(["1 0"], [{name: "a"}], ids=["1"])
    store.table.set_attributes([name])
    store.add_texts(["0 1"], [{name: "a"}], ids=["2"])
    with pytest.raises(vlake.InvalidArgumentError, match="fill_attributes"):
        store.delete(filter=filter)
    store.fill_attributes()
    store.delete(filter=filter)
    assert store.table.count_rows() == 0


def test_fill_attributes_creates_the_column(create_table: CreateTable) -> None:
    store = VlakeVectorStore(create_table(2), LiteralEmbeddings())
    store.add_texts(["1 0", "0 1"], [{"tenant": "a"}, {"tenant": "b"}], ids=["1", "2"])
    store.table.set_attributes(["unused", "tenant"])
    with pytest.raises(vlake.InvalidArgumentError, match="fill_attributes"):
        store.similarity_search("1 0", filter={"tenant": "b"})
    store.fill_attributes()
    assert list_ids(store.similarity_search("1 0", filter={"tenant": "b"})) == ["2"]


@pytest.mark.parametrize("data_type", [pa.string(), pa.json_()])
def test_fill_attributes_keeps_the_metadata_of_rows_with_one_id(
    create_table: CreateTable, data_type: pa.DataType
) -> None:
    table, ids = create_table(2, metric="l2"), [1, 1, 2, 2, 3, 3]
    metadatas: list[dict[str, Any]] = [{"tenant": "a", "page": 1}, {"author": "z"}]
    metadatas += [{"tenant": "b", "page": page} for page in [1, 2, 3, 3]]
    texts = pa.array(list(map(json.dumps, metadatas)), data_type)
    vectors = [[float(row), 0.0] for row in range(6)]
    table.append(pa.table({"id": ids, "vector": vectors, "text": ["a"] * 6, "metadata": texts}))
    table.set_attributes(["tenant"], {"tenant": "string"})
    store = VlakeVectorStore(table, LiteralEmbeddings())
    with pytest.raises(vlake.InvalidArgumentError, match=r"id 1 differ .* 'tenant'"):
        store.fill_attributes()
    assert [it.metadata for it in store.similarity_search("0 0", k=6)] == metadatas
    table.delete([1])
    store.fill_attributes()
    documents = store.similarity_search("0 0", filter={"tenant": "b"})
    assert [it.metadata for it in documents] == metadatas[2:]


def test_fill_attributes_takes_nan(create_table: CreateTable) -> None:
    store = VlakeVectorStore(create_table(2), LiteralEmbeddings())
    store.add_texts(["1 0", "0 1"], [{"score": 1.5}, {"score": float("nan")}], ids=["1", "2"])
    store.table.set_attributes(["score"])
    store.fill_attributes()
    assert list_ids(store.similarity_search("0 1", filter={"score": 1.5})) == ["1"]


def test_fill_attributes_keeps_a_struct_of_metadata(create_table: CreateTable) -> None:
    table, metadatas = create_table(2, metric="l2"), [{"tenant": "a", "page": 1}]
    table.append(
        pa.table({"id": [1], "vector": [[0.0, 0.0]], "text": ["a"], "metadata": metadatas})
    )
    table.set_attributes(["tenant"])
    store = VlakeVectorStore(table, LiteralEmbeddings())
    store.fill_attributes()
    assert table.get([1], columns=["metadata"])["metadata"].to_pylist() == metadatas
    documents = store.similarity_search("0 0", filter={"tenant": "a"})
    assert [it.metadata for it in documents] == metadatas


def test_group_by_is_refused_until_earlier_documents_have_its_attribute(
    create_table: CreateTable,
) -> None:
    store = VlakeVectorStore(create_table(2), LiteralEmbeddings())
    store.add_texts(["1 0", "1 1"], [{"source": "a"}, {"source": "b"}])
    store.table.set_attributes(["source"])
    store.add_texts(["0 1"], [{"source": "c"}])
    with pytest.raises(vlake.InvalidArgumentError, match=r"group_by would miss.*fill_attributes"):
        store.similarity_search("1 0", group_by="source")
    store.fill_attributes()
    documents = store.similarity_search("1 0", group_by="source")
    assert [it.metadata["source"] for it in documents] == ["a", "b", "c"]


def test_metadata_key_id_does_not_select_another_document(create_table: CreateTable) -> None:
    store = VlakeVectorStore(create_table(2), LiteralEmbeddings())
    store.add_texts(["1 0", "0 1"], [{"id": 2}, {"id": 1}], ids=["1", "2"])
    with pytest.raises(vlake.InvalidArgumentError, match="metadata key 'id'"):
        store.delete(filter={"id": 1})
    assert list_ids(store.similarity_search("1 0", filter="id = 2")) == ["2"]


@pytest.mark.parametrize("key", ["id", "doc_id", "text", "Source"])
def test_dict_filter_compares_no_other_column_than_that_of_its_key(
    create_table: CreateTable, key: str
) -> None:
    table = create_table(2, id_type="string", id_column="doc_id", attributes=["text", "source"])
    store = VlakeVectorStore(table, LiteralEmbeddings())
    store.add_texts(["1 0"], [{key: "other", "source": "1 0"}], ids=["1 0"])
    with pytest.raises(vlake.InvalidArgumentError, match=f"metadata key '{key}'"):
        store.delete(filter={key: "1 0"})
    assert table.count_rows() == 1


@pytest.mark.parametrize("first_tenant", ["a", None])
@pytest.mark.parametrize("is_indexed", [False, True])
def test_filter_is_checked_again_after_its_attribute_has_returned(
    create_table: CreateTable, is_indexed: bool, first_tenant: str | None
) -> None:
    types = {"tenant": "string"}
    table = create_table(2, attributes=["tenant"], attribute_types=types)
    reader, writer = (VlakeVectorStore(table, LiteralEmbeddings()) for _ in range(2))
    writer.add_texts(["1 0"], [{"tenant": first_tenant}])
    if is_indexed:
        table.request_rebuild(wait=True)
    assert len(reader.similarity_search("1 0", filter={"tenant": first_tenant})) == 1
    table.set_attributes([])
    writer.add_texts(["0 1"], [{"tenant": "a"}])
    table.set_attributes(["tenant"], types)
    if is_indexed:
        table.wait_until_indexed()
    with pytest.raises(vlake.InvalidArgumentError, match="fill_attributes"):
        reader.similarity_search("1 0", filter={"tenant": "a"})


def test_delete_finds_the_keys_of_a_map_of_metadata(create_table: CreateTable) -> None:
    table, map_type = create_table(2), pa.map_(pa.string(), pa.string())
    metadatas = pa.array([[("tenant", "a")], [("tenant", "b")]], map_type)
    rows = {"id": [1, 2], "vector": [[1.0, 0.0]] * 2, "text": ["a", "b"], "metadata": metadatas}
    table.append(rows)
    table.set_attributes(["tenant"])
    store = VlakeVectorStore(table, LiteralEmbeddings())
    with pytest.raises(vlake.InvalidArgumentError, match="fill_attributes"):
        store.delete(filter={"tenant": "a"})
    store.fill_attributes()
    store.delete(filter={"tenant": "a"})
    assert [it.metadata for it in store.similarity_search("1 0")] == [{"tenant": "b"}]


def test_attribute_may_have_the_name_of_a_result_field(create_table: CreateTable) -> None:
    metadata = {"distance": 12, "vector": "v", "columns.x": 1, "file": "f", "empty": None}
    table = create_table(2, vector_column="embedding", attributes=list(metadata))
    store = VlakeVectorStore(table, LiteralEmbeddings())
    ids = store.add_texts(["1 0"], [metadata])
    search_results = store.similarity_search("1 0") + store.max_marginal_relevance_search("1 0")
    assert [it.metadata for it in store.get_by_ids(ids) + search_results] == [metadata] * 3


def test_each_argument_is_applied_or_refused(create_table: CreateTable) -> None:
    store = VlakeVectorStore(create_table(2), LiteralEmbeddings())
    ids = store.add_texts(["1 0", "0 1", "-1 0"], batch_size=2)
    for search_type in ["similarity", "mmr"]:
        arguments = {"score_threshold": 0.9}
        retriever = store.as_retriever(search_type=search_type, search_kwargs=arguments)
        assert list_ids(retriever.invoke("1 0")) == ids[:1]
    with pytest.raises(vlake.InvalidArgumentError, match="namespace"):
        store.add_texts(["1 0"], namespace="a")
    assert store.add_documents([Document("1 0", id=ids[0])], current_time=0) == ids[:1]
    with pytest.raises(vlake.InvalidArgumentError, match="either ids or filter"):
        store.delete([], filter="id > 0")


@pytest.mark.parametrize("id_type", ["int64", "string"])
def test_repeat_with_a_key_has_the_same_ids(create_table: CreateTable, id_type: str) -> None:
    store = VlakeVectorStore(create_table(2, id_type=id_type), LiteralEmbeddings())
    first_ids, second_ids = (store.add_texts(["1 0"] * 2, idempotency_key="a") for _ in range(2))
    assert first_ids == second_ids
    store.add_texts(["1 0"], idempotency_key="b")
    assert store.table.count_rows() == 3


def test_metadata_column_may_have_structs_beside_json(create_table: CreateTable) -> None:
    table = create_table(2)
    table.append([{"id": 1, "vector": [1.0, 0.0], "text": "1 0", "metadata": {"page": 1}}])
    store = VlakeVectorStore(table, LiteralEmbeddings())
    store.add_texts(["0 1"], [{"page": np.int64(2)}], ids=["2"])
    expected = [Document("1 0", id="1", metadata={"page": 1})]
    expected.append(Document("0 1", id="2", metadata={"page": 2}))
    assert store.similarity_search("1 0") == expected


def test_relevance_search_sends_no_request_on_the_event_loop(
    create_table: CreateTable, monkeypatch: pytest.MonkeyPatch
) -> None:
    store = VlakeVectorStore(create_table(2), LiteralEmbeddings())
    store.add_texts(["1 0"])
    get_status, threads = store.table.get_status, set()

    def record_thread() -> vlake.TableStatus:
        threads.add(threading.current_thread())
        return get_status()

    monkeypatch.setattr(store.table, "get_status", record_thread)
    assert len(asyncio.run(store.asimilarity_search_with_relevance_scores("1 0"))) == 1
    assert threading.current_thread() not in threads
