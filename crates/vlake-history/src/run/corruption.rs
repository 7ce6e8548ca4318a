//! Records one history for each way of damaging each kind of stored object.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use super::files::{Corruption, copy_directory, corrupt_file, list_files, restore_directory};
use super::node::Node;
use super::recorder::CALL_TIMEOUT;
use super::session::Session;
use super::workload::Workload;
use super::{RunOptions, finish_history, load_table, rebuild_table, set_up_run};
use crate::history::{CacheState, Damage, Fault, History, Request, Search, WriteKind};
use crate::vectors::Query;

const TABLE: usize = 0;
const NODE_WITH_INDEXER: usize = 0;
const NODE_WITHOUT_INDEXER: usize = 1;
const RECOMPUTABLE_KINDS: [&str; 7] =
    ["base", "checkpoint", "delta", "file-index", "ids", "model", "paths"];

/// Builds a table that has every kind of object. For each kind and corruption, it then damages the
/// newest object or all of them in a copy of the store, restarts with an empty cache, and repeats
/// the same searches. `options` need a binary and a directory store.
pub async fn record_corruption_histories(options: &RunOptions) -> Result<Vec<History>> {
    let mut options = RunOptions { retention_seconds: 86_400, ..options.clone() };
    (options.local.serving_node_count, options.local.index_node_count) = (2, 0);
    ensure!(options.local.binary.is_some(), "the corruption check needs --binary");
    ensure!(options.store.is_none(), "the corruption check makes its own store; omit --store");
    let store = PathBuf::from(options.get_store_location().context("no store")?);
    let intact_store = options.output_directory.join("intact-store");
    let (workload, mut nodes) = set_up_run(&options).await?;
    let searches = build_table(&workload, &mut nodes, options.initial_row_count).await?;
    let intact_history = finish_history(&workload, &mut nodes).await?;
    let objects_by_kind = group_objects(&store, &intact_history.tables[TABLE].name)?;
    copy_directory(&store, &intact_store)?;

    let mut histories = Vec::new();
    let mut rng = workload.create_session().rng;
    for (kind, all_paths) in &objects_by_kind {
        let newest_path = &all_paths[all_paths.len() - 1..];
        for (corruption, paths) in [
            (Corruption::BitFlip, all_paths.as_slice()),
            (Corruption::BitFlipPerKib, newest_path),
            (Corruption::Truncation, newest_path),
        ] {
            restore_directory(&intact_store, &store)?;
            for path in paths {
                corrupt_file(&store.join(path), corruption, &mut rng)?;
            }
            let is_recomputable = RECOMPUTABLE_KINDS.contains(&kind.as_str());
            let description = format!("{corruption:?} in {} objects of kind {kind}", paths.len());
            eprintln!("{:.1?}: {description}", workload.recorder.get_time());
            let damage = Some(Damage { description, paths: paths.to_vec(), is_recomputable });
            *workload.recorder.lock_history() =
                History { damage, file_reads: Vec::new(), ..intact_history.clone() };
            workload.read_all_files().await?;
            use_damaged_table(&workload, &mut nodes, &searches, is_recomputable).await?;
            workload.read_all_files().await?;
            histories.push(finish_history(&workload, &mut nodes).await?);
        }
    }
    Ok(histories)
}

/// Leaves two generations, deltas, deletes and uncovered files, and returns searches that read
/// every row.
async fn build_table(
    workload: &Workload,
    nodes: &mut [Node],
    row_count: usize,
) -> Result<Vec<Search>> {
    let mut session = workload.create_session_on([NODE_WITHOUT_INDEXER]);
    load_table(workload, TABLE, row_count).await?;
    let old_snapshot = write_rows(workload, &mut session, 15).await?;
    rebuild_table(workload, TABLE).await;
    write_rows(workload, &mut session, 3).await?;
    workload.wait_for_status(TABLE, |status| status.uncovered_file_count == 0).await;
    session.request_with_retries(TABLE, Request::Gc).await;
    nodes[NODE_WITH_INDEXER].stop_process(Signal::TERM).await?;
    write_rows(workload, &mut session, 2).await?;

    let mut searches = Vec::new();
    let total_row_count = workload.get_row_count(TABLE) as u64;
    for serial in (0..total_row_count).rev().step_by(total_row_count as usize / 6) {
        let search = Search::new(Query::Row(serial));
        searches.extend([
            search,
            Search { k: 1000, ..search },
            Search { k: 1000, exact: true, ..search },
            Search { k: 100, rescore: true, reads_serial_column: true, ..search },
            Search { k: 100, snapshot: old_snapshot, ..search },
        ]);
    }
    run_searches(workload, &searches).await;
    Ok(searches)
}

