//! Fills the table before a run.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, Stream, StreamExt, stream};
use serde::Serialize;
use tokio::time::{sleep, timeout};
use vlake_client::{Client, ClientError, ClientOptions, SearchRequest};
use vlake_workload::live::{History, LiveTable, Target};
use vlake_workload::{Dataset, RowSource};

use super::Arguments;
use crate::import::{IMPORT_DIRECTORY, ImportFiles};

const DEFAULT_ROW_COUNT: usize = 1_000_000;
const SETUP_QUERY_COUNT: usize = 1000;
const SETUP_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default, Serialize)]
pub struct SetupReport {
    /// The time of the appends or registrations.
    load_seconds: f64,
    /// From the first append or registration until the index covers all files.
    covered_seconds: f64,
    /// The searches of `--setup-rate` that were sent, answered in time, and refused with 429.
    setup_search_count: usize,
    setup_answer_count: usize,
    setup_refusal_count: usize,
}

#[derive(PartialEq)]
enum SearchOutcome {
    Answered,
    Refused,
    Failed,
}

pub async fn prepare_table(
    arguments: &Arguments,
    target: Target,
) -> Result<(LiveTable, SetupReport)> {
    let dataset = Arc::new(arguments.data.open_dataset()?);
    let initial_count = dataset.select_initial_row_count(arguments.rows, DEFAULT_ROW_COUNT)?;
    if let Some(history) = read_history(arguments, initial_count)? {
        let table = LiveTable::open(target, dataset, history)?;
        if table.get_status().await?.generation.is_none() || arguments.no_rebuilds {
            table.wait_until_indexed().await?;
        }
        return Ok((table, SetupReport::default()));
    }
    let mut paths = None;
    if let Some(float_type) = arguments.adopt {
        let store = arguments.cluster.store.as_ref().context("--adopt needs --store")?;
        let files = ImportFiles::new(store, dataset.clone(), float_type)?;
        paths = Some(files.write(IMPORT_DIRECTORY, 0..initial_count, arguments.file_rows).await?);
    }
    let start = Instant::now();
    let searches = create_searches(&target, &dataset, arguments.setup_rate)?;
    let mut table = LiveTable::create(target, dataset).await?;
    let row_count = table.get_status().await?.row_count;
    ensure!(row_count == 0, "the table already has {row_count} rows; pass --history or --loaded");
    let load = async {
        match paths {
            None => table.load_rows(0..initial_count, arguments.file_rows.get()).await?,
            Some(paths) => table.register_files(&paths, initial_count).await?,
        }
        let load_seconds = start.elapsed().as_secs_f64();
        eprintln!("loaded {initial_count} rows in {load_seconds:.1} s");
        save_history(arguments, &table)?;
        table.wait_until_indexed().await?;
        anyhow::Ok((load_seconds, start.elapsed().as_secs_f64()))
    };
    let mut searches = searches.take_until(Box::pin(load)).buffer_unordered(usize::MAX);
    let outcomes: Vec<SearchOutcome> = searches.by_ref().collect().await;
    let times = searches.into_inner().take_result().expect("the searches end with the load");
    let (load_seconds, covered_seconds) = times?;
    eprintln!("indexed after {covered_seconds:.1} s");
    let count_outcomes = |expected| outcomes.iter().filter(|it| **it == expected).count();
    let report = SetupReport {
        load_seconds,
        covered_seconds,
        setup_search_count: outcomes.len(),
        setup_answer_count: count_outcomes(SearchOutcome::Answered),
        setup_refusal_count: count_outcomes(SearchOutcome::Refused),
    };
    Ok((table, report))
}

/// An endless stream of `rate` searches a second.
fn create_searches(
    target: &Target,
    dataset: &Dataset,
    rate: u32,
) -> Result<impl Stream<Item = impl Future<Output = SearchOutcome> + use<>> + Unpin + use<>> {
    let options = ClientOptions { token: target.token.clone(), ..ClientOptions::default() };
    let client = Client::with_options(&format!("http://{}", target.addresses[0]), options)?;
    let (table, queries) = (
        target.table.clone(),
        dataset.read_rows(0..SETUP_QUERY_COUNT.min(dataset.get_row_count())),
    );
    let create_search = move |index: usize| {
        let (client, table) = (client.clone(), table.clone());
        let request = SearchRequest::new(queries.row(index % queries.nrows()).to_vec(), 10);
        async move {
            match timeout(SETUP_SEARCH_TIMEOUT, client.search(&table, &request)).await {
                Ok(Ok(_)) => SearchOutcome::Answered,
                Ok(Err(ClientError::Api { status: 429, .. })) => SearchOutcome::Refused,
                _ => SearchOutcome::Failed,
            }
        }
    };
    let interval = Duration::from_secs(1).checked_div(rate).unwrap_or(Duration::MAX);
    let ticks = stream::iter(0..).then(move |index| sleep(interval).map(move |()| index));
    Ok(ticks.map(create_search).boxed())
}

/// Returns `None` if the table is yet to be created.
fn read_history(arguments: &Arguments, loaded_row_count: usize) -> Result<Option<History>> {
    if let Some(path) = arguments.history.as_ref().filter(|path| path.exists()) {
        return Ok(Some(serde_json::from_slice(&fs::read(path)?)?));
    }
    let mut history = History::default();
    history.record_append(loaded_row_count, 0);
    Ok(arguments.loaded.then_some(history))
}

pub fn save_history(arguments: &Arguments, table: &LiveTable) -> Result<()> {
    if let Some(path) = &arguments.history {
        fs::write(path, serde_json::to_vec(table.get_history())?)?;
    }
    Ok(())
}
