//! Writes the log on a thread of its own, so that a stalled disk or a full pipe blocks no call.
//!
//! A caller waits for its line while the output makes progress, so an audit line precedes its response and
//! survives a kill. The queues of logging libraries never wait. See journal/disk-stalls.md.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// No caller waits once the output has been behind for this long.
const MAX_WRITE_WAIT: Duration = Duration::from_millis(200);
/// Further lines are dropped until the output takes some.
const MAX_QUEUE_SIZE_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct LogWriter {
    queue: Mutex<Queue>,
    line_added: Condvar,
    lines_written: Condvar,
}

#[derive(Default)]
struct Queue {
    content: Vec<u8>,
    added_line_count: u64,
    written_line_count: u64,
    /// Since when some line has been unwritten without interruption.
    busy_since: Option<Instant>,
}

impl LogWriter {
    pub fn start(output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let writer = Arc::new(Self::default());
        let thread_writer = writer.clone();
        let thread = std::thread::Builder::new().name("log".to_owned());
        thread.spawn(move || thread_writer.write_queue_forever(output)).map(|_| writer)
    }

    fn write_queue_forever(&self, mut output: impl Write) {
        let mut queue = self.queue.lock();
        loop {
            self.line_added.wait_while(&mut queue, |queue| queue.content.is_empty());
            let (content, line_count) =
                (std::mem::take(&mut queue.content), queue.added_line_count);
            // A closed output is no reason to stop the node.
            MutexGuard::unlocked(&mut queue, || output.write_all(&content).ok());
            queue.written_line_count = line_count;
            if queue.content.is_empty() {
                queue.busy_since = None;
            }
            self.lines_written.notify_all();
        }
    }
}

/// Each call gets one whole line.
impl Write for &LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = self.queue.lock();
        if queue.content.len() >= MAX_QUEUE_SIZE_BYTES {
            metrics::counter!("vlake_log_dropped_lines_total").increment(1);
            return Ok(line.len());
        }
        queue.content.extend_from_slice(line);
        queue.added_line_count += 1;
        self.line_added.notify_one();
        let line_count = queue.added_line_count;
        let deadline = *queue.busy_since.get_or_insert_with(Instant::now) + MAX_WRITE_WAIT;
        let is_unwritten = |queue: &mut Queue| queue.written_line_count < line_count;
        self.lines_written.wait_while_until(&mut queue, is_unwritten, deadline);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
