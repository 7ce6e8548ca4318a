//! The rules of `ListObjectsV2`, for any sorted set of keys.

use anyhow::Result;

use crate::protocol::{ListEntry, ListRequest, Metadata};

impl ListEntry {
    /// The `after` with which a listing continues behind this entry.
    pub fn get_continuation(&self) -> String {
        match self.metadata {
            Some(_) => self.key.clone(),
            None => format!("{}{}", self.key, char::MAX),
        }
    }
}

/// `scan_from(start)` returns the keys from `start` on, in byte order.
pub fn list_entries<Keys: Iterator<Item = Result<(String, Metadata)>>>(
    request: &ListRequest,
    scan_from: impl Fn(&str) -> Result<Keys>,
) -> Result<Vec<ListEntry>> {
    let ListRequest { prefix, delimiter, after, max_entry_count } = request;
    let (mut keys, mut entries) = (scan_from(prefix.max(after))?, Vec::new());
    while entries.len() < *max_entry_count
        && let Some((key, metadata)) = keys.next().transpose()?
        && let Some(suffix) = key.strip_prefix(prefix)
    {
        if key == *after {
            continue;
        }
        match delimiter.as_ref().and_then(|it| Some(suffix.find(it)? + it.len())) {
            None => entries.push(ListEntry { key, metadata: Some(metadata) }),
            Some(length) => {
                let entry = ListEntry { key: key[..prefix.len() + length].into(), metadata: None };
                keys = scan_from(&entry.get_continuation())?;
                entries.push(entry);
            }
        }
    }
    Ok(entries)
}

/// Combines the responses of several sets of keys to `request`.
pub fn merge_entries(request: &ListRequest, mut entries: Vec<ListEntry>) -> Vec<ListEntry> {
    entries.sort_by(|left, right| left.key.cmp(&right.key));
    entries.dedup_by(|left, right| left.key == right.key);
    entries.truncate(request.max_entry_count);
    entries
}
