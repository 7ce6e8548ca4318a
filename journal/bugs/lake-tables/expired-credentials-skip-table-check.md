# Expired credentials skipped the check for a lake table

**Found by** an independent tester (a model).

**Symptom.** After an idle hour on Azure, `add-files` registered a partition of a Delta table that it had refused before, and deleted rows returned. The first read of an idle source got 503.

**Cause.** `BackgroundCredentials` returned its cached token however old it was, and only started a refresh. The probe for an enclosing table took the resulting 401, like every permanent failure, for a missing permission. One denied directory also ended the probe of all others, and on a local disk every error of a listing counted as an empty directory.

**Fix.** The providers of `object_store` hide a token's expiry, but return one from their cache only while it has 5 minutes left. So a token that the provider has returned twice, over 200 ms apart, is used for 270 s after the second time without waiting. Any other request waits for the provider. The probe skips only a directory whose listing gets 403 from the store itself, without a code that blames the credentials. A local listing may be skipped only if the directory is absent or forbidden.

**Options that were dropped.** A fixed maximum age is wrong for a token that is issued with less time left, as a metadata service may do. A refresh on a timer does not help a process that was paused, and still returns an expired token while the issuer is down.

**Cost.** After 270 s without a request, the next one waits for the issuer if its token is due, and fails if the issuer is down. Tokens that live less than 5 minutes are fetched before nearly every request, as `object_store` does by itself.

**Tests.** `expired_credential_is_not_returned_after_an_idle_period` and `only_a_missing_permission_is_denied_access` in `vlake-storage`, and the last two tests of `test_enclosing_tables.py`. The mock issuer of `slow_or_failing_issuer_delays_no_request` now caches like a real provider, and that test covers 1,000 requests over three expiries.
