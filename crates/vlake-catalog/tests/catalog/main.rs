//! Tests of the catalog through its public API, on a paused clock and an in-memory store.

mod activation;
mod commits;
mod deleted_positions;
mod freshness;
mod garbage;
mod harness;
mod helping;
mod idle;
mod lifecycle;
mod loads;
mod log_damage;
mod many_tables;
mod model;
mod pending;
mod removal;
mod replay_requests;
mod rules;
mod slow_loads;
mod snapshots;
mod toy_index;
mod upgrade;
mod write_admission;