/// Returns the snapshot of the last write.
async fn write_rows(
    workload: &Workload,
    session: &mut Session,
    round_count: usize,
) -> Result<Option<u64>> {
    let mut response = None;
    for _ in 0..round_count {
        for kind in [WriteKind::Delete, WriteKind::Upsert, WriteKind::Register, WriteKind::Append] {
            let write = workload.prepare_write(TABLE, kind, 20, true, &mut session.rng).await?;
            response = Some(session.send_and_wait(&write.message).await);
        }
    }
    Ok(response.and_then(|response| response.get_snapshot()))
}

/// Returns whether all searches of the newest snapshot succeeded.
async fn run_searches(workload: &Workload, searches: &[Search]) -> bool {
    let run_search = async |search: Search| {
        let mut session = workload.create_session_on([NODE_WITHOUT_INDEXER]);
        let response = session.request_and_wait(TABLE, Request::Search(search)).await;
        search.snapshot.is_some() || response.is_success()
    };
    let outcomes = stream::iter(searches.iter().copied()).map(run_search).buffer_unordered(8);
    outcomes.collect::<Vec<bool>>().await.into_iter().all(|is_success| is_success)
}

async fn use_damaged_table(
    workload: &Workload,
    nodes: &mut [Node],
    searches: &[Search],
    is_recomputable: bool,
) -> Result<()> {
    let mut session = workload.create_session_on([NODE_WITHOUT_INDEXER]);
    for node in [NODE_WITHOUT_INDEXER, NODE_WITH_INDEXER] {
        nodes[node].remove_fault(Fault::Kill(CacheState::Empty), &mut session.rng).await?;
        nodes[node].wait_until_ready().await?;
        run_searches(workload, searches).await;
        write_rows(workload, &mut session, 1).await?;
    }
    // An indexer must not turn damaged input into a wrong index.
    if !is_recomputable {
        session.request_and_wait(TABLE, Request::Rebuild).await;
    }
    let deadline = Instant::now() + if is_recomputable { CALL_TIMEOUT } else { Duration::ZERO };
    loop {
        sleep(Duration::from_millis(300)).await;
        if run_searches(workload, searches).await || Instant::now() > deadline {
            return Ok(());
        }
    }
}

/// Returns the paths of a table's objects, oldest first, by their kind: the extension, or else the
/// directory below the table's.
fn group_objects(store: &Path, table_name: &str) -> Result<BTreeMap<String, Vec<String>>> {
    let mut files = list_files(&store.join(table_name));
    files.extend(list_files(&store.join(format!("{table_name}-input"))));
    files.sort_by_cached_key(|file| file.metadata().and_then(|metadata| metadata.modified()).ok());
    let mut paths_by_kind: BTreeMap<String, Vec<String>> = BTreeMap::new();
    for file in files {
        let path = file.strip_prefix(store)?.to_str().context("a path is not UTF-8")?;
        let kind = match (path.strip_prefix(&format!("{table_name}/")), path.rsplit_once('.')) {
            (None, _) => "registered",
            (Some(_), Some((_, extension))) => extension,
            (Some(suffix), None) => suffix.split('/').next().unwrap_or(suffix),
        };
        paths_by_kind.entry(kind.to_owned()).or_default().push(path.to_owned());
    }
    Ok(paths_by_kind)
}
