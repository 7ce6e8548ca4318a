# The node refused its own cursor above 512 KiB

**Found by** an independent tester (a model).

**Symptom.** With group keys of 100 bytes, the page after 4,000 groups got 400. The stated limit is 4 MiB. An update with a text of 600 KiB got the same error.

**Cause.** The JSON parser's error for a string of the wrong type quotes all of it, so each string of a body was limited, on the assumption that a filter is the longest.

**Fix.** The limit skips a search's `cursor`, and the values of an update. The parser accepts any string there, so it quotes none.

**Test.** `only_a_cursor_and_the_values_of_an_update_may_be_longer`.
