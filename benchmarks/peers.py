"""Builds the peers' indexes behind one search interface. All vectors have unit norm."""

import os
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

K = 10
TRAINING_ROWS_PER_CLUSTER = 64

Vectors = NDArray[np.float32]
Parameters = dict[str, Any]
# Takes queries, an effort (clusters probed, or a graph's beam width), a refine factor and a thread
# count. Returns K row numbers for each query.
Search = Callable[[Vectors, int, int, int], Any]


def get_core_count() -> int:
    return len(os.sched_getaffinity(0))


def build_faiss(base: Vectors, parameters: Parameters) -> Search:
    import faiss

    metric = faiss.METRIC_INNER_PRODUCT if parameters.get("metric") == "ip" else faiss.METRIC_L2
    index: Any = faiss.index_factory(base.shape[1], parameters["factory"], metric)
    is_refined = isinstance(index, faiss.IndexRefine)
    inner: Any = faiss.downcast_index(index.base_index) if is_refined else index
    ivf: Any = faiss.try_extract_index_ivf(inner)
    if ivf is None:
        inner.hnsw.efConstruction = parameters["ef_construction"]
    else:
        ivf.cp.spherical = True
    sample_size = min(len(base), TRAINING_ROWS_PER_CLUSTER * ivf.nlist if ivf else 100_000)
    index.train(base[np.random.default_rng(0).choice(len(base), sample_size, replace=False)])
    index.add(base)
    current_setting = None

    def search(queries: Vectors, effort: int, refine_factor: int, thread_count: int) -> Any:
        nonlocal current_setting
        # Each assignment crosses into C++, which would slow a call with one query.
        if current_setting != (effort, refine_factor, thread_count):
            current_setting = (effort, refine_factor, thread_count)
            faiss.omp_set_num_threads(thread_count)
            if ivf is None:
                inner.hnsw.efSearch = effort
            else:
                ivf.nprobe = effort
                quantizer: Any = faiss.downcast_index(ivf.quantizer)
                if isinstance(quantizer, faiss.IndexHNSW):
                    quantizer.hnsw.efSearch = effort
            if is_refined:
                index.k_factor = refine_factor
        return index.search(queries, K)[1]

    return search


def build_scann(base: Vectors, parameters: Parameters) -> Search:
    import scann

    leaf_count, soar_lambda = parameters["leaves"], parameters.get("soar_lambda")
    builder = scann.scann_ops_pybind.builder(base, K, "dot_product").tree(
        leaf_count,
        1,
        training_sample_size=min(len(base), TRAINING_ROWS_PER_CLUSTER * leaf_count),
        spherical=True,
        quantize_centroids=True,
        soar_lambda=soar_lambda,
        overretrieve_factor=2.0 if soar_lambda else None,
    )
    builder.score_ah(
        parameters["dimensions_per_block"],
        anisotropic_quantization_threshold=parameters["threshold"],
        training_sample_size=32768,
    )
    builder.reorder(100, quantize=scann.ReorderType[parameters.get("reorder", "FLOAT32")])
    builder.set_n_training_threads(get_core_count())
    index = builder.build()
    index.set_num_threads(get_core_count())

    def search(queries: Vectors, effort: int, refine_factor: int, thread_count: int) -> Any:
        arguments = (K, K * refine_factor, effort)
        if len(queries) == 1:
            return index.search(queries[0], *arguments)[0][None]
        return index.search_batched_parallel(queries, *arguments, batch_size=125)[0]

    return search


def build_rabitq(base: Vectors, parameters: Parameters) -> Search:
    import rabitqlib

    index = rabitqlib.IvfIndex(
        base.shape[1],
        parameters["clusters"],
        nbits=parameters["bits"],
        routing=parameters.get("routing", "auto"),
        seed=0,
    )
    index.cp.max_points_per_centroid = TRAINING_ROWS_PER_CLUSTER
    index.cp.spherical = True
    index.add(base, num_threads=get_core_count(), fast_quantization=True)
    high_accuracy = parameters.get("high_accuracy")
    return lambda queries, effort, _, thread_count: index.search(
        queries, K, effort, high_accuracy=high_accuracy, num_threads=thread_count
    )[0]


def build_symphony_qg(base: Vectors, parameters: Parameters) -> Search:
    import rabitqlib

    index = rabitqlib.SymqgIndex(base.shape[1], seed=0, **parameters)
    index.add(base, num_threads=get_core_count())
    return lambda queries, effort, _, thread_count: index.search(
        queries, K, max(effort, K), num_threads=thread_count
    )[0]


class LanceIndex:
    def __init__(self, base: Vectors, parameters: Parameters) -> None:
        import lance
        import pyarrow as pa

        self.directory = tempfile.TemporaryDirectory()
        rows = pa.table({"vector": pa.FixedSizeListArray.from_arrays(base.ravel(), base.shape[1])})
        # With one fragment, _rowid is the row number.
        self.table = lance.write_dataset(rows, self.directory.name, max_rows_per_file=len(base))
        self.table.create_index("vector", metric="l2", **parameters)
        self.table.prewarm_index("vector_idx")
        self.pool = ThreadPoolExecutor(get_core_count())

    def __call__(self, queries: Vectors, effort: int, refine_factor: int, thread_count: int) -> Any:
        if thread_count > 1:
            chunks = np.array_split(queries, thread_count)
            results = self.pool.map(lambda chunk: self(chunk, effort, refine_factor, 1), chunks)
            return np.concatenate(list(results))
        vectors = queries if len(queries) > 1 else queries[0]
        nearest = {"column": "vector", "q": vectors, "k": K, "nprobes": effort}
        if refine_factor > 1:
            nearest["refine_factor"] = refine_factor
        result = self.table.to_table(columns=["_rowid", "_distance"], nearest=nearest)
        return result["_rowid"].to_numpy().reshape(len(queries), K)


BUILDERS: dict[str, Callable[[Vectors, Parameters], Search]] = {
    "faiss": build_faiss,
    "scann": build_scann,
    "rabitq": build_rabitq,
    "symphony_qg": build_symphony_qg,
    "lance": LanceIndex,
}
