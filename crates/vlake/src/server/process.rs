//! The resources of the process: memory, threads, file descriptors and signals.

use std::io;
use std::num::NonZero;

use anyhow::{Context, Result, ensure};
use bytesize::{ByteSize, MIB};

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sysinfo::{MemoryRefreshKind, RefreshKind, System};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_util::sync::CancellationToken;

use super::NodeArguments;
use super::allocator::configure_allocator;

pub const MIN_MEMORY_LIMIT: ByteSize = ByteSize(128 * MIB);
/// Each thread of the pools keeps a stack, allocator pages and scratch buffers.
const MEMORY_PER_THREAD_BYTES: usize = 32 << 20;
/// A connection holds 16 to 26 KiB outside every budget, which comes out of the headroom.
const MEMORY_PER_CONNECTION_BYTES: usize = 128 << 10;
/// Commits must find a thread while uploads wait for the disk.
const MIN_FILE_THREAD_COUNT: usize = 16;
/// The kernel takes 8 bytes for each.
const MAX_PREALLOCATED_DESCRIPTOR_COUNT: u64 = 1 << 16;

pub struct Limits {
    pub memory_bytes: usize,
    pub thread_count: usize,
    /// Threads for blocking file I/O. Each keeps the allocator pages of its read buffers.
    pub file_thread_count: usize,
    pub connection_count: usize,
}

impl Limits {
    pub fn new(arguments: &NodeArguments) -> Result<Self> {
        let memory_limit = arguments.memory_limit.map_or_else(detect_memory_limit, Ok)?;
        ensure!(
            memory_limit >= MIN_MEMORY_LIMIT,
            "--memory-limit leaves a node {memory_limit}, but it needs {MIN_MEMORY_LIMIT}"
        );
        let memory_bytes = usize::try_from(memory_limit.0)?;
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let default_thread_count = core_count.min(memory_bytes / MEMORY_PER_THREAD_BYTES);
        Ok(Self {
            memory_bytes,
            thread_count: arguments.threads.map_or(default_thread_count, NonZero::get),
            file_thread_count: (memory_bytes / MEMORY_PER_THREAD_BYTES)
                .clamp(MIN_FILE_THREAD_COUNT, 512),
            connection_count: memory_bytes / MEMORY_PER_CONNECTION_BYTES,
        })
    }

    /// Best effort: a node also works with the system's defaults.
    pub fn configure_process(&self) {
        let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
        // Growing the descriptor table stalls a process with several threads for tens of
        // milliseconds, at each doubling. So it gets its size before the first thread starts.
        let descriptor_count =
            (2 * self.connection_count as u64).min(MAX_PREALLOCATED_DESCRIPTOR_COUNT);
        let descriptor_count = descriptor_count.min(maximum.unwrap_or(u64::MAX));
        fcntl_dupfd_cloexec(io::stderr(), descriptor_count as i32 - 1).ok();
        configure_allocator(self.memory_bytes as u64);
    }
}

/// Leaves a fifth of the machine's or cgroup's memory to the kernel and its page cache.
pub fn detect_memory_limit() -> Result<ByteSize> {
    let memory = MemoryRefreshKind::nothing().with_ram();
    let system = System::new_with_specifics(RefreshKind::nothing().with_memory(memory))
        .context("cannot detect the size of memory: pass --memory-limit")?;
    let cgroup_bytes = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    Ok(ByteSize(system.total_memory().min(cgroup_bytes) / 5 * 4))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopRequest {
    /// SIGTERM.
    Drain,
    /// SIGINT, or the end of standard input.
    Immediate,
}

pub struct StopListener {
    terminate: Signal,
    interrupt: Signal,
    stdin_closed: CancellationToken,
}

impl StopListener {
    /// From now on, the signals no longer end the process by themselves.
    pub fn new(watches_stdin: bool) -> io::Result<Self> {
        let stdin_closed = CancellationToken::new();
        if watches_stdin {
            let guard = stdin_closed.clone().drop_guard();
            std::thread::spawn(move || {
                io::copy(&mut io::stdin(), &mut io::sink()).ok();
                drop(guard);
            });
        }
        let (terminate, interrupt) = (SignalKind::terminate(), SignalKind::interrupt());
        Ok(Self { terminate: signal(terminate)?, interrupt: signal(interrupt)?, stdin_closed })
    }

    pub async fn wait_for_request(&mut self) -> StopRequest {
        tokio::select! {
            biased;
            _ = self.interrupt.recv() => StopRequest::Immediate,
            () = self.stdin_closed.cancelled() => StopRequest::Immediate,
            _ = self.terminate.recv() => StopRequest::Drain,
        }
    }
}
