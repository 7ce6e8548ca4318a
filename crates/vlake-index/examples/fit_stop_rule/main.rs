//! Measures the stop rule on some tables, and fits its parameters to them by coordinate descent.
//!
//! ```sh
//! cargo run --release -p vlake-index --example fit_stop_rule -- \
//!     --fit 1000000x768:1 10000000x64:2 data/text768 --check 2500000x768:3 --passes 3
//! ```
//!
//! It prints the parameters as JSON, which go into `StopParameters::FITTED`, or with `--calibrated --min-effort 0.06`
//! into `StopParameters::CALIBRATED`.

mod index;
mod table;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use serde_json::Value;
use vlake_index::{IndexOptions, StopParameters};

use crate::index::vary_parameters;
use crate::table::{Measurement, TARGET_RECALL, Table};

/// Each class must reach this recall at the effort that calibration chooses.
const MIN_CLASS_RECALL: f64 = 0.967;
/// The cost of a search grows about as its miss rate to the power of minus this.
const MISS_ELASTICITY: f64 = 0.6;
/// The mean calls and extra rounds of a search, with a fifth of the searches cross-modal.
const MAX_CALL_COUNT: f64 = 8.3;
const MAX_EXTRA_ROUND_COUNT: f64 = 0.04;
/// A smaller fall of the loss is taken for noise.
const MIN_GAIN: f64 = 0.002;

#[derive(Parser)]
struct Arguments {
    /// The tables to fit to: directories with base.npy and queries.npy, or ROWSxDIMENSION:SEED.
    #[arg(long, num_args = 1..)]
    fit: Vec<String>,
    /// The held-out tables, which are only measured.
    #[arg(long, num_args = 1..)]
    check: Vec<String>,
    /// The number of passes over all parameters.
    #[arg(long, default_value_t = 0)]
    passes: usize,
    /// The stored-like queries of each table. The other classes have fewer.
    #[arg(long, default_value_t = 1200)]
    queries: usize,
    /// The further queries from which each model learns its query axes, a fifth of them cross-modal.
    #[arg(long, default_value_t = 0)]
    live_queries: usize,
    /// Uses the dot metric, on rows whose norms have logarithms with this standard deviation.
    #[arg(long)]
    norm_deviation: Option<f32>,
    /// Gives scan codes two bits a dimension.
    #[arg(long)]
    two_scan_bits: bool,
    /// Searches as the calibrated path does, with an effort for each class of queries.
    #[arg(long)]
    calibrated: bool,
    /// The least effort that calibration chooses.
    #[arg(long, default_value_t = 0.6)]
    min_effort: f32,
    /// A JSON file of parameters to start from, in place of the present ones.
    #[arg(long)]
    parameters: Option<PathBuf>,
    /// Also measures the tables with one parameter changed, such as /cell/multiplier/0=30.
    #[arg(long, num_args = 1..)]
    vary: Vec<String>,
    /// The fit keeps the parameters whose names contain one of these. The default ones matter for
    /// kinds of data that the fit does not see, and that the recall tests check.
    #[arg(long, num_args = 1.., default_values = ["deviation_count", "hidden", "drift"])]
    fixed: Vec<String>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut parameters = match &arguments.parameters {
        Some(path) => serde_json::from_slice(&std::fs::read(path)?)?,
        None if arguments.calibrated => serde_json::to_value(StopParameters::CALIBRATED)?,
        None => serde_json::to_value(StopParameters::FITTED)?,
    };
    let options = IndexOptions { has_two_scan_bits: arguments.two_scan_bits, ..Default::default() };
    let build_table = |name: &String| {
        let mut table = Table::build(
            name,
            arguments.queries,
            arguments.live_queries,
            arguments.norm_deviation,
            &options,
        )?;
        table.is_calibrated = arguments.calibrated;
        Result::<_>::Ok(table)
    };
    let mut tables = arguments.fit.iter().map(build_table).collect::<Result<Vec<_>>>()?;
    report_tables(&mut tables, &parameters, arguments.min_effort);
    for change in &arguments.vary {
        let varied = vary_parameters(parameters.clone(), change)?;
        println!("{change}");
        report_tables(&mut tables, &varied, arguments.min_effort);
    }
    for pass in 0..arguments.passes {
        let step = 1.0 + 0.3 / (1.0 + pass as f64 / 2.0);
        descend_once(&tables, &mut parameters, step, &arguments.fixed);
        println!("after pass {pass}: {parameters}");
        report_tables(&mut tables, &parameters, arguments.min_effort);
    }
    drop(tables);
    for name in &arguments.check {
        report_tables(&mut [build_table(name)?], &parameters, arguments.min_effort);
    }
    Ok(())
}

