# Stalled listings delay other listings (open)

**Found by** an independent tester (a model). It came with the [admission of listings](concurrent-listings-exceed-memory-limit.md).

**Symptom.** Two `add-files` on a hung source blocked that of a healthy source for 56 s. Two slow directories of the store blocked `GET files` for 11.5 s. On a stalled store, 16 listings failed two at a time, the last after 24 s.

**Cause.** Each directory is admitted for 100,000 files, so two fill the budget of a small node, and the others waited for them without a limit.

**Fixed in part.** Directories have queues of their own. The first listing of a queue waits for at most 2 s, and then starts without an admission.

**What remains.** A listing still waits for up to 2 s for each one before it in its queue. A listing that charged its pages as they arrive would need no admission, but the stores' listings return a whole page of 100,000 objects.

On the real program, the healthy source's listing now takes 2.1 s, and the last of 16 stalled ones fails after 18 s. In a simulated node, eight listings that hang delayed a healthy one by 62 s.
That is more than the admissions explain. The hung requests probably fill the store's limit on concurrent requests, which I did not check.

**Rejected.** Undoing the admission: concurrent listings took a node to five times its limit. A timeout for each waiting listing: they would then all start at once.

**Cost.** Healthy listings that each take over 2 s can exceed the admissions, by one listing every 2 s.

**Tests.** `listing_does_not_wait_for_the_end_of_stalled_ones`. `listing_beside_many_stalled_ones_ends_within_the_deadline` is an expected failure.

The tester also found that a node of 1 GiB lists only two directories at once without any fault: the last of 64 listings on a store 100 ms away took 7.4 s, in place of 3.0 s.
