//! Backups and purges of real tables, on in-memory stores with a simulated clock.

mod admission;
mod backup;
mod backup_damage;
mod cache_leases;
mod cached_head;
mod clock_skew;
mod empty_table;
mod late_calls;
mod live_copies;
mod load_races;
mod loads;
mod log_damage;
mod memory;
mod names;
mod purge;
mod purge_markers;
mod purge_queries;
mod purge_residues;
mod repair;
mod row_changes;
mod sample;
mod standby;
mod support;
mod table_state;
