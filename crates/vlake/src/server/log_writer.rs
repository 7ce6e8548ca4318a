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

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    /// An open bug: see journal/bugs/server/stalled-log-drops-audit-lines.md.
    #[test]
    #[should_panic(expected = "audit lines were dropped")]
    fn audit_lines_survive_a_stall_of_the_output() {
        const LAST_LINE: &[u8] = b"end\n";
        let (mut reader, output) = io::pipe().unwrap();
        let writer = LogWriter::start(output).unwrap();
        let line = format!("audit call={:1000}\n", "DELETE");
        // The blocked write and the queue each hold up to `MAX_QUEUE_SIZE_BYTES`, and the pipe less.
        let line_count = 4 * MAX_QUEUE_SIZE_BYTES / line.len();
        for _ in 0..line_count {
            (&*writer).write_all(line.as_bytes()).unwrap();
        }
        let (mut content, mut buffer) = (Vec::new(), vec![0; 1 << 16]);
        let mut is_finished = false;
        while !content.ends_with(LAST_LINE) {
            // An empty queue has room for the last line.
            if !is_finished && writer.queue.lock().content.is_empty() {
                (&*writer).write_all(LAST_LINE).unwrap();
                is_finished = true;
            }
            let size_bytes = reader.read(&mut buffer).unwrap();
            content.extend(&buffer[..size_bytes]);
        }
        let expected = line_count * line.len() + LAST_LINE.len();
        assert_eq!(content.len(), expected, "audit lines were dropped");
    }
}
