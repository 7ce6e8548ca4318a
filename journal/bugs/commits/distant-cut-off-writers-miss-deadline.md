# Writers that are far from the store and have no peer links miss their deadline (open)

**Found by** an independent reader of the tests (a model): the test of [slow writers](slow-writers-delay-helping.md) required only the commits of the healthy nodes.

**Symptom.** Six nodes cannot reach each other. Three are 60 ms from the store, and three are 130 or 200 ms from it. Some commits of the distant nodes get 503.

**Cause.** Not traced. A put of such a node takes 0.4 to 0.6 s, and a commit can take three rounds of [helping](../../commit-helping.md). No fix was attempted.

**Test.** `cut_off_nodes_with_a_slow_link_to_the_store_commit_in_time`, as an expected failure.
