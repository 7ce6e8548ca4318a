# A purge kept a value that is a parameter of an extension type

**Found by** an independent tester (a model).

**Symptom.** A user's Arrow extension type lists values of rows in its parameters. After a purge of such a row, the value stayed in the footers of the data files and in the log.

**Cause.** The parameters are part of the column's type, as its name is. They are opaque bytes, so a purge cannot tell a value from a unit or a shape.

| Option | Result |
| --- | --- |
| Remove all parameters | Rejected. A period loses its frequency, and a geometry its reference system. |
| Remove those of unknown types | Rejected. That changes the meaning of the other rows of every user's own type. |
| Refuse to store unknown types | Rejected. That is plain use, and most tables are never purged. |
| Keep them out of the log, and refuse the purge until the operator states that they may stay | Chosen |

**Fix.** The catalog describes such a column by its storage type, and a read takes the extension from the footers. A purge that finds such parameters fails, and names
`--keep-extension-parameters` and the way to erase them. No release has written them to the log.

**Cost.** A purge also reads the footer of each file that it copies anyway. A result without values has the storage type.

**Test.** `test_purge_refuses_opaque_extension_parameters_and_the_log_never_has_them` in `python/tests/test_parquet_metadata.py`.
