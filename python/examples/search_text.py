"""Search the docstrings of Python's standard library by meaning.

    pip install huggingface_hub onnxruntime "tokenizers>=1"
    python search_text.py "delete a directory tree"

The first run downloads the 90 MB model all-MiniLM-L6-v2 and fills the store ./lake.
"""

import importlib
import inspect
import sys

import numpy as np
import numpy.typing as npt
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer

import vlake

MODEL = "Xenova/all-MiniLM-L6-v2"
DIMENSION = 384
MODULES = "base64 collections functools gzip heapq itertools json math os os.path random re shutil"


class Embedder:
    """Maps a text to the sum of its token vectors, whose length the cosine metric ignores."""

    def __init__(self) -> None:
        tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json"))
        tokenizer.padding = None
        self.tokenizer = tokenizer.compile()
        self.session = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"))

    def embed_text(self, text: str) -> npt.NDArray[np.float32]:
        ids = np.array([self.tokenizer.encode(text).ids])
        inputs = {
            "input_ids": ids,
            "attention_mask": np.ones_like(ids),
            "token_type_ids": np.zeros_like(ids),
        }
        return np.asarray(self.session.run(None, inputs)[0][0].sum(axis=0))


def collect_summaries() -> dict[str, str]:
    """Return the first paragraph of each public function's docstring."""
    summaries = {}
    for module_name in MODULES.split():
        for name, member in inspect.getmembers(importlib.import_module(module_name), callable):
            if not name.startswith("_") and (docstring := inspect.getdoc(member)):
                summaries[f"{module_name}.{name}"] = " ".join(docstring.split("\n\n")[0].split())
    return summaries


def main() -> None:
    question = " ".join(sys.argv[1:]) or "delete a directory tree"
    embedder = Embedder()
    with vlake.connect("./lake") as lake:
        if "docstrings" not in lake.list_tables():
            lake.create_table("docstrings", DIMENSION, id_type="string")
        table = lake.open_table("docstrings")
        if table.get_status().row_count == 0:
            summaries = collect_summaries()
            texts = list(summaries.values())
            vectors = np.stack([embedder.embed_text(text) for text in texts])
            table.append({"id": list(summaries), "vector": vectors, "summary": texts})
        for row in table.search(embedder.embed_text(question), 5, columns=["summary"]).to_pylist():
            print(f"{row['distance']:.3f}  {row['id']:24} {row['summary'][:60]}")


if __name__ == "__main__":
    main()
