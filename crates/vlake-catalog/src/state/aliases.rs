//! The aliases in the state of their log.

use std::collections::BTreeMap;
use std::sync::Arc;

use vlake_core::{Error, Result};

const MAX_ALIAS_COUNT: usize = 10_000;

/// The name of each alias's table.
pub type Aliases = Arc<BTreeMap<String, Arc<str>>>;

pub(crate) fn apply_alias(
    aliases: &mut Aliases,
    alias: &str,
    table: Option<&Arc<str>>,
) -> Result<()> {
    let aliases = Arc::make_mut(aliases);
    match table {
        Some(table) => aliases.insert(alias.to_owned(), table.clone()),
        None => aliases.remove(alias),
    };
    if aliases.len() > MAX_ALIAS_COUNT {
        let message = format!("a store has at most {MAX_ALIAS_COUNT} aliases");
        return Err(Error::invalid_argument(message));
    }
    Ok(())
}
