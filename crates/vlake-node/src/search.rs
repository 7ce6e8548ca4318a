//! Searches, and the counters of their work.

use metrics::{Counter, counter};
use vlake_api::{
    BatchSearchRequest, BatchSearchResponse, SearchRequest, SearchResponse, SearchStats,
};
use vlake_core::Result;

use crate::Node;

impl Node {
    /// Fails with `Overloaded` if a search would be refused. Cheaper than parsing one.
    pub fn check_search_admission(&self) -> Result<()> {
        self.shared.query_engine.check_admission()
    }

    pub async fn search(&self, table: &str, request: SearchRequest) -> Result<SearchResponse> {
        let response = self.shared.query_engine.search(table, request).await?;
        self.shared.search_counters.record(1, &response.stats);
        Ok(response)
    }

    pub async fn search_batch(
        &self,
        table: &str,
        request: BatchSearchRequest,
    ) -> Result<BatchSearchResponse> {
        let response = self.shared.query_engine.search_batch(table, request).await?;
        self.shared.search_counters.record(response.results.len() as u64, &response.stats);
        Ok(response)
    }
}

pub(crate) struct SearchCounters {
    searches: Counter,
    cache_hits: Counter,
    storage_reads: Counter,
    scanned_rows: Counter,
}

impl SearchCounters {
    pub fn register() -> Self {
        Self {
            searches: counter!("vlake_searches_total"),
            cache_hits: counter!("vlake_search_cache_hits_total"),
            storage_reads: counter!("vlake_search_storage_reads_total"),
            scanned_rows: counter!("vlake_search_scanned_rows_total"),
        }
    }

    fn record(&self, search_count: u64, stats: &SearchStats) {
        self.searches.increment(search_count);
        self.scanned_rows.increment(stats.scanned_row_count);
        match stats.storage_read_count {
            0 => self.cache_hits.increment(search_count),
            read_count => self.storage_reads.increment(read_count),
        }
    }
}
