//! Tests of the index through its public interface, on a small index in memory.

mod cell_map;
mod extreme_values;
mod filters;
mod fixture;
mod formats;
mod remote_matches;
mod routing;
mod search;
mod unusual_rows;
