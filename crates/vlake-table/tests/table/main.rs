//! Tests of the crate's public API on an in-memory store.

mod admission;
mod attributes;
mod bad_input;
mod columns;
mod corruption;
mod exports;
mod fixture;
mod formats;
mod ground_truth;
mod lake_files;
mod memory;
mod search;
mod writes;
