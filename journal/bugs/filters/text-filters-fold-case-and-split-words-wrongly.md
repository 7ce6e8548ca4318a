# Text filters folded case and split words wrongly

**Found by** two independent testers (models).

**Symptom.** `καιρος` did not match `ΚΑΙΡΟΣ` in `contains_tokens` or `ILIKE`. Thai ไม้ matched ไม่, Hindi यार matched प्यार, and a decomposed `café` matched `cafe` but not the composed form.

**Cause.** The code mapped to lower case, which is not case folding, and split at every character that is not alphanumeric, which includes tone marks and viramas.

**Fix.** `predicate/unicode.rs` folds case with `caseless`, and takes the other data from ICU4X, which the binary already has. `ILIKE` uses simple case folding, because `_` must match one character. Tokens use full folding (`ß` equals `ss`) and NFC,
and drop invisible characters within a word. A word continues over the characters that rule WB4 of UAX #29 attaches to the preceding one.

Two choices differ from the plain standard:

- The other rules of UAX #29 join `fox's`, `red_fox` and `example.com` into one word each, and split Chinese into single characters. Filters for `fox` that match today would
  stop matching, and the documented "run of letters and digits" would no longer hold. So only WB4 is applied.
- Case folding has no simple mapping for `İ`, and its full one adds a combining dot. Mapping to lower case first keeps `istanbul` matching `İSTANBUL`, as before.

**Tests.** `text_filters_fold_case_by_unicode` and `tokens_keep_their_combining_marks_in_any_normalization_form` in `crates/vlake-filter/tests/filter.rs`.

**Cost.** A text with a character outside ASCII is normalized into a new string for each row. ASCII text is compared in place. Neither was timed.
