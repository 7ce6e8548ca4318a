# A column's name could control a reader's terminal

**Found by** an independent tester (a model).

**Symptom.** `scan`, `get` and `search` printed the ESC characters of a column's name.

**Cause.** Only the cells of a table were escaped.

**Fix.** The header is escaped too, and so are all results and errors where they are printed. JSON output escapes DEL and the C1 controls.

**Cost.** One more pass over the output.

**Tests.** `command_line_prints_no_control_character_of_a_column_name` in `vlake`.
