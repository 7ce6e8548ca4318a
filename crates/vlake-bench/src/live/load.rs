//! `vlake-bench load`: fills a table from several machines, for `live --loaded`.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use serde_json::json;
use vlake_workload::live::LiveTable;

use super::TargetArguments;
use crate::data::{DataArguments, PartArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    part: PartArguments,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    data: DataArguments,
}

#[tokio::main]
pub async fn load_part(arguments: &Arguments) -> Result<()> {
    let dataset = Arc::new(arguments.data.open_dataset()?);
    let mut table = LiveTable::create(arguments.target.create_target(), dataset).await?;
    let (rows, start) = (arguments.part.get_rows(), Instant::now());
    table.load_rows(rows.clone(), arguments.part.file_rows.get()).await?;
    let output = json!({
        "row_count": rows.len(),
        "load_seconds": start.elapsed().as_secs_f64(),
        "refusal_count": table.get_refusal_count(),
        "max_attempt_seconds": table.get_max_attempt_duration().as_secs_f64(),
    });
    println!("{output}");
    Ok(())
}
