//! What a run records about itself: a digest, log lines, counters and violations.
//!
//! The state is thread-local, because log events and panics have no other way to reach their run.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{Arguments, Write as _};
use std::hash::Hash;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, SharedString, Unit};
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

thread_local! {
    static TRACE: RefCell<Option<Trace>> = const { RefCell::new(None) };
}

pub struct Trace {
    started_at: Instant,
    is_verbose: bool,
    /// The machine whose task is being polled.
    machine: Option<usize>,
    pub digest: Xxh3Default,
    /// The log events of the nodes and of the simulator.
    pub log: String,
    pub counters: BTreeMap<String, Arc<AtomicU64>>,
    pub violations: Vec<String>,
}

impl Trace {
    fn format_line(&self, text: Arguments<'_>) -> String {
        let source = self.machine.map_or("sim".to_owned(), |index| format!("m{index} "));
        format!("{:9.3} {source} {text}", self.started_at.elapsed().as_secs_f64())
    }
}

/// Begins the trace of this thread's run. With `is_verbose`, every event goes to standard error.
pub fn start(is_verbose: bool) {
    static GLOBAL_HOOKS: Once = Once::new();
    GLOBAL_HOOKS.call_once(|| {
        let subscriber = tracing_subscriber::fmt().with_max_level(tracing::Level::DEBUG);
        subscriber.without_time().with_ansi(false).with_writer(|| LogWriter).init();
        metrics::set_global_recorder(CounterRecorder).expect("no other recorder is installed");
        // A background task's panic would otherwise stay in a handle that nobody awaits.
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report_violation(format_args!("{panic}"));
            previous_hook(panic);
        }));
    });
    TRACE.set(Some(Trace {
        started_at: Instant::now(),
        is_verbose,
        machine: None,
        digest: Xxh3Default::new(),
        log: String::new(),
        counters: BTreeMap::new(),
        violations: Vec::new(),
    }));
}

pub fn finish() -> Trace {
    TRACE.take().expect("the trace has started")
}

/// Returns `None` outside a run.
pub fn with_trace<T>(action: impl FnOnce(&mut Trace) -> T) -> Option<T> {
    TRACE.with(|trace| trace.try_borrow_mut().ok()?.as_mut().map(action))
}

pub fn set_machine(machine: Option<usize>) {
    with_trace(|trace| trace.machine = machine);
}

pub fn record_digest(event: impl Hash) {
    with_trace(|trace| (trace.started_at.elapsed(), trace.machine, event).hash(&mut trace.digest));
}

/// Adds a frequent event to the digest. `description` is formatted only in a verbose run.
pub fn record_event(event: impl Hash, description: Arguments<'_>) {
    record_digest(event);
    with_trace(|trace| {
        if trace.is_verbose {
            eprintln!("{}", trace.format_line(description));
        }
    });
}

pub fn report_violation(description: Arguments<'_>) {
    tracing::error!("VIOLATION: {description}");
    with_trace(|trace| trace.violations.push(trace.format_line(description)));
}

struct LogWriter;

impl io::Write for LogWriter {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(event);
        record_event(event, format_args!("{}", text.trim_end()));
        with_trace(|trace| {
            let line = trace.format_line(format_args!("{text}"));
            trace.log.write_str(&line)
        });
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Keeps each counter under `NAME` or `NAME/LABEL_VALUE`, summed over all nodes.
struct CounterRecorder;

impl metrics::Recorder for CounterRecorder {
    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        let labels = key.labels().map(|label| label.value());
        let name = std::iter::once(key.name()).chain(labels).collect::<Vec<_>>().join("/");
        let counter = with_trace(|trace| trace.counters.entry(name).or_default().clone());
        counter.map_or(Counter::noop(), |count| Counter::from_arc(count))
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }

    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
}

pub fn read_counters(trace: &Trace) -> BTreeMap<String, u64> {
    let counters = trace.counters.iter();
    counters.map(|(name, count)| (name.clone(), count.load(Ordering::Relaxed))).collect()
}
