//! Helping: writers that cannot forward to each other share log entries through the store.
//!
//! A writer that competes for entry N+1 puts a *post* into the table's inbox, which shows that it waits and
//! holds its commands. One of the waiting writers, the *collector*, puts the entry with the commands of all
//! posts. So the latency of a commit does not grow with the number of writers.
//!
//! [`inbox`] holds the rules that make this safe. [`round`] decides who puts and when, which affects only
//! latency, and [`contention`] does the I/O for it. See journal/commit-helping.md.

pub(crate) mod contention;
pub(crate) mod inbox;
pub(crate) mod round;
