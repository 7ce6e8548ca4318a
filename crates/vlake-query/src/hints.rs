//! Warms the query nodes before a commit, so that no query waits for the store after it.
//!
//! A hint may be lost, repeated, or never followed by its commit. It only fills caches.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future;
use serde::{Deserialize, Serialize};
use vlake_catalog::{BaseRun, DataFile, DeltaRun, Generation, ObjectRef, Snapshot};
use vlake_cluster::{Address, Member, Role, Service, View};
use vlake_core::{Error, Priority, Result, SnapshotId};

use crate::context::Context;
use crate::engine::Engine;
use crate::fan_out::CALL_TIMEOUT;
use crate::index_view::IndexView;
use crate::residency::Need;
use crate::table::{self, TableState};
use crate::uncovered::{compute_file_key, get_file_slot, is_broadcast};

const WARM_FILE: Service<FileHint, ()> = Service::new("query.warm_file.v1");
const WARM_INDEX: Service<(Origin, Change), ()> = Service::new("query.warm_index.v1");
const WAIT_UNTIL_WARM: Service<(), ()> = Service::new("query.wait_until_warm.v1");

/// A larger file is left to be read from the store: on a peer connection it would delay queries.
const MAX_PUSHED_FILE_BYTES: usize = 16 << 20;

/// The state of a table that a message was written for.
#[derive(Serialize, Deserialize)]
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
        engine: &Arc<Engine>,
    ) -> Result<(Arc<TableState>, Arc<table::View>)> {
        let table = engine.open_table(&self.table).await?;
        let head = match table.handle.get_cached_head() {
            Ok(head) if head.get_id() >= self.snapshot => head,
            _ => table.handle.get_fresh_head().await?,
        };
        if head.get_uuid() != self.table_uuid {
            return Err(Error::conflict(format!("table {:?} was created again", self.table)));
        }
        let view = table.get_view(engine, &head);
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
#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Delta { model: ObjectRef, delta: DeltaRun },
    Base { model: ObjectRef, shard: usize, base: BaseRun },
    Generation(Generation),
}

pub(crate) fn register_services(engine: &Arc<Engine>) {
    engine.register_handler(&WARM_FILE, receive_file);
    engine.register_handler(&WARM_INDEX, receive_change);
    engine.register_handler(&WAIT_UNTIL_WARM, |engine, ()| async move {
        engine.wait_until_warm(Need::Owned).await;
        Ok(())
    });
}

pub(crate) async fn send_file(engine: &Engine, seen: &Snapshot, file: &DataFile, content: Bytes) {
    if content.len() > MAX_PUSHED_FILE_BYTES {
        return;
    }
    let members = engine.cluster.get_view();
    let holders = match is_broadcast(engine, &members, seen) {
        true => list_query_nodes(&members),
        false => {
            let replica_count = engine.options.replica_count;
            members.select_holders(Role::Query, compute_file_key(file), replica_count)
        }
    };
    let hint = FileHint { origin: Origin::new(seen), file: file.clone(), content };
    call_members(engine, holders, &WARM_FILE, &hint, CALL_TIMEOUT).await;
}

/// Goes to all query nodes, because any of them may have the memory to hold every shard.
pub(crate) async fn send_change(engine: &Engine, seen: &Snapshot, change: Change) {
    let hint = (Origin::new(seen), change);
    let members = engine.cluster.get_view();
    call_members(engine, list_query_nodes(&members), &WARM_INDEX, &hint, CALL_TIMEOUT).await;
}

pub(crate) async fn wait_for_peers(engine: &Engine, timeout: Duration) {
    let members = engine.cluster.get_view();
    let mut peers = list_query_nodes(&members);
    peers.retain(|peer| engine.is_query_node && peer.address != *engine.cluster.get_address());
    call_members(engine, peers, &WAIT_UNTIL_WARM, &(), timeout).await;
}

fn list_query_nodes(members: &View) -> Vec<&Member> {
    members.filter_members(Role::Query).collect()
}

async fn call_members<Request: Serialize>(
    engine: &Engine,
    members: Vec<&Member>,
    service: &Service<Request, ()>,
    request: &Request,
    timeout: Duration,
) {
    let mut calls = Vec::new();
    for Member { address, .. } in members {
        calls.push(async move {
            if let Err(error) =
                call_while_reachable(engine, address, service, request, timeout).await
            {
                tracing::debug!(peer = %address, %error, "peer did not warm its caches");
            }
        });
    }
    future::join_all(calls).await;
}

/// For long calls: a peer that dies or pauses costs only the time that its detection takes.
pub(crate) async fn call_while_reachable<Request: Serialize, Response>(
    engine: &Engine,
    peer: &Address,
    service: &Service<Request, Response>,
    request: &Request,
    timeout: Duration,
) -> Result<Response>
where
    Response: serde::de::DeserializeOwned,
{
    let mut views = engine.cluster.watch_view();
    let wait_until_unreachable = async {
        let is_reachable = |view: &View| view.find_member(peer).is_some_and(|m| m.is_reachable);
        drop(views.wait_for(|view| !is_reachable(view)).await);
    };
    tokio::select! {
        biased;
        () = wait_until_unreachable => Err(Error::unavailable(format!("{peer} is unreachable"))),
        response = engine.cluster.call(peer, service, request, timeout) => response,
    }
}

async fn receive_file(engine: Arc<Engine>, hint: FileHint) -> Result<()> {
    let FileHint { origin, file, content } = hint;
    // The file depends on the table's settings only, so any of its snapshots will do.
    let (table, head) = Origin { snapshot: 0, ..origin }.load_head(&engine).await?;
    let slot = get_file_slot(&engine, head.snapshot.get_uuid(), &file);
    table.retain_pushed_file(slot.clone());
    let context = Context::new(&engine, Priority::Foreground);
    slot.load(&context, &head.reader, &file, Some(content)).await
}

async fn receive_change(engine: Arc<Engine>, (origin, change): (Origin, Change)) -> Result<()> {
    let (table, head) = origin.load_head(&engine).await?;
    let context = Context::new(&engine, Priority::Foreground);
    let create_pending_index =
        |generation| Arc::new(IndexView::new(&engine, &head.snapshot, Arc::new(generation), true));
    // The current generation comes first.
    let find_index = |model: &ObjectRef| {
        let current = table.get_head_view(&engine).and_then(|view| view.index.clone());
        let mut indexes = current.into_iter().chain(table.list_pending_indexes());
        let index = indexes.find(|index| index.generation.model == *model);
        index.ok_or_else(|| Error::conflict(format!("model {:?} is not in use", model.path)))
    };
    match change {
        Change::Delta { model, delta } => {
            find_index(&model)?.load_held_shards(&context, Some(&delta)).await
        }
        Change::Base { model, shard, base } => {
            let apply_fold = || {
                let mut generation = Generation::clone(&find_index(&model)?.generation);
                Arc::make_mut(&mut generation.bases)[shard] = base.clone();
                Result::<_>::Ok(create_pending_index(generation))
            };
            table.retain_pending_index(Some(shard), apply_fold()?);
            engine.planner.wait_until_loaded(Need::Optional).await;
            // Again, with the deltas that were published during the load.
            apply_fold()?.load_held_shards(&context, None).await
        }
        Change::Generation(generation) => {
            let index = create_pending_index(generation);
            table.retain_pending_index(None, index.clone());
            // Every node routes, whether or not it holds a shard.
            index.load_model(&context).await?;
            engine.planner.wait_until_loaded(Need::Optional).await;
            Ok(())
        }
    }
}
