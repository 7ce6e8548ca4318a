//! Calibrates the search effort of each generation, and monitors the recall of live queries.

mod calibration;
mod monitor;

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) use self::calibration::request_calibration;
use self::monitor::SampleWindow;
use crate::cache::TableState;
use crate::search::Searcher;

type SharedWindow = Arc<Mutex<SampleWindow>>;

pub(crate) struct RecallMonitor {
    searcher: Arc<Searcher>,
    /// By table name. A window is removed some time after its table is closed.
    windows: Mutex<FxHashMap<String, (Weak<TableState>, SharedWindow)>>,
}

impl RecallMonitor {
    pub fn start(searcher: Arc<Searcher>) {
        let monitor = Arc::new(Self { searcher, windows: Mutex::default() });
        monitor.searcher.resources.spawn_background(monitor::run_monitor(monitor.clone()));
        calibration::register_service(&monitor);
    }

    fn get_window(&self, table: &Arc<TableState>) -> SharedWindow {
        let (mut windows, name) = (self.windows.lock(), table.handle.get_name());
        windows.retain(|_, (table, _)| table.strong_count() > 0);
        let create_entry = || (Arc::downgrade(table), SharedWindow::default());
        windows.entry(name.into()).or_insert_with(create_entry).1.clone()
    }
}
