//! Access to the object store, which holds all of vlake's state.
//!
//! [`Store`] is the contract. [`MemoryStore`] implements it for tests and the simulator.

mod memory;
mod store;

pub use memory::MemoryStore;
pub use store::{ObjectMetadata, PutOutcome, Store, Upload, validate_path};
