//! Applies the header `Vlake-Id-Format` to the rows of a response.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::value::RawValue;
use vlake_api::{ColumnValues, IdFormat};
use vlake_core::{Result, RowId};
use vlake_node::Node;

#[derive(Clone)]
pub struct IdFormatter {
    /// The table's id column, if the ids become strings.
    id_column: Option<Arc<str>>,
}

/// The changed text of a row's columns.
struct FormattedValues {
    text: Box<RawValue>,
    /// It owns the reservation of the row's memory.
    _original: ColumnValues,
}

impl AsRef<RawValue> for FormattedValues {
    fn as_ref(&self) -> &RawValue {
        &self.text
    }
}

impl IdFormatter {
    /// The call has opened `table`, so this does not read the store.
    pub async fn new(node: &Node, table: &str, id_format: IdFormat) -> Result<Self> {
        if id_format == IdFormat::Number {
            return Ok(Self { id_column: None });
        }
        let head = Box::pin(node.get_catalog().open_table(table)).await?.get_cached_head()?;
        Ok(Self { id_column: Some(head.get_settings().id_column.as_str().into()) })
    }

    pub fn format_row(&self, id: &mut RowId, columns: &mut Option<ColumnValues>) {
        let (Some(id_column), RowId::Int64(_)) = (&self.id_column, &id) else { return };
        IdFormat::String.format_ids([id]);
        if let Some(original) = columns
            && let Some(text) = quote_member(original.get_text(), id_column)
        {
            let _original = original.clone();
            *original = ColumnValues::new(Arc::new(FormattedValues { text, _original }));
        }
    }
}

/// Returns `None` unless the member `name` of the JSON `object` is an integer.
fn quote_member(object: &str, name: &str) -> Option<Box<RawValue>> {
    let members = serde_json::from_str::<BTreeMap<String, &RawValue>>(object).ok()?;
    let digits = members.get(name)?.get();
    digits.parse::<i64>().ok()?;
    let start = digits.as_ptr().addr() - object.as_ptr().addr();
    let (prefix, suffix) = (&object[..start], &object[start + digits.len()..]);
    RawValue::from_string(format!(r#"{prefix}"{digits}"{suffix}"#)).ok()
}
