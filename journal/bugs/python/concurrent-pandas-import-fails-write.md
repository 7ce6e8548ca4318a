# A Python write failed while another thread imported pandas

**Found by** a model that wrote a test with concurrent appends.

**Symptom.** In a program that had not imported pandas, one of four threads' first appends raised `AttributeError: partially initialized module 'pandas'`, in 6 of 6 runs.

**Cause.** PyArrow imports pandas on first use. The client took the module from `sys.modules`, which has it before its import ends.

**Fix.** `find_imported_module` waits for that import, also for Polars. It imports neither library by itself.

**Test.** `test_append_succeeds_while_another_thread_imports_pandas` in `python/tests/test_concurrent_import.py`.
