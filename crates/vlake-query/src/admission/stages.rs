//! Divides a search's latency among its stages, so that metrics show where slow searches wait.

use std::sync::LazyLock;
use std::time::Duration;

use metrics::Counter;
use parking_lot::Mutex;
use tokio::time::Instant;
use vlake_api::SEARCH_STAGE_NAMES;

#[derive(Clone, Copy)]
pub(crate) enum Stage {
    /// The wait to start, and for the limit on calls to peers.
    Queue,
    /// Routing, and the rounds that run in the search's own task.
    Local,
    /// The waits for owners, for the compute pool and for loads.
    SeedRound,
    LaterRounds,
    Rescoring,
    UncoveredFiles,
    /// The wait for the freshness probe after the rest is done.
    Probe,
}

/// The upper end of each class of latency.
const CLASSES: [(Duration, &str); 4] = [
    (Duration::from_millis(10), "10ms"),
    (Duration::from_millis(30), "30ms"),
    (Duration::from_millis(100), "100ms"),
    (Duration::MAX, "inf"),
];

struct ClassCounters {
    search_count: Counter,
    repeated_count: Counter,
    stage_micros: [Counter; SEARCH_STAGE_NAMES.len()],
}

static COUNTERS: LazyLock<[ClassCounters; CLASSES.len()]> = LazyLock::new(|| {
    CLASSES.map(|(_, class)| ClassCounters {
        search_count: metrics::counter!("vlake_query_traced_searches_total", "under" => class),
        repeated_count: metrics::counter!("vlake_query_repeated_searches_total", "under" => class),
        stage_micros: SEARCH_STAGE_NAMES.map(|stage| {
            metrics::counter!("vlake_query_stage_microseconds_total", "under" => class, "stage" => stage)
        }),
    })
});

pub(crate) struct StageTimer(Mutex<State>);

struct State {
    stage: Stage,
    stage_started_at: Instant,
    durations: [Duration; SEARCH_STAGE_NAMES.len()],
}

impl StageTimer {
    pub fn new(started_at: Instant) -> Self {
        let durations = Default::default();
        Self(Mutex::new(State { stage: Stage::Queue, stage_started_at: started_at, durations }))
    }

    pub fn get_stage(&self) -> Stage {
        self.0.lock().stage
    }

    /// Ends the current stage, and returns it.
    pub fn start_stage(&self, stage: Stage) -> Stage {
        let (now, state) = (Instant::now(), &mut *self.0.lock());
        state.durations[state.stage as usize] += now - state.stage_started_at;
        state.stage_started_at = now;
        std::mem::replace(&mut state.stage, stage)
    }

    /// The time in each stage that has ended.
    pub fn get_microseconds(&self) -> [u32; SEARCH_STAGE_NAMES.len()] {
        self.0.lock().durations.map(|it| it.as_micros().try_into().unwrap_or(u32::MAX))
    }

    /// `is_repeated` tells whether a commit made the search start again.
    pub fn record_metrics(&self, is_repeated: bool) {
        self.start_stage(Stage::Local);
        let durations = self.0.lock().durations;
        let latency: Duration = durations.iter().sum();
        let counters = &COUNTERS[CLASSES.partition_point(|(end, _)| *end < latency)];
        counters.search_count.increment(1);
        if is_repeated {
            counters.repeated_count.increment(1);
        }
        for (counter, duration) in counters.stage_micros.iter().zip(durations) {
            if !duration.is_zero() {
                counter.increment(duration.as_micros() as u64);
            }
        }
    }
}
