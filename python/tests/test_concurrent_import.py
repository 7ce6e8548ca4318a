"""PyArrow imports pandas on first use, so one thread can write while another imports it."""

import subprocess
import sys

PROGRAM = """
import sys, threading, time
import vlake

table, import_started = vlake.connect(sys.argv[1]).open_table(sys.argv[2]), threading.Event()

def delay_import(event, arguments):
    if event == "import" and arguments[0].startswith("pandas.") and not import_started.is_set():
        import_started.set()
        time.sleep(1)

assert "pandas" not in sys.modules
sys.addaudithook(delay_import)
threading.Thread(target=__import__, args=["pandas"]).start()
assert import_started.wait(60)
table.append([{"id": 1, "vector": [1.0, 2.0]}])
"""


def test_append_succeeds_while_another_thread_imports_pandas(create_table, url):
    table = create_table(2)
    subprocess.run([sys.executable, "-c", PROGRAM, url, table.name], check=True, timeout=120)
    assert table.get([1]).num_rows == 1
