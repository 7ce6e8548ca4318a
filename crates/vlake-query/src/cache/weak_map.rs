//! Lets the views of several snapshots share a cached object, which lives as long as one of them.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Names an immutable object. The uuid separates tables that had the same name.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ObjectKey {
    pub table_uuid: u128,
    pub path: Arc<str>,
}

pub(crate) struct WeakMap<K, V>(Mutex<FxHashMap<K, Weak<V>>>);

impl<K, V> Default for WeakMap<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + std::hash::Hash, V: Default> WeakMap<K, V> {
    pub fn get_or_default(&self, key: K) -> Arc<V> {
        let mut map = self.0.lock();
        if map.len() == map.capacity() {
            map.retain(|_, value| value.strong_count() > 0);
            // Reserves as many free slots as are in use, so that the sweep's cost is amortized.
            let live_count = map.len();
            map.reserve(live_count);
        }
        let entry = map.entry(key).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let value = Arc::default();
            *entry = Arc::downgrade(&value);
            value
        })
    }

    /// The holders of a removed value keep it, and the next caller gets a new one.
    pub fn retain_keys(&self, is_kept: impl Fn(&K) -> bool) {
        self.0.lock().retain(|key, _| is_kept(key));
    }

    pub fn list_keys(&self) -> Vec<K>
    where
        K: Clone,
    {
        let map = self.0.lock();
        map.iter()
            .filter(|(_, value)| value.strong_count() > 0)
            .map(|(key, _)| key.clone())
            .collect()
    }

    pub fn list_values(&self) -> Vec<Arc<V>> {
        self.0.lock().values().filter_map(Weak::upgrade).collect()
    }
}
