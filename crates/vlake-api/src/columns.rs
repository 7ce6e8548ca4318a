//! The column values of one result. They stay JSON text, because a parsed value takes many times
//! its size.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

/// A JSON object with a value for each requested column. Cheap to clone.
#[derive(Clone)]
pub struct ColumnValues(Arc<dyn AsRef<RawValue> + Send + Sync>);

impl ColumnValues {
    /// `text` may also own a reservation of its memory.
    pub fn new(text: Arc<dyn AsRef<RawValue> + Send + Sync>) -> Self {
        Self(text)
    }

    pub fn get_text(&self) -> &str {
        (*self.0).as_ref().get()
    }

    pub fn parse(&self) -> serde_json::Result<Map<String, Value>> {
        serde_json::from_str(self.get_text())
    }
}

impl fmt::Debug for ColumnValues {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_text())
    }
}

impl PartialEq for ColumnValues {
    fn eq(&self, other: &Self) -> bool {
        self.get_text() == other.get_text()
    }
}

impl Serialize for ColumnValues {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (*self.0).as_ref().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ColumnValues {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(Arc::new(Box::<RawValue>::deserialize(deserializer)?)))
    }
}
