//! `status`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use futures::future::join_all;
use indicatif::HumanDuration;
use serde_json::json;
use vlake_client::{Client, ErrorCode, RecallStatus, SourceStatus, TableStatus};

use super::Command;
use super::output::{Output, format_table};
use crate::format_variant;

#[derive(Args)]
pub struct Status {
    /// Show only this table
    table: Option<String>,
}

impl Command for Status {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        if let Some(table) = &self.table {
            return output.print(&client.get_table_status(table).await?, format_details);
        }
        let nodes = client.get_cluster_status().await?.nodes;
        let names = client.list_tables().await?;
        let statuses = join_all(names.iter().map(|name| client.get_table_status(name))).await;
        let (mut tables, mut errors) = (Vec::new(), BTreeMap::new());
        for (name, status) in names.into_iter().zip(statuses) {
            match status.map_err(|error| (error.get_code(), error)) {
                Ok(table) => tables.push(table),
                // It was dropped after the listing.
                Err((Some(ErrorCode::TableNotFound), _)) => {}
                Err((Some(ErrorCode::DataLoss | ErrorCode::Internal), error)) => {
                    errors.insert(name, error.to_string());
                }
                Err((_, error)) => return Err(error.into()),
            }
        }
        output.print(&json!({"nodes": nodes, "tables": tables, "table_errors": errors}), |_| {
            let node_rows = nodes.iter().map(|node| {
                vec![
                    node.address.clone(),
                    node.roles.join(","),
                    node.state.clone(),
                    node.version.clone(),
                ]
            });
            let header = ["TABLE", "SNAPSHOT", "ROWS", "FILES", "COVERED", "GENERATION", "REBUILD"];
            let mut sections = vec![
                format_table(["NODE", "ROLES", "STATE", "VERSION"], node_rows),
                format_table(header, tables.iter().map(format_summary)),
            ];
            if !errors.is_empty() {
                let rows = errors.iter().map(|(name, error)| vec![name.clone(), error.clone()]);
                sections.push(format_table(["UNREADABLE TABLE", "ERROR"], rows));
            }
            sections.join("\n\n")
        })
    }
}

fn format_summary(table: &TableStatus) -> Vec<String> {
    vec![
        table.name.clone(),
        table.snapshot.to_string(),
        table.row_count.to_string(),
        table.file_count.to_string(),
        format_coverage(table),
        format_generation(table),
        format_rebuild(table),
    ]
}

fn format_details(table: &TableStatus) -> String {
    let (metric, id_type) = (format_variant(table.metric), format_variant(table.id_type));
    let uncovered =
        format!("{} rows in {} files", table.uncovered_row_count, table.uncovered_file_count);
    let rows = [
        ("vectors", format!("{} ({} dimensions, {metric})", table.vector_column, table.dimension)),
        ("ids", format!("{} ({id_type})", table.id_column)),
        ("attributes", format_attributes(table)),
        ("source", table.source.as_ref().map_or("none".to_owned(), format_source)),
        ("snapshots", format!("{} to {}", table.oldest_snapshot, table.snapshot)),
        ("retention", format!("{} s", table.retention_seconds)),
        ("stored", format!("{} rows in {} files", table.row_count, table.file_count)),
        ("pending", format!("{} rows", table.pending_row_count)),
        ("uncovered", uncovered),
        ("covered", format_coverage(table)),
        ("tombstones", table.tombstone_count.to_string()),
        ("generation", format_generation(table)),
        ("index size", ByteSize(table.index_size_bytes).to_string()),
        ("recall@10", table.recall.as_ref().map_or("not measured".to_owned(), format_recall)),
        ("rebuild", format_rebuild(table)),
        ("rebuild error", table.rebuild_error.as_ref().map_or("none", |it| &it.message).to_owned()),
    ];
    format_table(["table", &table.name], rows.map(|(name, value)| vec![name.to_owned(), value]))
}

pub fn format_attributes(table: &TableStatus) -> String {
    let format_attribute = |name: &String| {
        let value_type =
            table.attribute_types.get(name).map_or("no values".into(), ToString::to_string);
        let state = if table.pending_attributes.contains(name) { ", pending" } else { "" };
        format!("{name} ({value_type}{state})")
    };
    let texts: Vec<String> = table.attributes.iter().map(format_attribute).collect();
    if texts.is_empty() { "none".to_owned() } else { texts.join(", ") }
}

/// Rounds down, so that 100% means every row.
fn format_coverage(table: &TableStatus) -> String {
    let covered_row_count = table.row_count - table.uncovered_row_count;
    let permille = (covered_row_count * 1000).checked_div(table.row_count).unwrap_or(1000);
    format!("{:.1}%", permille as f64 / 10.0)
}

fn format_source(source: &SourceStatus) -> String {
    format!("version {} of {}", source.version, source.location)
}

fn format_generation(table: &TableStatus) -> String {
    table.generation.map_or("none".to_owned(), |number| number.to_string())
}

fn format_recall(recall: &RecallStatus) -> String {
    let classes = recall.classes.iter().map(|class| {
        let audit = class.audit.map_or(String::new(), |it| {
            let (recall, count, age) = (it.recall, it.search_count, it.age_seconds);
            format!(" (audited {recall:.3} in {count} searches, {age:.0} s ago)")
        });
        format!("{} {:.3}{audit}, ", class.name, class.recall)
    });
    let outcome = if recall.meets_target { "" } else { "; MISSES THE TARGET" };
    let (classes, RecallStatus { snapshot, search_effort, precision, .. }) =
        (String::from_iter(classes), recall);
    format!(
        "{classes}effort {search_effort:.1}, precision {precision}, snapshot {snapshot}{outcome}"
    )
}

pub fn format_rebuild(table: &TableStatus) -> String {
    let Some(rebuild) = &table.rebuild else {
        return if table.rebuild_error.is_some() { "failed" } else { "none" }.to_owned();
    };
    let prefix = if table.rebuild_error.is_some() { "retrying, " } else { "" };
    let text = format!("{prefix}{} {:.0}%", rebuild.phase, rebuild.progress * 100.0);
    match rebuild.remaining_seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok()) {
        Some(remaining) => format!("{text}, {} left", HumanDuration(remaining)),
        None => text,
    }
}
