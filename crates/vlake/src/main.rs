//! The `vlake` binary: a node with its HTTP API, a local cluster, the demo and the client commands.

// The proof that the future of a connection is `Send` is deeper than the default limit of 128.
#![recursion_limit = "256"]
// This crate is the process boundary. Nothing in it runs in the simulator.
#![allow(clippy::disallowed_methods)]

mod commands;
mod demo;
mod exit;
mod input;
mod local_cluster;
mod server;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use serde::de::{self, DeserializeOwned, IntoDeserializer};

use crate::commands::ClientCommand;

#[cfg(not(test))]
#[global_allocator]
static ALLOCATOR: vlake_allocator::Allocator = vlake_allocator::Allocator;

/// Similarity search over Parquet files in object storage.
#[derive(Parser)]
#[command(name = "vlake", version, after_long_help = exit::EXIT_CODE_HELP)]
enum Command {
    /// Run one node. Nodes with the same store form a cluster
    Serve(server::ServeArguments),
    /// Run a local cluster, one process for each node
    Up(local_cluster::UpArguments),
    /// Run ingest, searches and rebuilds on a temporary cluster, and check the answers
    Demo(demo::DemoArguments),
    #[command(flatten)]
    Client(ClientCommand),
}

fn main() -> ExitCode {
    exit::report_result(run_command(Command::parse()))
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Serve(arguments) => server::run_server(arguments),
        Command::Up(arguments) => run_async(local_cluster::run_cluster(arguments)),
        Command::Demo(arguments) => run_async(demo::run_demo(arguments)),
        Command::Client(command) => run_async(command.run()),
    }
}

/// `task` runs on the main thread, so connections make progress while it reads a file.
fn run_async(task: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(2).enable_all().build()?.block_on(task)
}

/// Parses a flag's value as the enum variant that has this name in JSON.
fn parse_variant<T: DeserializeOwned>(name: &str) -> Result<T, de::value::Error> {
    T::deserialize(name.into_deserializer())
}

/// The name of an enum variant in JSON.
fn format_variant(variant: impl serde::Serialize) -> String {
    let value = serde_json::to_value(variant).expect("a variant serializes");
    value.as_str().expect("the variant has no fields").to_owned()
}

#[test]
fn command_line_definition_is_consistent() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
