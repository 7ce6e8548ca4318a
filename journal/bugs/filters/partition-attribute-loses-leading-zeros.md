# The partitions `01234` and `1234` became one integer

- **Found by** an independent tester of clients (a model).
- **Symptom.** An attribute without a declared type became an integer, so the filter `tenant = 1234` returned the rows of two tenants.
- **Cause.** The text of a partition converts to every type that can parse it, so that a declared integer accepts `month=06`. Inference used the same rule,
  and nothing recorded whether a type had been declared.
- **Fix.** The catalog records the undeclared attributes. For them, a partition that is not a canonical integer rules that type out: the first commit infers a
  string, and a later one is refused. The status lists them as `inferred_attributes`, so that `ingest` applies the same rule.
- **Limit.** Format version 2 did not record this, so a type that an earlier release inferred counts as declared. Its log entries replay by the old rule,
  because the index holds the values in that type. See [the check for such tables](../upgrade/upgraded-attribute-merges-partitions.md).
- **Test.** `test_partition_loses_leading_zeros_only_in_a_declared_integer`.
