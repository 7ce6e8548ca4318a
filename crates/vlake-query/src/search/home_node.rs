//! Forwards a search to its *home node*: the owner of its seed round's first shard, which then
//! coordinates it. Each node owns a region of neighboring shards, so the home node holds much of the
//! search. See journal/seed-round.md for the comparison that this switch serves.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_cluster::{Delivery, Service};
use vlake_core::{Error, Neighbor, Result};
use vlake_index::{Query, Search, StopParameters};

use super::Searcher;
use super::index_search::{Answer, search_index};
use super::remote_round::QueryHeader;
use crate::admission::{Context, Stage};
use crate::cache::{IndexView, TableState};
use crate::fan_out::USES_HOME_NODES;

const SEARCH_INDEX: Service<HomeRequest, (Vec<Neighbor>, u64, u64)> =
    Service::new("query.forwarded_rounds.v1");

#[derive(Serialize, Deserialize)]
struct HomeRequest {
    header: QueryHeader,
    k: usize,
}

/// Returns `None` if this node is to coordinate the search.
pub(super) async fn forward_search(
    searcher: &Searcher,
    context: &Context<'_>,
    table: &TableState,
    index: &IndexView,
    vector: &[f32],
    k: usize,
) -> Option<Answer> {
    if !*USES_HOME_NODES {
        return None;
    }
    let model = index.load_model(context).await.ok()?;
    let mut query = Query::new(&model, vector);
    let round = Search::new(&query, k, index.generation.search_effort).plan_round(&mut query)?;
    let shard = round.list_shards(&model).next()? as usize;
    let owners =
        table.shard_owners.get(&searcher.peers, index.snapshot.get_uuid(), index.slots.len());
    let placement = &owners.placements[shard];
    let home = placement.owners.first().filter(|_| !placement.is_owner)?;
    let request = HomeRequest { header: QueryHeader::new(context, &index.snapshot, vector), k };
    context.stages.start_stage(Stage::SeedRound);
    let cluster = &searcher.peers.cluster;
    let call = cluster.call_with_delivery(home, &SEARCH_INDEX, &request, Delivery::Cancellable);
    let (neighbors, probed_cluster_count, scanned_row_count) = call.await.ok()?;
    let is_ambiguous = neighbors.len() > k;
    Some(Answer { neighbors, probed_cluster_count, scanned_row_count, is_ambiguous })
}

pub(super) fn register_service(searcher: &Arc<Searcher>) {
    searcher.peers.register_handler(&SEARCH_INDEX, searcher, serve_search);
}

async fn serve_search(
    searcher: Arc<Searcher>,
    HomeRequest { header, k }: HomeRequest,
) -> Result<(Vec<Neighbor>, u64, u64)> {
    let context = header.create_context(&searcher.resources);
    let table = searcher.cache.open_table(&header.table).await?;
    let index = table.load_view(&searcher.cache, header.snapshot).await?.index.clone();
    let index = index.ok_or_else(|| Error::unavailable("snapshot has no generation"))?;
    let (vector, effort) =
        (header.decode_vector(), (index.generation.search_effort, &StopParameters::FITTED));
    let answer =
        search_index(&searcher.peers, &context, &table, &index, &vector, k, effort).await?;
    Ok((answer.neighbors, answer.probed_cluster_count, answer.scanned_row_count))
}
