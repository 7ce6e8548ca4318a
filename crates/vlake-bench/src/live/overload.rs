//! `vlake-bench live --overload`: three times the peak rate, then 70% of it, for searches and appends.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_client::{Client, ClientError, CreateTableRequest, RowFormat};
use vlake_workload::RowSource;
use vlake_workload::live::{
    LiveTable, LoadOptions, Report, SearchSummary, Window, summarize_windows,
};

use super::{Arguments, create_load_options};
use crate::data::{FloatType, write_parquet};

const OVERLOAD_FACTOR: f64 = 3.0;
const NORMAL_FACTOR: f64 = 0.7;
const RECOVERY_SECONDS: u64 = 5;
/// The writers of each node that find the peak rate of appends.
const WRITERS_PER_NODE: usize = 32;
const APPEND_PAUSE: Duration = Duration::from_millis(50);

#[derive(Serialize)]
pub struct Output {
    searches: Overload,
    /// At 70% of the peak, with rebuilds back to back.
    searches_during_rebuilds: SearchSummary,
    published_generation_count: usize,
    appends: Overload,
    /// Of a table that starts empty, and outgrows its models.
    appends_to_new_table: Overload,
}

#[derive(Serialize)]
struct Overload {
    peak_rate: f64,
    /// Measured again afterwards. Appends enlarge their table, which changes what its index can absorb.
    later_peak_rate: Option<f64>,
    /// The accepted calls a second in the overload, over the peak rate.
    goodput_share: f64,
    /// Of the accepted calls: in the first second of the overload, and in the worst later one.
    first_second_p99_ms: f64,
    worst_later_p99_ms: f64,
    /// Calls that got neither an answer nor 429.
    failed_count: u64,
    /// The refusals in each second after the overload.
    recovery_refusal_counts: Vec<u64>,
}

impl Overload {
    /// `timeline` has one element for each second of the overload and of the recovery.
    fn new(peak_rate: f64, timeline: &[SearchSummary]) -> Self {
        let (overload, recovery) = timeline.split_at(timeline.len() - RECOVERY_SECONDS as usize);
        let answered_count: u64 = overload.iter().map(|second| second.answered_count).sum();
        let later_p99s = overload[1..].iter().map(|second| second.latency.p99_ms);
        Self {
            peak_rate,
            later_peak_rate: None,
            goodput_share: answered_count as f64 / overload.len() as f64 / peak_rate,
            first_second_p99_ms: overload[0].latency.p99_ms,
            worst_later_p99_ms: later_p99s.fold(0.0, f64::max),
            failed_count: timeline.iter().map(|second| second.failed_count).sum(),
            recovery_refusal_counts: recovery.iter().map(|second| second.refused_count).collect(),
        }
    }
}

pub async fn measure_overload(
    arguments: &Arguments,
    clients: &[Client],
    table: &mut LiveTable,
    peak_rate: f64,
) -> Result<Output> {
    let options = create_load_options(arguments, table);
    let overload_options = LoadOptions {
        queries_per_second: OVERLOAD_FACTOR * peak_rate,
        later_rate: Some((options.duration, NORMAL_FACTOR * peak_rate)),
        duration: options.duration + Duration::from_secs(RECOVERY_SECONDS),
        ..options.clone()
    };
    let searches =
        Overload::new(peak_rate, &run_searches(table, &overload_options).await?.timeline);
    let (duration, queries_per_second) = (options.duration, NORMAL_FACTOR * peak_rate);
    let rebuild_options =
        LoadOptions { queries_per_second, rebuilds_continuously: true, ..options };
    let report = run_searches(table, &rebuild_options).await?;
    table.wait_until_indexed().await?;
    let appends = measure_appends(arguments, clients, &arguments.target.table, duration).await?;
    let dimension = clients[0].get_table_status(&arguments.target.table).await?.dimension;
    let new_table = format!("{}-appends", arguments.target.table);
    clients[0].create_table(&CreateTableRequest::new(&new_table, dimension)).await?;
    let appends_to_new_table = measure_appends(arguments, clients, &new_table, duration).await;
    clients[0].drop_table(&new_table).await?;
    Ok(Output {
        searches,
        searches_during_rebuilds: report.searches,
        published_generation_count: report.publication_times.len(),
        appends,
        appends_to_new_table: appends_to_new_table?,
    })
}

async fn run_searches(table: &mut LiveTable, options: &LoadOptions) -> Result<Report> {
    let recording = table.run_load(options).await?;
    let report = table.check_recording(recording);
    eprint!("at {:.0}/s:\n{report}", options.queries_per_second);
    ensure!(report.violations.is_empty(), "{}", report.violations.join("\n"));
    Ok(report)
}

