# A split Python append could not be resumed

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** The repeat with the advised key got 409, and the table stayed partly loaded.

**Cause.** The first part has the key of the whole. The node looks a key up before it decodes, so the repeat of the whole got 409
in place of the 413 that leads to the split.

**Fix.** After either answer the client goes on with the parts. If the key belongs to other rows, the first part gets 409, and
that message advises no repeat.

**Cost.** A key that is really reused is refused only after the validation of the parts.

**Tests.** `test_append_resumes_with_the_key_of_its_error` in `python/tests/test_resumption.py`.
