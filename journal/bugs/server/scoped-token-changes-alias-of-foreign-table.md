# A token for some tables could change the alias of another team's table

**Found by** an independent tester (a model).

**Symptom.** An `admin` token for `news*` could not use or list the alias `news-x` of the table `ads`. But it could delete it, or point it to its own table, which then got the rows that were written through the alias.
A token whose pattern matched `_aliases`, such as `*s`, could activate the aliases of a copied store. One team's idempotency key, such as `deploy-1`, gave 409 to another team's change of another alias.

**Cause.** A change checked only the alias and its new table. The log of the aliases counted as one table, both for patterns and for keys.

**Fix.** A change also needs the alias's current table. That check precedes the commit, so of two concurrent changes either may win. The activation needs the pattern `*`, and a key includes its alias.

**Tests.** `alias_gives_no_access_to_its_table`, `activation_of_the_aliases_needs_a_token_for_all_tables` and `idempotency_key_is_scoped_to_its_alias`.
