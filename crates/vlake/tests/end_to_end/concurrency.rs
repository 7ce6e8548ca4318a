//! Limits how many tests run processes at once.
//!
//! A test starts up to four nodes, whose calls have real deadlines and whose rebuilds use only idle
//! cores. With one test for each core, the tests would starve each other.

use std::sync::{Condvar, Mutex};
use std::thread;

const CORES_PER_TEST: usize = 4;

static RUNNING_TEST_COUNT: Mutex<usize> = Mutex::new(0);
static PERMIT_RELEASED: Condvar = Condvar::new();

struct Permit;

impl Permit {
    fn acquire() -> Self {
        let max_count = thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_TEST);
        let count = RUNNING_TEST_COUNT.lock().unwrap();
        *PERMIT_RELEASED.wait_while(count, |count| *count >= max_count).unwrap() += 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *RUNNING_TEST_COUNT.lock().unwrap() -= 1;
        PERMIT_RELEASED.notify_one();
    }
}

/// Blocks until the calling test has a permit, which it keeps until its thread ends. The threads that
/// a test spawns have no name, and need none.
pub fn acquire_test_permit() {
    thread_local!(static PERMIT: Permit = Permit::acquire());
    if thread::current().name().is_some() {
        PERMIT.with(|_| {});
    }
}
