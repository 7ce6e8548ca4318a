//! `vlake-bench load`: fills a table from several machines, for `live --loaded`.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use serde_json::json;
use vlake_workload::live::LiveTable;

use super::TargetArguments;
use crate::data::DataArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of rows of all parts together.
    #[arg(long)]
    rows: usize,
    #[arg(long, default_value = "1000")]
    file_rows: NonZeroUsize,
    /// The part that this process appends, counted from 0.
    #[arg(long, default_value_t = 0)]
    part: usize,
    #[arg(long, default_value = "1")]
    part_count: NonZeroUsize,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    data: DataArguments,
}

#[tokio::main]
pub async fn load_part(arguments: &Arguments) -> Result<()> {
    let dataset = Arc::new(arguments.data.open_dataset()?);
    let mut table = LiveTable::create(arguments.target.create_target(), dataset).await?;
    let get_first_row = |part: usize| arguments.rows * part / arguments.part_count;
    let (rows, start) =
        (get_first_row(arguments.part)..get_first_row(arguments.part + 1), Instant::now());
    table.load_rows(rows.clone(), arguments.file_rows.get()).await?;
    let output = json!({
        "row_count": rows.len(),
        "load_seconds": start.elapsed().as_secs_f64(),
        "refusal_count": table.get_refusal_count(),
        "max_attempt_seconds": table.get_max_attempt_duration().as_secs_f64(),
    });
    println!("{output}");
    Ok(())
}
