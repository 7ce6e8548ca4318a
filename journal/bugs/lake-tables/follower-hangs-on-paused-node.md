# The command line never gave up on a paused node

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** `sync --follow` stopped silently behind a load balancer, and `status` did not return.

**Cause.** Its requests had no timeout, because some calls take hours.

**Fix.** After `--timeout-seconds` without a response, the client abandons the attempt and probes the node. If the probe is
answered, it sends the request again with twice the timeout, and otherwise the attempt fails. A probe alone would not do: a load
balancer sends it to a healthy node. The client also no longer follows a redirect that turns a write into a GET, which had made
`drop-table` report success.

**Cost.** A call of over 60 s whose work ends with its connection, such as an exact search, can take up to three times as long,
unless the timeout is raised.

**Tests.** `command_gives_up_on_a_paused_node` and `stalled_request_is_sent_again_and_a_redirect_to_a_get_is_no_success` in
`crates/vlake/tests/end_to_end/loads.rs`.
