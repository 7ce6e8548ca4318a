//! The multipart uploads of one gateway. They end with its process, as its clients do.

use std::collections::{BTreeMap, HashMap};

use parking_lot::Mutex;

use crate::protocol::Chunk;

#[derive(Default)]
pub struct Uploads(Mutex<HashMap<String, Upload>>);

#[derive(Default)]
struct Upload {
    /// By part number.
    parts: BTreeMap<u32, Chunk>,
    /// A completion that has failed may still have stored the record, which then owns the chunks.
    may_be_complete: bool,
}

impl Uploads {
    /// Returns the upload's id.
    pub fn create_upload(&self) -> String {
        let id = format!("{:032x}", rand::random::<u128>());
        self.0.lock().insert(id.clone(), Upload::default());
        id
    }

    /// Returns `None` if there is no such upload, as do the other methods.
    pub fn add_part(&self, id: &str, part_number: u32, chunk: Chunk) -> Option<()> {
        self.0.lock().get_mut(id)?.parts.insert(part_number, chunk);
        Some(())
    }

    /// Returns the stored parts.
    pub fn begin_completion(&self, id: &str) -> Option<BTreeMap<u32, Chunk>> {
        let mut uploads = self.0.lock();
        let upload = uploads.get_mut(id)?;
        upload.may_be_complete = true;
        Some(upload.parts.clone())
    }

    /// Returns the chunks that no record can reference.
    pub fn remove_upload(&self, id: &str) -> Option<Vec<Chunk>> {
        let Upload { parts, may_be_complete } = self.0.lock().remove(id)?;
        Some(parts.into_values().filter(|_| !may_be_complete).collect())
    }
}
