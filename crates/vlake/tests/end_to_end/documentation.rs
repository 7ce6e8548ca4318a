//! Runs the `sh` blocks of a page in order, as one script, against a new node.

use std::path::Path;
use std::process::Command;

use crate::support::{BINARY, Server};

fn run_examples(page: &str) {
    let blocks = page.split("```sh\n").skip(1).map(|text| text.split("```").next().unwrap());
    let script: String = blocks.collect();
    assert!(!script.is_empty());
    let server = Server::start(&[]);
    let binary_directory = Path::new(BINARY).parent().unwrap().display();
    let output = Command::new("bash")
        .args(["-euxo", "pipefail", "-c", &script])
        .env_clear()
        .env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()))
        .env("VLAKE_URL", &server.url)
        .current_dir(server.get_directory())
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn api_examples_run() {
    run_examples(include_str!("../../../../docs/api.md"));
}

#[test]
fn cli_examples_run() {
    run_examples(include_str!("../../../../docs/cli.md"));
}

#[test]
fn filter_examples_run() {
    run_examples(include_str!("../../../../docs/filters.md"));
}

#[test]
fn row_examples_run() {
    run_examples(include_str!("../../../../docs/rows.md"));
}

#[test]
fn operations_examples_run() {
    run_examples(include_str!("../../../../docs/operations.md"));
}

#[test]
fn alias_examples_run() {
    run_examples(include_str!("../../../../docs/aliases.md"));
}

#[test]
fn erasure_examples_run() {
    run_examples(include_str!("../../../../docs/erasure.md"));
}

/// The upgrade procedure tells the nodes of two releases apart by their versions.
#[test]
fn version_is_not_that_of_an_earlier_release() {
    let headings = include_str!("../../../../CHANGELOG.md").lines();
    let versions = headings.filter_map(|line| line.strip_prefix("## ")?.split(' ').next());
    let earlier_versions = Vec::from_iter(versions.skip(1));
    assert!(earlier_versions.contains(&"0.1.0"));
    assert!(!earlier_versions.contains(&env!("CARGO_PKG_VERSION")), "{earlier_versions:?}");
}
