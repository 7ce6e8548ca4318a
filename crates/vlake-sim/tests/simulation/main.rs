//! Random and scripted runs of the simulator.
//!
//! A scripted run forces one race and asserts that it happened. As in a random run, every answer is
//! checked against the model, and the cluster must make progress afterwards. The races that need
//! only the catalog are in that crate's tests.

mod bulk_races;
mod commit_deadline;
mod corruption;
mod index_races;
mod inspection_races;
mod kept_answer_races;
mod overload;
mod query_races;
mod removal_races;
mod row_change_races;
mod seeds;
mod shared_validation;
mod support;
mod write_progress;
mod write_races;