/// Appends files of `--file-rows` new rows to `table`. A data set that runs out of rows starts again.
async fn measure_appends(
    arguments: &Arguments,
    clients: &[Client],
    table: &str,
    duration: Duration,
) -> Result<Overload> {
    let dataset = Arc::new(arguments.data.open_dataset()?);
    let initial_status = clients[0].get_table_status(table).await?;
    let (file_row_count, next_row) =
        (arguments.file_rows.get(), Cell::new(initial_status.row_count as usize));
    let accepted_count = Cell::new(0);
    let append = |index: usize| {
        let (client, table, dataset) =
            (clients[index % clients.len()].clone(), table.to_owned(), dataset.clone());
        let start = next_row.replace(next_row.get() + file_row_count)
            % (dataset.get_row_count() - file_row_count + 1);
        let call = tokio::spawn(async move {
            let (rows, mut content) = (start..start + file_row_count, Vec::new());
            write_parquet(&*dataset, rows, FloatType::Float32, &mut content)
                .expect("a Vec takes any file");
            client.append(&table, RowFormat::Parquet, content.into(), None).await
        });
        let accepted_count = &accepted_count;
        async move {
            let result = call.await.expect("the client does not panic");
            accepted_count.update(|count| count + u64::from(result.is_ok()));
            result.map(drop)
        }
    };

    let writer_count = WRITERS_PER_NODE * clients.len();
    let peak_rate = measure_append_rate(writer_count, duration, append).await?;
    let mut overload = Overload::new(peak_rate, &offer_appends(peak_rate, duration, append).await);
    overload.later_peak_rate = Some(measure_append_rate(writer_count, duration, append).await?);
    let (file_count, accepted_count) = (
        clients[0].get_table_status(table).await?.file_count - initial_status.file_count,
        accepted_count.get(),
    );
    ensure!(
        (accepted_count..=accepted_count + overload.failed_count).contains(&file_count),
        "{accepted_count} appends were accepted, but the table has {file_count} more files"
    );
    Ok(overload)
}

/// Returns the appends a second of writers that each send one at a time. A table absorbs a burst
/// before its index limits the rate, so the first half of `duration` does not count.
async fn measure_append_rate<Append: Future<Output = Result<(), ClientError>>>(
    writer_count: usize,
    duration: Duration,
    append: impl Fn(usize) -> Append,
) -> Result<f64> {
    let (started_at, counted_time) = (Instant::now(), duration / 2..duration);
    let run_writer = async |index| {
        let mut count = 0;
        while started_at.elapsed() < duration {
            match append(index).await {
                Ok(()) => count += u32::from(counted_time.contains(&started_at.elapsed())),
                Err(ClientError::Api { status: 429, .. }) => sleep(APPEND_PAUSE).await,
                Err(error) => bail!(error),
            }
        }
        Ok(count)
    };
    let count: u32 = try_join_all((0..writer_count).map(run_writer)).await?.iter().sum();
    ensure!(count > 0, "no append was accepted in {:?}", duration / 2);
    Ok(f64::from(count) / (duration / 2).as_secs_f64())
}

/// Returns the appends of each second of the schedule.
async fn offer_appends<Append: Future<Output = Result<(), ClientError>>>(
    peak_rate: f64,
    duration: Duration,
    append: impl Fn(usize) -> Append,
) -> Vec<SearchSummary> {
    let (started_at, end) = (Instant::now(), duration + Duration::from_secs(RECOVERY_SECONDS));
    let send_times = std::iter::successors(Some(Duration::ZERO), |time| {
        let factor = if *time < duration { OVERLOAD_FACTOR } else { NORMAL_FACTOR };
        Some(*time + Duration::from_secs_f64(1.0 / (factor * peak_rate)))
    });
    let append = &append;
    let send_append = |(index, time): (usize, Duration)| async move {
        sleep_until(started_at + time).await;
        let result = append(index).await;
        (time.as_secs() as usize, started_at.elapsed() - time, result)
    };
    let mut calls: FuturesUnordered<_> =
        send_times.take_while(|time| *time < end).enumerate().map(send_append).collect();
    let mut windows = vec![Window::default(); end.as_secs() as usize];
    let mut first_refusals = BTreeMap::new();
    while let Some((second, latency, result)) = calls.next().await {
        match result {
            Ok(()) => windows[second].record_answer(latency),
            Err(error @ ClientError::Api { status: 429, .. }) => {
                windows[second].record_refusal();
                first_refusals.entry(second).or_insert(error);
            }
            Err(_) => windows[second].record_failure(latency),
        }
    }
    for (second, error) in first_refusals {
        eprintln!("first refused append of second {second}: {error}");
    }
    windows.chunks(1).map(summarize_windows).collect()
}
