# Concurrent exact searches that returned attributes exceeded the memory limit

- **Found by** an independent tester of searches (a model). 081f52b has it too.
- **Symptom.** With an attribute of 8 kB, 120 clients with `exact`, k = 60 and another attribute in `columns` took a node of 256 MiB to 290 MiB. A filter on a pending attribute did it too.
- **Cause.** A shared pass copied a row's attributes for each search, in each file in flight. It had reserved one copy.
- **Fix.** The searches of a pass share the attributes of a row. The peak is now 188 MiB.
- **Cost.** One hash lookup for each candidate that returns attributes.
- **Test.** `searches_of_one_pass_share_the_attributes_of_a_row` in `vlake-table`.

Index searches with values of 60 kB had [another cause](cold-searches-with-attributes-exceed-memory-limit.md).
