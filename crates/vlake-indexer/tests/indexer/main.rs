//! Runs indexers on an in-memory store in simulated time, and checks the stored index itself.

mod bulk_load;
mod calibration;
mod contents;
mod faults;
mod harness;
mod long_rebuild;
mod maintenance;
mod rebuild;
mod shuffle;
mod warnings;