fn parse_parameters(parameters: &Value) -> StopParameters {
    serde_json::from_value(parameters.clone()).expect("only numbers are changed")
}

/// Multiplies or divides each parameter by `step`, for as long as that lowers the loss.
fn descend_once(tables: &[Table], parameters: &mut Value, step: f64, fixed_names: &[String]) {
    let compute_total_loss = |parameters: &Value| {
        let parameters = parse_parameters(parameters);
        let losses = tables.iter().map(|table| compute_loss(table, &parameters));
        losses.sum::<f64>() / tables.len() as f64
    };
    let mut loss = compute_total_loss(parameters);
    let mut pointers = list_pointers(parameters, "");
    // No class here has a filter.
    pointers.retain(|pointer| !pointer.starts_with("/filter/"));
    pointers.retain(|pointer| !fixed_names.iter().any(|name| pointer.contains(name)));
    for pointer in pointers {
        // An exponent changes a target by much more than a factor does.
        let is_sensitive = ["exponent", "deviation_count/", "range"].map(|s| pointer.contains(s));
        let step = if is_sensitive.contains(&true) { step.powf(0.35) } else { step };
        for factor in [step, 1.0 / step] {
            let initial_loss = loss;
            loop {
                let mut trial = parameters.clone();
                let field = trial.pointer_mut(&pointer).expect("the pointer was listed");
                *field = ((field.as_f64().unwrap_or(0.0) * factor * 1e3).round() / 1e3).into();
                let trial_loss = compute_total_loss(&trial);
                if trial_loss > loss - MIN_GAIN {
                    break;
                }
                (*parameters, loss) = (trial, trial_loss);
            }
            if loss < initial_loss {
                break;
            }
        }
    }
}

/// The JSON pointers of all numbers in `value`.
fn list_pointers(value: &Value, prefix: &str) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Object(fields) => fields.iter().map(|(name, child)| (name.clone(), child)).collect(),
        Value::Array(items) => (0..).map(|index: u32| index.to_string()).zip(items).collect(),
        Value::Number(_) => return vec![prefix.into()],
        _ => Vec::new(),
    };
    let list_child = |(name, child)| list_pointers(child, &format!("{prefix}/{name}"));
    children.into_iter().flat_map(list_child).collect()
}

/// The logarithm of the cost at equal recall, plus penalties for too little recall and too many calls.
fn compute_loss(table: &Table, parameters: &StopParameters) -> f64 {
    let measurements = table.measure_classes(parameters);
    let penalize = |actual: f64, limit: f64| (actual / limit).ln().max(0.0).powi(2);
    let mut loss = 0.0;
    for (class, measurement) in &measurements {
        let miss_rate = (1.0 - measurement.recall).max(1.0 - TARGET_RECALL - 0.004);
        let log_cost = measurement.estimate_cost(table.dimension).ln();
        loss += class.weight * (log_cost + MISS_ELASTICITY * miss_rate.ln());
        loss += 3.0 * penalize(miss_rate, 1.0 - MIN_CLASS_RECALL);
    }
    let mix = |get: fn(&Measurement) -> f64| {
        let cross_modal = measurements.iter().find(|(class, _)| class.name == "cross-modal");
        0.8 * get(&measurements[0].1) + 0.2 * get(&cross_modal.unwrap_or(&measurements[0]).1)
    };
    loss + 20.0 * penalize(mix(|means| means.call_count), MAX_CALL_COUNT)
        + 0.1 * penalize(mix(|means| means.extra_round_count), MAX_EXTRA_ROUND_COUNT)
}

fn report_tables(tables: &mut [Table], parameters: &Value, min_effort: f32) {
    let parameters = parse_parameters(parameters);
    for table in tables {
        table.calibrate(&parameters, min_effort);
        let loss = compute_loss(table, &parameters);
        println!("{}: efforts {:.2?}, loss {loss:.3}", table.name, table.efforts);
        println!(
            "  class           recall centroids clusters   rows refined calls extra rescored   cost"
        );
        for (class, means) in table.measure_classes(&parameters) {
            println!(
                "  {:<15} {:>6.3} {:>9.0} {:>8.0} {:>6.0} {:>7.0} {:>5.1} {:>5.2} {:>8.2} {:>6.0}",
                class.name,
                means.recall,
                means.centroid_count,
                means.cluster_count,
                means.scanned_row_count,
                means.refined_row_count,
                means.call_count,
                means.extra_round_count,
                means.rescored_share,
                means.estimate_cost(table.dimension),
            );
        }
    }
}
