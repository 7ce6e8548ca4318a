//! The client that filters its searches and looks up rows by id.

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::session::Session;
use super::workload::Workload;
use crate::history::{Request, Response, Row, Search, Selection};
use crate::vectors::Query;

impl Workload {
    /// A search by id follows a `get` on the same snapshot, which tells the row that it must use.
    pub async fn run_selector(&self, mut session: Session) -> Result<()> {
        while self.wait_for_turn(&mut session.rng, 15).await {
            let rng = &mut session.rng;
            let (table, search) = self.generate_search(rng);
            let Some(Row { id, serial }) = self.choose_row(table, rng) else { continue };
            let search = Search { query: Query::Similar(serial), ..search };
            let group_count = *[1, 10, 60].choose(rng).expect("the list is not empty");
            let search = match rng.random_range(0..6) {
                0..3 => Search { selection: Selection::GroupsBelow(group_count), ..search },
                3 => Search { selection: Selection::Id(id), ..search },
                _ => {
                    let selection = Selection::Get(id);
                    Search {
                        selection,
                        k: 1000,
                        reads_serial_column: true,
                        ..Search::new(search.query)
                    }
                }
            };
            let response = session.request_once(table, Request::Search(search)).await;
            if let (Selection::Get(_), Some(Response::Answer(answer))) =
                (search.selection, response)
                && let [result] = &answer.results[..]
                && let Some(serial) = result.serial
            {
                let (selection, snapshot) =
                    (Selection::SimilarTo(Row { id, serial }), Some(answer.snapshot));
                let search = Search { selection, snapshot, ..Search::new(Query::Row(serial)) };
                session.request_once(table, Request::Search(search)).await;
            }
        }
        Ok(())
    }
}
