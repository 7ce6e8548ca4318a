//! Counts the work of the current thread, from which the simulator derives CPU time.

use std::cell::Cell;

thread_local! {
    static VALUE_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Records a pass over `value_count` vector components or bytes. It costs one addition.
pub fn record_cpu_work(value_count: u64) {
    VALUE_COUNT.set(VALUE_COUNT.get().wrapping_add(value_count));
}

/// Returns the output of `job` and the work that it recorded, which an outer call does not see.
pub fn measure_cpu_work<T>(job: impl FnOnce() -> T) -> (T, u64) {
    let outer_count = VALUE_COUNT.replace(0);
    (job(), VALUE_COUNT.replace(outer_count))
}
