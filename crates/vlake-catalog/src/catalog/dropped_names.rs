//! Tells from the log of aliases whether a table whose own log cannot be read has been dropped.

use vlake_core::{Error, ErrorKind, Result};

use crate::Catalog;
use crate::log::keys;
use crate::state::aliases::{DROPPED_NAME_TAG, LifecycleIntent};
use crate::state::keys::{Key, KeyRecord};
use crate::state::paths::ALIAS_LOG_NAME;

impl Catalog {
    /// Those of `names` whose last drop no creation has followed. With `fails_if_unknown`, it fails with
    /// `Unavailable` if only the log of one of `names` could tell.
    pub(super) async fn select_dropped_names(
        &self,
        mut names: Vec<String>,
        fails_if_unknown: bool,
    ) -> Result<Vec<String>> {
        names.retain(|name| name != ALIAS_LOG_NAME);
        if names.is_empty() {
            return Ok(names);
        }
        let select = async {
            let head = self.open_log(ALIAS_LOG_NAME).await?.get_fresh_head().await?;
            let state = head.get_state();
            let is_being_dropped = |name: &&String| {
                state.reserved_names.get(*name).is_some_and(|it| it.intent == LifecycleIntent::Drop)
            };
            if let Some(name) = names.iter().find(is_being_dropped).filter(|_| fails_if_unknown) {
                return Err(Error::unavailable(format!(
                    "a drop of table {name:?} has begun, and its log cannot be read"
                )));
            }
            let keys = Vec::from_iter(names.iter().map(|name| Key::for_dropped_name(name)));
            let records = keys::find_records(head.get_objects(), state, &keys, 0).await?;
            names.retain(|name| {
                let record = records.get(&Key::for_dropped_name(name));
                matches!(record, Some(KeyRecord::FileTag { version_tag: DROPPED_NAME_TAG, .. }))
            });
            Ok(names)
        };
        match select.await {
            Err(error) if fails_if_unknown && error.kind() == ErrorKind::Unavailable => Err(error),
            // A store may have no log of aliases, and a damaged one must not hide the tables.
            result => Ok(result.unwrap_or_default()),
        }
    }
}
