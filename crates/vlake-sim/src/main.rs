//! Runs many seeds of the simulator, or replays one.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Parser;
use parking_lot::Mutex;
use rayon::prelude::*;
use vlake_sim::{
    Config, CrashMode, CrashPoint, Report, run_crash_scenario, run_failed_write_scenario,
    run_random_scenario, run_row_change_scenario,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a cluster under faults and checks every answer. Set VLAKE_SIM_VERBOSE=1 to print
/// every event of a run.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// In place of random faults, repeats each seed with a crash at each of its store writes, in
    /// each of four ways.
    #[arg(long)]
    crash_at_every_write: bool,
    /// Runs each seed twice, and fails it if the runs differ.
    #[arg(long)]
    check_determinism: bool,
    /// Lets work and transfers take time, so that other tasks run while a job is in the pool.
    #[arg(long)]
    charge_costs: bool,
    /// Makes most writes pending before they are visible.
    #[arg(long)]
    small_scan_budget: bool,
    /// Gives the machines with only the index role 16 times the scan budget.
    #[arg(long, requires = "small_scan_budget")]
    large_index_machines: bool,
    /// Gives the machines different amounts of memory, and so different budgets.
    #[arg(long, conflicts_with = "small_scan_budget")]
    mixed_sizes: bool,
    /// Gives the query machines too little memory for two generations.
    #[arg(long)]
    small_index_memory: bool,
    /// Runs the clients that also update rows and delete by filter.
    #[arg(long, conflicts_with = "crash_at_every_write")]
    row_changes: bool,
    /// Runs a client that follows each failed write with an update or a delete by filter.
    #[arg(long, conflicts_with_all = ["crash_at_every_write", "row_changes"])]
    failed_writes: bool,
}

#[derive(Default)]
struct Totals {
    run_count: u64,
    failed_count: u64,
    counters: BTreeMap<String, u64>,
}

impl Totals {
    fn add(&mut self, name: String, report: &Report) {
        self.run_count += 1;
        if let Some(violation) = report.violations.first() {
            self.failed_count += 1;
            println!("{name}: {} violations: {}", report.violations.len(), violation.trim());
        }
        for (name, count) in &report.counters {
            *self.counters.entry(name.clone()).or_default() += count;
        }
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let Arguments { seed, count, crash_at_every_write, check_determinism, .. } = arguments;
    let create_config = |seed| {
        let config = Config::generate(seed);
        let config = if arguments.charge_costs { config.with_costs() } else { config };
        let config = if arguments.mixed_sizes { config.with_mixed_sizes() } else { config };
        let config =
            if arguments.small_index_memory { config.with_small_index_memory() } else { config };
        let config = if arguments.large_index_machines {
            config.with_large_index_machines()
        } else {
            config
        };
        if arguments.small_scan_budget { config.with_small_scan_budget() } else { config }
    };
    let totals = Mutex::new(Totals::default());
    (seed..seed + count).par_bridge().for_each(|seed| {
        if !crash_at_every_write {
            let scenario = if arguments.row_changes {
                run_row_change_scenario
            } else if arguments.failed_writes {
                run_failed_write_scenario
            } else {
                run_random_scenario
            };
            let run = || scenario(create_config(seed));
            let mut report = run();
            if check_determinism && run().digest != report.digest {
                report.violations.insert(0, "a second run differs".to_owned());
            }
            return totals.lock().add(format!("seed {seed}"), &report);
        }
        let points = (0..)
            .flat_map(|write_index| CrashMode::ALL.map(|mode| CrashPoint { write_index, mode }));
        points.par_bridge().try_for_each(|point| {
            let report = run_crash_scenario(create_config(seed), point);
            totals.lock().add(format!("seed {seed}, {point:?}"), &report);
            report.counters.get("crash_points").map(drop)
        });
    });
    let Totals { run_count, failed_count, counters } = totals.into_inner();
    for (name, count) in counters {
        println!("{count:>12} {name}");
    }
    println!("{failed_count} of {run_count} runs failed");
    if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
