# A `--` comment hid the text after a carriage return

- **Found by** an independent tester of histories (a model).
- **Symptom.** In a filter whose lines end with a carriage return alone, a comment hid the later conditions, and another tenant's row was returned.
- **Cause.** The tokenizer ends such a comment only at a line feed. DuckDB also ends it at a carriage return.
- **Fix.** A comment with text after a carriage return gets 400. Lines that end with both characters work as before.
- **Test.** `errors_name_the_position_and_the_cause`.
