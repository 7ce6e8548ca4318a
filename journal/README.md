# Journal

One entry for each design decision: the problem, the options that were tried, and what failed. Figures are those of the time of
the decision; [Performance](../docs/performance.md) has the current ones.

## Commits and the catalog

- [The catalog: a log of changes, against Iceberg, Delta and Lance](catalog-log.md)
- [The layers of the catalog](catalog-layers.md)
- [Freshness probes that stay cheap](catalog-freshness.md)
- [Garbage collection that does not grow with the table](catalog-gc.md)
- [Commits on a saturated store](commit-forwarding.md)
- [A damaged checkpoint](checkpoint-damage.md)
- [A node on a copy of the store](store-copies.md)
- [Proofs of the store that do not grow with the square of the nodes](store-proofs.md)
- [Idle tables](idle-tables.md)
- [Removing files](file-removal.md)
- [Following Delta and Iceberg tables](lake-sync.md)
- [Purge](purge.md)
- [Format version 4: tagged fields and one upgrade](format-4.md)
- [Format version 5: one entry, and a wait that survives an outage](format-5.md)
- [Activation of tables, and the automatic upgrade](activation.md)
- [The committer's role moves with the log](committer-hand-over.md)
- [Writers that cannot reach each other share log entries](commit-helping.md)
- [The store requests of an append](append-request-chain.md)
- [Bounded decoders for the metadata of lake tables](bounded-decoders.md)
- [Symbolic links and the paths of a token](path-scopes.md)
- [What a panic does outside a request](panics.md)
- [Binding a table to its source](source-binding.md)
- [Loads in the log](loads.md)
- [Cache leases](cache-leases.md)
- [The completion of a purge](purge-completion.md)
- [Updates, deletes by filter, counts and scans](row-changes.md)
- [The types of updated values, and of columns whose files disagree](column-types.md)
- [Locks on rows](row-locks.md)
- [Tens of millions of tombstones](tombstone-filters.md)

## Stores and data files

- [Store access and the disk cache](store-access.md)
- [Commits on a store with slow links](store-pacing.md)
- [Appends that saturate the store](write-admission.md)
- [Reading and validating Parquet](parquet-access.md)
- [The exact scan of uncovered files](exact-scan.md)
- [Searches that block the store](shared-scan.md)
- [One store limiter, and hedging](store-limiter.md)
- [MinIO's key locks](key-locks.md)
- [Durable writes on MinIO](minio-durability.md)
- [Confirming a flush on MinIO](minio-flush-confirmation.md)
- [Commits on a MinIO whose writes are slow](minio-slow-writes.md)
- [Write admission by the committer](write-admission-by-the-committer.md)
- [Reading `columns`](column-reads.md)
- [Files from a data lake](lake-directories.md)
- [What a node checks of an S3-compatible server, and how it adapts](store-check.md)
- [A file's identity is never guessed](file-identity.md)
- [The metadata of stored Parquet files](parquet-metadata.md)
- [A filter on an attribute that no file has](absent-attributes.md)
- [Importing millions of files](import.md)
- [Azure Blob Storage](azure.md)

## The index and its search

- [Layout of the index artifacts](artifact-layout.md)
- [Scan codes and their kernel](scan-codes.md)
- [Small cells with coded centroids](small-cells.md)
- [Better clusters from the same tree](cluster-quality.md)
- [The stop rule](stop-rule.md)
- [The cost of searches among deleted rows and near-duplicates](deleted-neighbors.md)
- [Flat queries, deleted results and drift](flat-queries.md)
- [Searching a cosine query at a greater length](query-stretch.md)
- [The CPU time of a search in large tables](search-cost.md)
- [A seed round, then one fused round](seed-round.md)
- [A scan bound that holds on any data](scan-bound.md)
- [Precision that follows the data](code-precision.md)
- [Query axes](query-axes.md)
- [Routing at 2 million clusters](routing.md)
- [Row links](row-links.md)
- [Recall against exact ground truth](ground-truth.md)
- [An independent search for recall failures](recall-search.md)
- [A search that checks its own pruning](self-checks.md)
- [One scan bit or two, and query axes on disk](scan-bits.md)
- [Memory stalls in a search](memory-stalls.md)
- [Where the index keeps attribute values](attribute-storage.md)
- [Recall and cost of filtered searches](filtered-search.md)
- [The types of attributes](attribute-types.md)
- [The id index](id-index.md)
- [Two search paths](search-paths.md)
- [The margin of a class](class-margin.md)
- [The first classes of a table](first-classes.md)
- [What outliers cost a table that learns](outlier-cost.md)
- [What the fixes of recall and of the write path cost the main job](cost-of-recall-fixes.md)
- [A measurement that represents the searches](representative-recall.md)
- [Filters with long lists](list-filters.md)
- [A row goes to its nearest cell](cell-assignment.md)
- [The instructions of a calibrated search](search-instructions.md)
- [Flat scans, and what bounds a calibrated search](flat-scan.md)
- [A search on AVX-512](search-on-avx512.md)
- [The bound of outliers on the calibrated path](outlier-bound.md)
- [How the cost of cross-modal queries grows](cross-modal-growth.md)
- [A search on AVX-512](search-on-avx512.md)

## Building the index

- [Sharing a rebuild among index nodes](rebuild-tasks.md)
- [Sampling without a full pass](rebuild-sampling.md)
- [Building within a memory limit](build-memory.md)
- [A faster build](build-speed.md)
- [Tasks that grow with the table](shuffle-sizing.md)
- [A rebuild routes each row once](kept-routes.md)
- [A rebuild that waits for its uploads](build-overlap.md)
- [Rebuilding on cores that also serve searches](build-priority.md)
- [Publishing a rebuild while the query nodes are saturated](busy-rebuild.md)
- [A table that grows severalfold at once](bulk-load.md)
- [Bounding write amplification](write-amplification.md)
- [No task that grows with the table](bounded-work.md)
- [One plan for maintenance, and rebuilds for drift](maintenance-plan.md)

## Serving

- [The query path](query-path.md)
- [Searching from the disk cache](disk-cache-reads.md)
- [Reads of the cache disk that do not return](hung-cache-reads.md)
- [Merging the reads of a cold search](merged-reads.md)
- [Loading shards without a stampede](warm-up.md)
- [Dividing the memory limit](memory-limit.md)
- [The memory of what is parsed from a body](request-memory.md)
- [The memory of deleted positions](deleted-positions.md)
- [The memory of open tables](open-tables.md)
- [The long ids and attributes of a search's candidates](long-values-of-candidates.md)
- [An inactivity timeout for calls whose work has no fixed size](inactivity-timeout.md)
- [Stalls below capacity](stalls.md)
- [Disk stalls, and the failed history checks](disk-stalls.md)
- [The history check on a congested store](congested-store.md)
- [The cost around a search](http-overhead.md)
- [Where the rows of deltas are kept](delta-residency.md)
- [One plan for all index memory, and shared loads](index-memory-plan.md)
- [One deadline, and one queue for each resource](overload-control.md)
- [Costly searches beside ordinary ones](search-scheduling.md)
- [Keeping an answer across commits](kept-answers.md)
- [A generation swap without memory for two](generation-swap.md)
- [A new node that serves early, and fewer cache files](scale-out.md)

## The cluster

- [Peer transport and membership](peer-transport.md)
- [The calls of concurrent searches in one write](call-batches.md)
- [Zones, and what bounds a search on many machines](zones.md)
- [Nodes that are slow, but alive](slow-nodes.md)
- [Choosing between replicas, and the tail of a search that fans out](replica-choice.md)
- [Overload of a cluster that fans out](fan-out-overload.md)
- [One peer limit and one retry budget](peer-limit.md)
- [One loop for the calls of a round](flat-dispatch.md)
- [Neighboring shards on one owner](shard-groups.md)
- [What a peer call costs, and matrices that are not in a cache](wake-ups.md)
- [A sharded live table on one machine](sharded-live.md)
- [The loss of a node under load](failover.md)
- [A node on cores that other processes saturate](starved-nodes.md)

## Clients

- [The Python client](python-client.md)
- [Files and arguments as users give them](user-input.md)
- [Backups, sources and standalone nodes](backup.md)
- [Aliases](aliases.md)
- [One namespace for tables and aliases](table-names.md)
- [The asyncio client](async-client.md)
- [Groups, pages and distance limits of a search](result-options.md)
- [Tokens for some tables](scoped-tokens.md)

## Tests and measurements

- [CI in concurrent jobs](concurrent-ci.md)
- [Tests that were weakened, and their state](weakened-tests.md)
- [Open bugs and their tests](open-bugs.md)
- [Deterministic simulation](simulation.md)
- [The scripts of earlier testers, and the stores of earlier releases](reproduction-scripts.md)
- [The black-box history check](history-check.md)
- [The main job, and how it is measured](main-job.md)
- [Why the recall fixes slowed the main job](main-job-regression.md)
- [The baseline](baseline.md)
- [Comparing with other indexes](peer-comparison.md)
- [A benchmark for billions of rows on small machines](scale-run.md)
- [Where the time goes, on 4 billion rows](time-budget.md)
- [4 billion rows again, with a cell map](scale-run-cell-map.md)
- [Where the time goes, on a sharded table of 768 dimensions](time-budget-768.md)
- [100 million rows of 768 dimensions on many machines](scale-run-768.md)
- [The live job on one node, beside the baseline](measurements/live-job.md)
- [The final check of the promises, for 0.5](final-check-0.5.md)
- [The same for 0.4](final-check.md)
- [Long fault runs before release 0.3](long-fault-runs.md)
- [Speed and targets before release 0.3](earlier-performance.md)

## Measurements of earlier commits

Each page has the method, the full command and the results.

| Subject | Program |
| --- | --- |
| [The speed and memory of a build](measurements/build.md) | `vlake-bench build`, `bulk-load` and `amplification` |
| [Commits, and tables of many files](measurements/catalog.md) | `vlake-bench commits`, `files` and `catalog` |
| [Many nodes](measurements/cluster.md) | `vlake-bench load` and `live --address` |
| [Faults, overload and skew](measurements/faults.md) | `vlake-bench live` with `--event`, `--overload` or `--viral-fraction` |
| [Filters, lookups and interfaces](measurements/filters.md) | `filtered_search.py`, `id_lookups.py` and `compare_interfaces.py` in `benchmarks/` |
| [Appends and reads of data files](measurements/ingest.md) | `benchmarks/ingest.py` |
| [150 days in the life of a table](measurements/lifetime.md) | `vlake-bench lifetime` |
| [Kinds of search, little memory and cold caches](measurements/queries.md) | `vlake-bench paths`, `memory-limit` and `cold-reads` |
| [Routing among 2 million clusters](measurements/routing.md) | The example `routing` of `vlake-index` |
| [The scan against the memory bandwidth](measurements/scan.md) | The example `scan_bandwidth` of `vlake-vector` |
| [One hour under load](measurements/soak.md) | `benchmarks/soak.py` |
| [The cost of recall](measurements/recall.md) | |
| [The sizing model, and its checks](measurements/sizing.md) | |

## Bugs

Each file in `bugs/` says who found one bug, how it showed, its cause, its fix with the cost, and its test. [Their index](bugs/README.md) is by area, and the
[manual](../docs/known-issues.md) lists the open ones.
