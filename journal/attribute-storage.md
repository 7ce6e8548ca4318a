# Where the index keeps attribute values

## The problem

A search could not be limited to a tenant or a date, and returning ten titles read 7 MB of Parquet. Two readers need the values, in
opposite orders. A result needs all values of one row. A filter needs one attribute of many rows, and a selective one needs the rows of one value.

## What was built

- **For results**, an entry carries its encoded row through spills, deltas and merges, and a refine section ends with a table of them.
  A round reads them for its final candidates only, so a refined row costs no further read. Folds need no other source, and every
  path that can refine a row (RAM, disk cache, store, entry log) can return its values.
- **For filters**, a base run has *groups* of up to 65,536 rows, with a sorted dictionary and postings for each attribute and for the id.
  A row's number then has 16 bits, the builder holds one group at a time, and a cold node reads one range for a column of 32 clusters.
- **For delta rows**, a query node builds the same groups as it loads the overlays, and merges them geometrically. A delta of
  1,000 rows has about one row for each of 1,000 shards, so stored groups would be all overhead.

A condition becomes ranges of dictionary codes, once for each group. It marks its rows through their postings or by comparing the codes
of the requested rows, whichever a count shows to be cheaper. A later operand of `AND` or `OR` is evaluated only for the words of 64 rows that are still open.

## Options that were not built

These were rejected from estimates, not measured.

| Option | Why not |
| --- | --- |
| A column section for each segment | A tenant of 1,000 rows in 10 million would need 5,000 dictionary lookups instead of 160, and as many reads on a cold node |
| Postings for a whole shard | The builder would hold the values of 4 million rows, or sort them externally. It saves lookups only on tables whose shards are full |
| Values in the columns only | Every result would need its group's columns in memory, titles included, or three more disk reads for each attribute |
| Values inside the refine record | Records would lose their fixed size, and every refined row would load them |

## What went wrong

- **Ids in the overlays.** The first version gave every overlay group a column of ids, so that `id < 1000` works on any table. The test of
  a delta row's memory then failed with 54 bytes against a base row's 26. Resident overlays now have no ids. A filter on the id builds
  a second copy in the section cache, as it loads the base runs' id columns there.
- **Stored codes.** Columns first stored each row's code beside the postings. With the ids' column, a table of 20M x 64 took 130.2 bytes a row, over the
  limit of 130. The codes are the inverse of the postings, so a node now derives them when it opens a column, which saves 2 bytes a row.
- **Counting an overlay's covered rows** for every cluster of a listing was a cache miss for each, 5,000 on 10M rows. It is now done only for
  clusters that have a match.
- **Binary search in a dictionary of 65,536 numbers** took 15% of a search with a range filter on 1% of 5M rows, nearly all of it in cache
  misses. With two steps of interpolation and an exponential search from there it takes 3.5% of a serving node's mixed filtered load. The two
  profiles are of different loads, so they give the gain only roughly.

## Sizes, and the groups of deltas

A base run stores each value twice: a result's values come from its refine section, and filters read the groups. A builder with little memory writes smaller groups. Columns follow the segments of their group, but not always directly.

A column takes 2 bytes a row besides its distinct values. A node that opens it derives each row's code from the postings, in 1 or 2 more bytes.
A delta run has no groups: a query node builds them from the entries as it loads each shard's overlays.
