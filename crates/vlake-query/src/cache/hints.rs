//! Warms the query nodes before a commit, so that no query waits for the store after it.
//!
//! A hint may be lost, repeated, or never followed by its commit. It only fills caches.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future;
use serde::{Deserialize, Serialize};
use vlake_catalog::{BaseRun, DataFile, DeltaRun, FoldRound, Generation, ObjectRef, Snapshot};
use vlake_cluster::{Address, Member, Role, Service, View};
use vlake_core::{Error, Priority, Result, SnapshotId};

use super::Cache;
use super::index_view::IndexView;
use super::residency::{ResidencyPriority, Swap};
use super::table::{self, TableState};
use super::uncovered_files::{compute_file_key, get_file_slot, is_broadcast};
use crate::admission::Context;
use crate::fan_out::{CALL_TIMEOUT, LongService};

const WARM_FILE: Service<FileHint, ()> = Service::new("query.warm_file.v2");
const WARM_INDEX: LongService<(Origin, Change), ()> = Service::new("query.warm_index.v3");
const WAIT_UNTIL_WARM: Service<(), ()> = Service::new("query.wait_until_warm.v1");

/// A larger file is left to be read from the store: on a peer connection it would delay queries.
const MAX_PUSHED_FILE_BYTES: usize = 16 << 20;

/// The state of a table that a message was written for.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Origin {
    table: Arc<str>,
    table_uuid: u128,
    snapshot: SnapshotId,
}

impl Origin {
    pub fn new(seen: &Snapshot) -> Self {
        let table = seen.get_table_name().into();
        Self { table, table_uuid: seen.get_uuid(), snapshot: seen.get_id() }
    }

    /// Returns the table with its head, which is not older than the origin.
    pub async fn load_head(
        &self,
        cache: &Arc<Cache>,
    ) -> Result<(Arc<TableState>, Arc<table::View>)> {
        let table = cache.follow_table(&self.table).await?;
        let head = match table.handle.get_cached_head() {
            Ok(head) if head.get_id() >= self.snapshot => head,
            _ => table.handle.get_fresh_head().await?,
        };
        if head.get_uuid() != self.table_uuid {
            return Err(Error::conflict(format!("table {:?} was created again", self.table)));
        }
        let view = table.get_view(cache, &head);
        Ok((table, view))
    }
}

#[derive(Serialize, Deserialize)]
struct FileHint {
    origin: Origin,
    file: DataFile,
    content: Bytes,
}

/// `model` identifies the generation that a run was encoded for.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Change {
    Delta {
        model: ObjectRef,
        delta: DeltaRun,
    },
    Base {
        model: ObjectRef,
        round: Option<FoldRound>,
        shard: usize,
        base: BaseRun,
    },
    Generation {
        build_id: Option<SnapshotId>,
        generation: Box<Generation>,
    },
    /// The pending generation is calibrated, and its commit follows.
    Swap {
        model: ObjectRef,
    },
}

pub(crate) fn register_services(cache: &Arc<Cache>) {
    cache.peers.register_handler(&WARM_FILE, cache, receive_file);
    cache.peers.register_long_handler(&WARM_INDEX, cache, receive_change);
    cache.peers.register_handler(&WAIT_UNTIL_WARM, cache, |cache, ()| async move {
        cache.wait_until_warm(ResidencyPriority::Refines).await;
        Ok(())
    });
}

pub(crate) async fn send_file(cache: &Cache, seen: &Snapshot, file: &DataFile, content: Bytes) {
    if content.len() > MAX_PUSHED_FILE_BYTES {
        return;
    }
    let members = cache.peers.cluster.get_view();
    let holders = match is_broadcast(cache, &members, seen) {
        true => list_query_nodes(&members),
        false => {
            let replica_count = cache.resources.options.replica_count;
            members.select_holders(Role::Query, compute_file_key(file), replica_count)
        }
    };
    let hint = FileHint { origin: Origin::new(seen), file: file.clone(), content };
    let call = |peer| cache.peers.call_while_reachable(peer, &WARM_FILE, &hint, CALL_TIMEOUT);
    call_members(holders, call).await;
}

/// Goes to all query nodes, because any of them may have the memory to hold every shard.
pub(crate) async fn send_change(cache: &Cache, seen: &Snapshot, change: Change) {
    let hint = (Origin::new(seen), change);
    let members = cache.peers.cluster.get_view();
    let call = |peer| cache.peers.call_until_done(peer, &WARM_INDEX, hint.clone());
    call_members(list_query_nodes(&members), call).await;
}

pub(crate) async fn wait_for_peers(cache: &Cache, timeout: Duration) {
    let members = cache.peers.cluster.get_view();
    let mut peers = list_query_nodes(&members);
    peers.retain(|peer| {
        cache.peers.is_query_node && peer.address != *cache.peers.cluster.get_address()
    });
    let call = |peer| cache.peers.call_while_reachable(peer, &WAIT_UNTIL_WARM, &(), timeout);
    call_members(peers, call).await;
}

