//! Binds a version of the source to the table, or refuses it before any file is listed.
//!
//! The rule is [`SourceBinding::check_successor`], which the commit applies again.

use vlake_api::SyncRequest;
use vlake_catalog::{Snapshot, SourceBinding, SourceVersion};
use vlake_core::{Error, ErrorKind, Result};

use crate::legacy;

/// What a listing knows about the table that it is for.
#[derive(Clone)]
pub(crate) struct SyncBase {
    /// The version that the table has.
    pub version: Option<SourceVersion>,
    pub binding: Option<SourceBinding>,
    /// Whether the listing may have only the files that have changed since `version`.
    pub is_incremental: bool,
    /// `Some` for a first sync and for a replacement, which accept any version.
    pub new_epoch: Option<u64>,
    replacement_command: String,
}

impl SyncBase {
    /// Fails if `request` replaces another epoch than that of `head`.
    pub fn new(head: &Snapshot, request: &SyncRequest) -> Result<Self> {
        let (table, version) = (head.get_table_name(), head.get_source());
        let epoch = version.map_or(0, SourceVersion::get_epoch);
        if let Some(expected_epoch) = request.expected_epoch.filter(|it| *it != epoch) {
            let message = format!(
                "expected_epoch is {expected_epoch}, but the source of table {table:?} has epoch \
                 {epoch}, so nothing changed. To replace that source too, run: {}",
                format_replacement_command(table, request)
            );
            return Err(Error::new(ErrorKind::SourceMismatch, message));
        }
        Ok(Self {
            version: version.cloned(),
            binding: version
                .map(|it| it.binding.clone().unwrap_or_else(|| legacy::parse_binding(it))),
            is_incremental: !request.replace_source && !legacy::needs_full_listing(head),
            // Snapshot ids never repeat, also not after a detachment or a drop of the table.
            new_epoch: (request.replace_source || version.is_none()).then(|| head.get_id() + 1),
            replacement_command: format_replacement_command(table, request),
        })
    }

    /// Returns `new` with its epoch, if the sync may apply it.
    pub fn bind_version(&self, new: SourceBinding, ancestor_ids: &[u64]) -> Result<SourceBinding> {
        let Some(current) = self.binding.as_ref().filter(|_| self.new_epoch.is_none()) else {
            return Ok(SourceBinding { epoch: self.new_epoch.unwrap_or_default(), ..new });
        };
        current
            .check_successor(&new, ancestor_ids)
            .map_err(|error| self.explain_refusal(&error))?;
        Ok(SourceBinding { epoch: current.epoch, ..new })
    }

    pub fn explain_refusal(&self, error: &Error) -> Error {
        let cause = match error.kind() {
            ErrorKind::SourceMismatch => "created again, moved or swapped",
            _ => "restored from an earlier version",
        };
        let message = format!(
            "{error}, so nothing changed. Either a stale replica of a catalog has answered, or the \
             source was {cause}. To make the table equal to it, run: {}",
            self.replacement_command
        );
        Error::new(error.kind(), message)
    }
}

fn format_replacement_command(table: &str, request: &SyncRequest) -> String {
    let option = if request.delta.is_some() { "--delta" } else { "--iceberg" };
    let location = request.delta.as_ref().or(request.iceberg.as_ref()).map_or("", |it| it);
    let mut words = vec!["vlake", "sync", table, option, location, "--replace-source"];
    words.extend(request.skip_null_vectors.then_some("--skip-null-vectors"));
    shlex::Quoter::new().allow_nul(true).join(words).expect("only a nul byte cannot be quoted")
}
