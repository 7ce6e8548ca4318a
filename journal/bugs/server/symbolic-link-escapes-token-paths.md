# A symbolic link escaped a token's paths

**Found by** an independent tester (a model).

**Symptom.** With a link in its own directory, a limited token registered and read a data file of another table, listed a foreign directory, and wrote a backup into one.

**Cause.** The check compared text, and the store followed links.

**Fix.** The call carries a scope, which resolves each path and opens it without following links. See [the decision](../../path-scopes.md). A failed sync is shared only with a waiting call of the same scope.

**Cost.** A link of the operator's to another volume needs its target in `paths`.

**Tests.** `symbolic_link_gives_no_access_outside_the_paths_of_a_token` in `vlake`, and the module `scope` of `vlake-storage` for links that appear later.
