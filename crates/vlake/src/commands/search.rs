//! `search`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde_json::value::RawValue;
use vlake_client::{
    BatchSearchRequest, BatchSearchResponse, Client, ColumnValues, SearchPath, SearchRequest,
    SearchResult,
};

use super::Command;
use super::output::{Output, create_progress_bar, format_table};
use crate::input::{InputFile, format_id, parse_id};

#[derive(Args)]
pub struct Search {
    /// The table's name
    table: String,
    /// The query, such as '[0.1, -0.2]' or 0.1,-0.2
    #[arg(long, required_unless_present_any = ["queries", "id"], allow_hyphen_values = true, value_parser = parse_vector)]
    vector: Option<Box<[f32]>>,
    /// A Parquet, .npy or JSON Lines file of queries, or - for standard input. All read one snapshot
    #[arg(long, value_name = "FILE", conflicts_with = "vector")]
    queries: Option<PathBuf>,
    /// Search with the vector of the row with this id, and leave that row out
    #[arg(long, conflicts_with_all = ["vector", "queries"], allow_hyphen_values = true)]
    id: Option<String>,
    /// A SQL condition on the attributes and the id, such as "tenant = 'acme' AND year >= 2020"
    #[arg(long, allow_hyphen_values = true)]
    filter: Option<String>,
    /// The number of results
    #[arg(short, long, default_value_t = 10)]
    k: usize,
    /// By default, the newest
    #[arg(long)]
    snapshot: Option<u64>,
    /// Search by brute force
    #[arg(long)]
    exact: bool,
    /// Compute exact distances from the data files
    #[arg(long)]
    rescore: bool,
    /// Columns to return. If all are attributes, no data file is read
    #[arg(long, value_delimiter = ',')]
    columns: Vec<String>,
    /// "conservative" keeps the search off the calibrated path
    #[arg(long, default_value = "auto", value_parser = crate::parse_variant::<SearchPath>)]
    search_path: SearchPath,
    /// The mean recall of a search on the calibrated path, 0.8 to 0.99. By default 0.95
    #[arg(long)]
    recall_target: Option<f64>,
}

impl Command for Search {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self {
            table,
            vector,
            queries,
            id,
            filter,
            k,
            snapshot,
            exact,
            rescore,
            columns,
            search_path,
            recall_target,
        } = self;
        let header = ["ID", "DISTANCE", "FILE", "ROW"].map(String::from);
        let Some(path) = queries else {
            let vector = vector.unwrap_or_default().into_vec().into();
            let id = match id {
                Some(text) => {
                    Some(parse_id(&text, client.get_table_status(&table).await?.id_type)?)
                }
                None => None,
            };
            let request = SearchRequest {
                vector,
                id,
                k,
                filter,
                snapshot,
                exact,
                rescore,
                columns,
                search_path,
                recall_target,
            };
            return output.print(&client.search(&table, &request).await?, |response| {
                let values = response.results.first().and_then(|result| result.columns.as_ref());
                let names = list_column_names(&request.columns, values);
                let rows = response.results.iter().map(|result| format_result(result, &names));
                format_table([&header[..], &names].concat(), rows)
            });
        };
        let vector_column = client.get_table_status(&table).await?.vector_column;
        let vectors = InputFile::open(&path)?.read_vectors(&vector_column)?;
        let request = BatchSearchRequest {
            vectors: Vec::new(),
            k,
            filter,
            snapshot,
            exact,
            rescore,
            columns,
            search_path,
            recall_target,
        };
        output.print(&search_all(client, &table, &vectors, &request).await?, |response| {
            let values = response.results.iter().flatten().find_map(|it| it.columns.as_ref());
            let names = list_column_names(&request.columns, values);
            let rows = response.results.iter().enumerate().flat_map(|(index, results)| {
                let rows = results.iter().map(|result| format_result(result, &names));
                rows.map(move |cells| [vec![index.to_string()], cells].concat())
            });
            format_table([&["QUERY".to_owned()], &header[..], &names].concat(), rows)
        })
    }
}

/// Runs `template` for each of `vectors`, of which there is at least one, on one snapshot.
pub async fn search_all(
    client: &Client,
    table: &str,
    vectors: &[Vec<f32>],
    template: &BatchSearchRequest,
) -> Result<BatchSearchResponse> {
    let bar = create_progress_bar("search", vectors.len() as u64);
    let mut request = template.clone();
    let mut total: Option<BatchSearchResponse> = None;
    for batch in vectors.chunks(template.get_max_vector_count()) {
        request.vectors = batch.iter().map(|vector| vector[..].into()).collect();
        let response = client.search_batch(table, &request).await?;
        request.snapshot = Some(response.snapshot);
        bar.inc(batch.len() as u64);
        let Some(total) = &mut total else {
            total = Some(response);
            continue;
        };
        total.results.extend(response.results);
        total.stats = std::mem::take(&mut total.stats).combine(response.stats);
    }
    Ok(total.expect("there is at least one vector"))
}

fn parse_vector(text: &str) -> Result<Box<[f32]>, String> {
    let parse_value =
        |value: &str| value.trim().parse().map_err(|_| format!("{value:?} is not a number"));
    text.trim().trim_matches(['[', ']']).split(',').map(parse_value).collect()
}

fn format_result(result: &SearchResult, columns: &[String]) -> Vec<String> {
    let mut cells = vec![
        format_id(&result.id),
        (result.distance as f32).to_string(),
        result.file.to_string(),
        result.row.to_string(),
    ];
    cells.extend(format_columns(result.columns.as_ref(), columns));
    cells
}

pub fn format_columns(values: Option<&ColumnValues>, columns: &[String]) -> Vec<String> {
    // Parsing would round a 128-bit integer.
    let parse_texts = |values: &ColumnValues| {
        serde_json::from_str::<BTreeMap<String, Box<RawValue>>>(values.get_text()).ok()
    };
    let values = values.and_then(parse_texts).unwrap_or_default();
    let texts = columns.iter().filter_map(|name| Some(values.get(name)?.get()));
    texts.map(|text| serde_json::from_str(text).unwrap_or_else(|_| text.to_owned())).collect()
}

/// The `columns` of a request, with `*` replaced by the names in the `values` of one of its rows.
pub fn list_column_names(columns: &[String], values: Option<&ColumnValues>) -> Vec<String> {
    if columns != [vlake_client::ALL_COLUMNS] {
        return columns.to_vec();
    }
    let parse_object = |it: &ColumnValues| {
        serde_json::from_str::<BTreeMap<String, Box<RawValue>>>(it.get_text()).ok()
    };
    values.and_then(parse_object).unwrap_or_default().into_keys().collect()
}
