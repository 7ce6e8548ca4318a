//! vlake's benchmarks. Each prints its progress to stderr and its result as JSON to stdout.
//! `docs/performance.md` gives the commands behind the published figures.
#![allow(clippy::disallowed_methods)]

mod build;
mod bulk_load;
mod catalog;
mod cold_reads;
mod data;
mod embedded;
mod generate;
mod generated_parquet;
mod import;
mod lifetime;
mod live;
mod paths;
mod scale;
mod static_search;
mod test_store;

use anyhow::Result;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: vlake_allocator::Allocator = vlake_allocator::Allocator;

#[derive(Parser)]
#[command(about = "vlake's benchmarks")]
enum Command {
    /// Writes a synthetic data set as .npy files.
    Generate(generate::Arguments),
    /// Builds a table and searches it in process, one query a call.
    Static(static_search::Arguments),
    /// Searches a cluster over HTTP during appends, deletes and rebuilds, and checks the answers.
    Live(Box<live::Arguments>),
    /// Runs one host's part of the live benchmark on many machines, from the load to the recall.
    Scale(Box<scale::Arguments>),
    /// Serves S3 on loopback, with generated Parquet files that take no disk space.
    TestStore(test_store::Arguments),
    /// Runs a scale model of the production table through months of writes, folds and a rebuild.
    Lifetime(lifetime::Arguments),
    /// Times large k, batches, exact, pinned and other searches.
    Paths(paths::Arguments),
    /// Times default searches on a node whose memory is a fraction of the index.
    MemoryLimit(paths::memory_limit::Arguments),
    /// Appends one part of a table's rows to a running cluster.
    Load(live::load::Arguments),
    /// Writes one part of a table's rows into a store, as Parquet files to register.
    WriteFiles(import::Arguments),
    /// Searches a cluster while a bulk load fills or multiplies its table.
    BulkLoad(bulk_load::Arguments),
    /// Measures the time, CPU and peak memory of index builds on a local cluster.
    Build(build::Arguments),
    /// Measures the index bytes that a long ingest writes, in simulated time.
    Amplification(build::amplification::Arguments),
    /// Measures the latency of many concurrent appends on a local cluster, during rebuilds.
    Commits(catalog::commits::Arguments),
    /// Measures commits, searches, a cold start and GC on a table with millions of files.
    Files(catalog::files::Arguments),
    /// Measures the CPU time of catalog calls.
    Catalog(catalog::micro::Arguments),
    /// Compares the store reads of a cold search with those of per-file and split indexes.
    ColdReads(cold_reads::Arguments),
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Generate(arguments) => generate::write_dataset(&arguments),
        Command::Static(arguments) => static_search::run_benchmark(&arguments),
        Command::Live(arguments) => live::run_benchmark(&arguments),
        Command::Scale(arguments) => scale::run_host(&arguments),
        Command::TestStore(arguments) => test_store::serve_store(&arguments),
        Command::Lifetime(arguments) => lifetime::run_benchmark(&arguments),
        Command::Paths(arguments) => paths::run_benchmark(&arguments),
        Command::MemoryLimit(arguments) => paths::memory_limit::run_benchmark(&arguments),
        Command::Load(arguments) => live::load::load_part(&arguments),
        Command::WriteFiles(arguments) => import::write_part(&arguments),
        Command::BulkLoad(arguments) => bulk_load::run_benchmark(&arguments),
        Command::Build(arguments) => build::run_benchmark(&arguments),
        Command::Amplification(arguments) => build::amplification::run_benchmark(&arguments),
        Command::Commits(arguments) => catalog::commits::run_benchmark(&arguments),
        Command::Files(arguments) => catalog::files::run_benchmark(&arguments),
        Command::Catalog(arguments) => catalog::micro::run_benchmark(&arguments),
        Command::ColdReads(arguments) => cold_reads::run_benchmark(&arguments),
    }
}
