# The memory of what is parsed from a body

**Problem.** A body reserved memory by its size and its kind of call, and the reservation was cut down to the budget's capacity. But `[0,0,...]` takes 12 to 30 times its size once it is parsed, and a list of long strings only once.
An update was estimated as a delete, and `calibrate`, `files` and the table settings only by their size. Each vector of numbers also kept a capacity of 4 KiB.

**Options.**

| Option | Result |
| --- | --- |
| A larger factor for each kind of call | Not built. The worst case would refuse a usual batch of 80 MB, whose vectors take 16 MB |
| An account that each deserializer charges | Not built. Serde's derived code allocates by itself, so each list, map and string would need a visitor and a thread-local account |
| **Count the values before parsing** | Chosen. The pass that bounds the strings of a body already read every byte |

**Design.** `estimate_parsed_bytes` counts strings, elements, components of vectors, and an update's rows and distinct sets of columns. The body's reservation then grows or shrinks to its size plus that estimate. What exceeds the budget of bodies
comes from the decoding budget until the body is parsed. If the parsed form alone exceeds the budget of bodies, the call gets 413. Only a delete may keep the excess: any other handler can need the decoding budget, and would wait for itself.

Bodies of up to 8 KiB, and searches of up to 128 KiB, skip that pass. The limits on connections and on running searches bound them.

**Test.** `each_operation_allocates_at_most_its_reservations_and_a_constant` runs a node under a counting allocator. At each allocation it subtracts what the budgets of requests have reserved, and the peak of that must stay below 4 MiB.
That bound was 8 MiB for a while, because `verify` seemed to exceed it at 5.3 MB. Those were its reads of data files, which have a budget of their own that the test did not subtract. That budget is half of that of decoding, and lies in the memory that the plan leaves free.
The wider bound hid [an exact batch](bugs/memory/exact-batch-blocks-appends.md). The largest excess now is 3.2 MB for a batch, presumably the unused capacity of its response's buffer.
It sends large valid requests, and for each field of each operation in the OpenAPI document six large values of the wrong kinds. So it covers a new operation without a change. It does not cover indexes, syncs, backups or registrations of real files, or concurrent requests.
Its first run found [the ids of scans](bugs/memory/scan-of-long-ids-exceeds-memory-limit.md) and [four estimates that were too low](bugs/memory/reservations-are-cut-to-the-budget.md).
