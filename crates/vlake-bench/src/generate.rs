//! `vlake-bench generate`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use rayon::prelude::*;
use vlake_workload::{CHUNK_ROW_COUNT, Generator, Stream, Vectors, npy};

const QUERY_COUNT: usize = 2000;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    rows: usize,
    #[arg(long)]
    dimension: NonZeroUsize,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Gets base.npy, queries.npy and queries_cross_modal.npy.
    #[arg(long)]
    output_directory: PathBuf,
    /// The number of queries of each class.
    #[arg(long, default_value_t = QUERY_COUNT)]
    queries: usize,
    /// Generates cross-modal queries whose cost grows with the table as that of real captions does.
    #[arg(long)]
    hard_cross_modal: bool,
}

pub fn write_dataset(arguments: &Arguments) -> Result<()> {
    let dimension = arguments.dimension.get();
    let generator = Generator::new(arguments.seed, dimension)
        .with_hard_cross_modal_queries(arguments.hard_cross_modal);
    std::fs::create_dir_all(&arguments.output_directory)?;
    for (name, stream, row_count) in [
        ("base.npy", Stream::Base, arguments.rows),
        ("queries.npy", Stream::Query, arguments.queries),
        ("queries_cross_modal.npy", Stream::CrossModalQuery, arguments.queries),
    ] {
        let mut values = vec![0.0; row_count * dimension];
        values.par_chunks_mut(CHUNK_ROW_COUNT * dimension).enumerate().for_each(
            |(index, chunk)| {
                let start = index * CHUNK_ROW_COUNT;
                let rows = generator.generate_rows(stream, start..start + chunk.len() / dimension);
                chunk.copy_from_slice(rows.as_slice().expect("rows are row-major"));
            },
        );
        let rows = Vectors::from_shape_vec((row_count, dimension), values)?;
        npy::write_array(&arguments.output_directory.join(name), &rows)?;
    }
    Ok(())
}
