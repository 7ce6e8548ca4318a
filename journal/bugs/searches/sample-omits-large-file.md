# A sample ignored most files of a table with over 1,000 files

**Found by** an independent tester (a model).

**Symptom.** One file has 99% of the rows, and 2,100 small ones follow. Two of three samples had no row of that file. `vlake recall` takes its queries from this call.

**Cause.** The call took about 1,000 evenly spaced files whatever their sizes, and weighted by rows only among those.

**Fix.** The reference to a file chunk records its rows, which bounds its live rows. A draw picks a chunk by that bound and a rank below it, and is rejected if the rank is past the visible rows or its row is deleted.
So each live row is equally likely. Each chunk or list of deleted rows that is read lowers its bound, so a table whose rows are mostly removed or deleted needs few rounds.

Reading all file records for each call was rejected, because that grows with the table. Rejection by file needs the size of the largest file, and would reject nearly all draws in this very case.

**Cost.** A call reads one chunk for each row at most, and also the chunks that an earlier release wrote, which have no count. It was not timed.

`sample_overlaps_its_reads_of_the_checkpoint` asked for one row, which now takes one read. It asks for 1,000, with the same assertions.

**Tests.** `sample_weights_one_large_file_among_many_small_ones_by_its_rows` and `sample_gives_no_weight_to_removed_files_and_deleted_rows`.
