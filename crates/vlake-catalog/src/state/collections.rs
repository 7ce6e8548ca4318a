//! Deserializes the persistent collections of the state.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer};

/// `imbl` itself reserves memory for whatever length the input claims.
pub(crate) fn deserialize_vector<'de, D, T>(input: D) -> Result<imbl::Vector<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Clone,
{
    Vec::deserialize(input).map(|values: Vec<T>| values.into())
}

/// As [`deserialize_vector`], for a map.
pub(crate) fn deserialize_map<'de, D, K, V>(input: D) -> Result<imbl::OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    BTreeMap::deserialize(input).map(|map: BTreeMap<K, V>| map.into_iter().collect())
}
