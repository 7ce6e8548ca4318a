"""The examples of the manual run as they are printed, and the OpenAPI document is valid."""

import json
import subprocess
import sys
import time
from pathlib import Path
from urllib.request import urlopen

import openapi_spec_validator
import pytest
from conftest import ROOT, list_code_blocks


def test_python_blocks_run_in_order(tmp_path: Path) -> None:
    blocks = list_code_blocks("docs/python.md", "python")
    assert blocks
    subprocess.run([sys.executable, "-c", "\n".join(blocks)], cwd=tmp_path, check=True)


def download_example_model() -> None:
    """Fill the hub's local cache. Fail the test if the hub fails three times."""
    from huggingface_hub import hf_hub_download

    for delay_seconds in [0, 5, 20]:
        time.sleep(delay_seconds)
        try:
            for name in ["tokenizer.json", "onnx/model.onnx"]:
                hf_hub_download("Xenova/all-MiniLM-L6-v2", name)
            return
        # The exception types differ between the hub's HTTP and storage backends.
        except Exception as error:
            cause = repr(error)
    pytest.fail(f"cannot download the model: {cause}")


@pytest.mark.downloads_model
def test_text_example_finds_the_matching_function(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    download_example_model()
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    command = [sys.executable, ROOT / "python/examples/search_text.py", "delete a directory tree"]
    output = subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True, check=True)
    assert "shutil.rmtree" in output.stdout


def test_openapi_document_follows_the_specification(url: str) -> None:
    with urlopen(f"{url}/openapi.json") as response:
        openapi_spec_validator.validate(json.load(response))
