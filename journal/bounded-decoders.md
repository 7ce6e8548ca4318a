# Bounded decoders for the metadata of lake tables

**Problem.** A sync passed a source's files to the libraries' own decoders. A tester (a model) aborted a node with a checkpoint of 160 KB and with a manifest
list of 20 KB, and took 1,176 MiB under a limit of 512 MiB with another list of 20 KB. A stack overflow or a failed allocation cannot be caught.

## Parquet

Appends already had a bounded footer decoder. `ParquetFooter` exports it to the sync and to the command line, and `clippy.toml` bans the library's readers of
footers. The library allocates a page by the size in its header, so the sync walks the headers of each chunk and reserves the largest page first.
What the Arrow reader builds from a page, such as 1,024 copies of a long dictionary value, has no reservation yet.

## Avro

The options were compared by reading the source of `apache_avro` 0.21. Only the last was built.

| Option | Outcome |
| --- | --- |
| Refuse recursive types, and keep the library | Leaves a chain of named types, which is as deep as the schema is long |
| The library's `max_allocation_bytes` | It bounds one length, not their sum. An array reserves a value for each declared item, and `fixed` allocates its declared size unchecked |
| Validate each block, then call the library | The validator is a decoder already, and every statistic would be decoded twice |
| An own decoder, which returns the library's `Value` | Chosen |

A type gets its name only when it is complete, so recursion is an undefined name, and each type carries its depth. Arrays and maps are skipped without an
allocation, because a sync needs none. A block is decompressed under a growing reservation, which replaces an estimate from the entry counts that the source stated.

The first draft limited only bytes. But `null` and an empty record take none, and 20 named records of 10 fields each describe 10^20 values. So a file also has a budget of
values, and a kept record a limit of memory. A limit on the whole record was rejected: untruncated column bounds make large records that are valid.

The library stays as the reference writer of the tests. The decoder's speed was not measured.

## Peers

A frame got the memory that its header declared, up to 4 GiB. It now gets at most 16 MiB in advance, and doubles that as bytes arrive.

## Fuzzing

Each target ran for 15 minutes on c8e1f6e6, with a memory cap of 2 GiB, on a busy machine and at optimization level 1. None had a crash, a caught panic, a timeout or an error of the wrong kind.

| Target | Inputs | Peak memory, MiB |
| --- | --- | --- |
| `request_body` | 6,350,233 | 69 |
| `update_body` | 656,200 | 239 |
| `lake_metadata` | 47,702 | 238 |
| `stored_object` | 45,857 | 239 |

The last two start a node for each input, so they tried only a few changed bytes each, and their coverage was still rising. `lake_metadata` changes bytes in place, in one Delta and two Iceberg tables. It cannot deepen a type,
most changes of a compressed Avro block end in the decompressor, and those tables have no Delta checkpoint or Iceberg delete file.