fn list_query_nodes(members: &View) -> Vec<&Member> {
    members.filter_members(Role::Query).collect()
}

async fn call_members<'a, Call: Future<Output = Result<()>>>(
    members: Vec<&'a Member>,
    call_peer: impl Fn(&'a Address) -> Call,
) {
    let mut calls = Vec::new();
    for Member { address, .. } in members {
        let call = call_peer(address);
        calls.push(async move {
            if let Err(error) = call.await {
                tracing::debug!(peer = %address, %error, "peer did not warm its caches");
            }
        });
    }
    future::join_all(calls).await;
}

async fn receive_file(cache: Arc<Cache>, hint: FileHint) -> Result<()> {
    let FileHint { origin, file, content } = hint;
    // Many writers can send faster than a node decodes. Without the hint, it reads the file later.
    let budget = &cache.loader.budgets.pushed_files;
    let Some(_memory) = budget.try_reserve(content.len().min(budget.get_capacity_bytes())) else {
        return Ok(());
    };
    // The file depends on the table's settings only, so any of its snapshots will do.
    let (table, head) = Origin { snapshot: 0, ..origin }.load_head(&cache).await?;
    let slot = get_file_slot(&cache, head.snapshot.get_uuid(), &file);
    table.retain_pushed_file(slot.clone());
    let context = Context::new(&cache.resources, Priority::Foreground);
    slot.load(&context, &head, &file, Some(content.clone())).await?;
    slot.load_attributes(&context, &head, &file, Some(content)).await
}

async fn receive_change(cache: Arc<Cache>, (origin, change): (Origin, Change)) -> Result<()> {
    let (table, head) = origin.load_head(&cache).await?;
    // Searches scan the rows of a late delta exactly, unless those are pending. So only then can it wait.
    let is_pending_delta = matches!(&change, Change::Delta { delta, .. }
        if head.snapshot.count_visible_files(delta.file_ids.start) == 0);
    let priority = if is_pending_delta { Priority::Background } else { Priority::Foreground };
    let context = Context::new(&cache.resources, priority);
    let create_pending_index =
        |generation| Arc::new(IndexView::new(&cache, &head.snapshot, Arc::new(generation), true));
    // The current generation comes first.
    let find_index = |model: &ObjectRef| {
        let current = table.get_head_view(&cache).and_then(|view| view.index.clone());
        let mut indexes = current.into_iter().chain(table.list_pending_indexes());
        let index = indexes.find(|index| index.generation.model == *model);
        index.ok_or_else(|| Error::conflict(format!("model {:?} is not in use", model.path)))
    };
    let extend_overlays = async |model: &ObjectRef, next_delta: Option<&DeltaRun>| {
        let folds = table.list_pending_folds();
        find_index(model)?.extend_resident_overlays(&context, &folds, next_delta).await
    };
    // Nothing would release the view of a hint that arrives after its fold round or build has ended.
    match change {
        Change::Delta { model, delta } => extend_overlays(&model, Some(&delta)).await,
        Change::Base { model, round, shard, base } => {
            let mut generation = Generation::clone(&find_index(&model)?.generation);
            if generation.fold_round != round {
                return Err(Error::conflict(format!("the fold round of shard {shard} has ended")));
            }
            Arc::make_mut(&mut generation.bases)[shard] = base;
            let index = create_pending_index(generation);
            table.retain_pending_index(Some(shard), index.clone());
            cache.wait_for_slots(&index.slots[shard..=shard]).await?;
            // Deltas may have been published during the load.
            extend_overlays(&model, None).await
        }
        Change::Generation { build_id, generation } => {
            if head.snapshot.get_build().map(|build| build.id) != build_id {
                return Err(Error::conflict("the build of the generation has ended"));
            }
            // A repeated hint keeps the view, from which those of a running calibration derive.
            let is_same = |index: &Arc<IndexView>| {
                index.get_build_id() == build_id && *index.generation == *generation
            };
            let index = table.get_pending_generation().filter(is_same);
            let index = index.unwrap_or_else(|| create_pending_index(*generation));
            table.retain_pending_index(None, index.clone());
            // Every node routes, whether or not it holds a shard.
            index.load_model(&Context::new(&cache.resources, Priority::Background)).await?;
            cache.wait_for_slots(&index.slots).await
        }
        Change::Swap { model } => {
            let (Some(current), next) = (&head.index, find_index(&model)?) else { return Ok(()) };
            table.begin_swap(Swap::new(&cache, &table, [current, &next]));
            cache.wait_for_slots(&next.slots).await
        }
    }
}
