# Concurrent listings exceeded the memory limit (open)

**Found by** an independent tester (a model).

**Symptom.** 128 concurrent `GET files` on 4 files with 1.8M deleted rows each took a node of 512 MiB to between 630 and 785 MiB. 128 `vlake add-files` on a directory of 20,000 files took a node of 256 MiB to 1.3 GiB.

**Cause.** A listing reserved memory only for its encoded response. `GET files` also expanded the bitmaps of four files into lists, of which a page might use one.

**Fix.** A listing above 64 KiB first waits for an admission of its estimated size. After its reads, it reserves the true size in the budget of decoding, of which listings take at most half, and keeps that until its response is counted.
`GET files` expands only the bitmaps of its page, after that reservation. A replacement that names a directory does the same. The lists of snapshots and of tables get an admission.
Aliases, loads and the purge status need none: they are small, or are built and encoded without a wait in between.

**Rejected.**

- One reservation in the budget of results or of decoding, before the reads: a listing that waits for a stalled file would refuse searches or writes.
- A 413 for a page above the budget, or smaller pages: the first refuses a plain call on a small node, and the second reads a directory of a file system again for each page.

**Cost.** Large listings queue, and get 429 if the queue stands still for 60 s. A node below about 1.2 GiB reads two directories of its store at once, and two of its sources.
A node of 256 MiB compares one page of 20,000 files at a time. On a machine with ten times as many runnable threads as cores, 16 such listings took 7.4 s instead of 3.2 s, and 24 `add-files` commands took 30 s.
There, the tester's 128 commands exceeded the script's timeout of 150 s in both runs. With 64 commands, all succeeded, and the peak was 159 MiB. The 128 `GET files` all succeeded, with a peak of 111 MiB.
The admissions are estimates, and are no part of another budget. A page has at least one file, so a single file with tens of millions of deleted rows still takes about 20 bytes for each.

**Tests.** `test_concurrent_file_listings_stay_within_the_memory_limit` and `test_concurrent_store_listings_stay_within_the_memory_limit`. Their peaks fell from 314 and 211 MiB to 77 MiB.

**Open again for slow listings.** The [timeout of the admission](stalled-listings-delay-others.md) also fires beside listings that advance. A tester's 32 listings of 100,000 files, on a source with 0.15 to 0.4 s a page,
took a node of 256 MiB to between 373 and 652 MiB. That was 167 MiB without the timeout, and 1,148 MiB on 6ef9239c. A fix would restart the timeout whenever a running listing gets a page. It was not tried, and has no test.
