//! Tests of the `vlake` binary as its users run it: real processes, sockets and directories.

#![allow(clippy::disallowed_methods)]

mod aliases;
mod api;
mod bulk_load;
mod cli;
mod concurrency;
mod deployment;
mod documentation;
mod lifecycle;
mod live_checks;
#[cfg(target_os = "linux")]
mod loads;
mod memory;
mod purge;
mod recall;
mod removal;
mod security;
mod support;
mod teams;
