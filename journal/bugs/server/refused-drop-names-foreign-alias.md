# A refused drop named an alias that the token could not list

**Found by** an independent tester (a model).

**Symptom.** A token for `news*` tried to drop `news-1`, and the error named its alias `other`, which the list of aliases hides from that token.

**Cause.** The message took the table's first alias, whatever the token's patterns.

**Fix.** It names an alias only if the token has access to it, and otherwise says that the change needs another token.

**Test.** `alias_gives_no_access_to_its_table`.
