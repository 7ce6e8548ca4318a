//! Bursts of large appends, which overload one node's write path.

use anyhow::Result;
use futures::future::join_all;
use rand::RngExt;

use super::encoding::{RowFormat, encode_rows};
use super::recorder::Message;
use super::session::Session;
use super::workload::Workload;
use crate::history::{DataFile, Write, WriteKind};

const TABLE: usize = 0;
const BODY_SIZE_BYTES: usize = 4 << 20;

impl Workload {
    /// Sends `append_count` appends to one node at once, again and again. None is repeated, so one
    /// that got 429 must never appear.
    pub async fn run_burst_writer(&self, mut session: Session, append_count: usize) -> Result<()> {
        while self.wait_for_turn(&mut session.rng, 10_000).await {
            let node = session.rng.random_range(0..self.recorder.get_node_count());
            let messages = (0..append_count).map(|_| self.prepare_burst_append());
            let messages = messages.collect::<Result<Vec<_>>>()?;
            join_all(messages.iter().map(|message| self.recorder.call_node(node, message))).await;
        }
        Ok(())
    }

    /// One row, padded with spaces, so that the store stays small.
    fn prepare_burst_append(&self) -> Result<Message> {
        let rows = self.generate_new_rows(TABLE, 1);
        let mut body = encode_rows(&self.recorder.tables[TABLE], &rows, RowFormat::Json)?;
        let mut bytes = Vec::from(body.bytes);
        bytes.resize(BODY_SIZE_BYTES, b' ');
        body.bytes = bytes.into();
        let files = vec![DataFile { registered_path: None, rows }];
        let write = Write { is_burst: true, files, ..Write::new(TABLE, WriteKind::Append) };
        Ok(self.recorder.prepare_write(write, Some(body)))
    }
}
