//! The searchable form of the rows' ids and attribute values, and the evaluation of a filter on it.
//!
//! An *attribute group* has up to 65,536 rows: those of consecutive segments of a base run, or some of
//! a shard's delta rows. Each of its columns maps a value to its rows and a row to its value, so the
//! cost of a filter is bounded both by its matches and by the rows that a search opens.

mod bloom;
mod code_set;
mod column;
mod condition;
mod dictionary;
mod group;
mod hash_table;
mod list;
mod overlay;
mod postings;
mod value_index;

pub(crate) use self::bloom::BloomFilter;
pub use self::column::IndexedColumn;
pub(crate) use self::condition::{Condition, WORD_ROW_COUNT, add_span};
pub use self::group::{AttributeGroup, MAX_GROUP_ROW_COUNT, ValueRows};
pub use self::list::ListCache;
pub use self::overlay::OverlayAttributes;
pub use self::value_index::{ValueIndex, ValueIndexUpdate};
