//! `search`.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde_json::value::RawValue;
use vlake_client::{
    BatchSearchRequest, BatchSearchResponse, Client, ColumnValues, ErrorCode, RowId, SearchPath,
    SearchResult, Vector,
};

use super::Command;
use super::bulk::get_error_code;
use super::output::{Output, create_progress_bar, format_table};
use crate::input::{InputFile, format_id, parse_id};

const HEADER: [&str; 4] = ["ID", "DISTANCE", "FILE", "ROW"];

#[derive(Args)]
pub struct Search {
    /// The table's name
    table: String,
    /// The query, such as '[0.1, -0.2]' or 0.1,-0.2
    #[arg(long, required_unless_present_any = ["queries", "id", "ids_file"], allow_hyphen_values = true, value_parser = parse_vector)]
    vector: Option<Box<[f32]>>,
    /// A Parquet, .npy or JSON Lines file of queries, or - for standard input. All read one snapshot
    #[arg(long, value_name = "FILE", conflicts_with = "vector")]
    queries: Option<PathBuf>,
    /// Search with the vector of the row with this id, and leave that row out
    #[arg(long, conflicts_with_all = ["vector", "queries"], allow_hyphen_values = true)]
    id: Option<String>,
    /// As --id, for each line of this file, or of standard input with -. All read one snapshot
    #[arg(long, value_name = "FILE", conflicts_with_all = ["vector", "queries", "id"])]
    ids_file: Option<PathBuf>,
    /// A SQL condition on the attributes and the id, such as "tenant = 'acme' AND year >= 2020"
    #[arg(long, allow_hyphen_values = true)]
    filter: Option<String>,
    /// The number of results, or of groups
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
    /// Columns to return, or * for all but the vector. If all are attributes, no data file is read
    #[arg(long, value_delimiter = ',')]
    columns: Vec<String>,
    /// "conservative" keeps the search off the calibrated path
    #[arg(long, default_value = "auto", value_parser = crate::parse_variant::<SearchPath>)]
    search_path: SearchPath,
    /// The mean recall of a search on the calibrated path, 0.8 to 0.99. By default 0.95
    #[arg(long)]
    recall_target: Option<f64>,
    /// Leave out the rows beyond this distance
    #[arg(long, allow_hyphen_values = true, value_parser = parse_distance)]
    max_distance: Option<f64>,
    /// Return the nearest groups of rows that share the value of this attribute
    #[arg(long, value_name = "ATTRIBUTE")]
    group_by: Option<String>,
    /// The most rows of a group. By default 1
    #[arg(long, requires = "group_by")]
    group_size: Option<usize>,
    /// "start" for the first page of -k results, then the last page's cursor, or - to read it from standard input
    #[arg(long, allow_hyphen_values = true, conflicts_with_all = ["queries", "ids_file"])]
    cursor: Option<String>,
    /// Also print each result's vector. Needs --json
    #[arg(long, requires = "json")]
    include_vectors: bool,
}

impl Command for Search {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (table, request) = (&self.table, self.create_batch_request());
        let response = if let Some(path) = &self.queries {
            let vector_column = client.get_table_status(table).await?.vector_column;
            let vectors = InputFile::open(path)?.read_vectors(&vector_column)?;
            search_all(client, table, &vectors, &request).await?
        } else if let Some(path) = &self.ids_file {
            let id_type = client.get_table_status(table).await?.id_type;
            let ids = InputFile::open(path)?.read_ids(id_type)?;
            let set_ids =
                |request: &mut BatchSearchRequest, ids: &[RowId]| request.ids = ids.into();
            search_in_batches(client, table, &ids, &request, set_ids).await?
        } else {
            return self.search_once(client, output).await;
        };
        output.print(&response, |response| {
            let values = response.results.iter().flatten().find_map(|it| it.columns.as_ref());
            let names = list_column_names(&request.columns, values);
            let rows = response.results.iter().enumerate().flat_map(|(index, results)| {
                let rows = results.iter().map(|result| format_result(result, &names));
                rows.map(move |cells| [vec![index.to_string()], cells].concat())
            });
            format_table(
                [&["QUERY".to_owned()], &HEADER.map(String::from)[..], &names].concat(),
                rows,
            )
        })
    }
}

impl Search {
    /// It has neither vectors nor ids.
    fn create_batch_request(&self) -> BatchSearchRequest {
        BatchSearchRequest {
            filter: self.filter.clone(),
            snapshot: self.snapshot,
            exact: self.exact,
            rescore: self.rescore,
            columns: self.columns.clone(),
            search_path: self.search_path,
            recall_target: self.recall_target,
            max_distance: self.max_distance,
            group_by: self.group_by.clone(),
            group_size: self.group_size,
            include_vectors: self.include_vectors,
            ..BatchSearchRequest::new(Vec::<Vector>::new(), self.k)
        }
    }

    async fn search_once(&self, client: &Client, output: Output) -> Result<()> {
        let vector = self.vector.as_deref().unwrap_or_default().into();
        let mut request = self.create_batch_request().create_search(vector);
        if let Some(text) = &self.id {
            request.id = Some(parse_id(text, client.get_table_status(&self.table).await?.id_type)?);
        }
        request.cursor = match self.cursor.as_deref() {
            Some("-") => Some(io::read_to_string(io::stdin())?.trim().to_owned()),
            cursor => cursor.map(String::from),
        };
        output.print(&client.search(&self.table, &request).await?, |response| {
            let values = response.results.first().and_then(|result| result.columns.as_ref());
            let names = list_column_names(&request.columns, values);
            let rows = response.results.iter().map(|result| format_result(result, &names));
            let text = format_table([&HEADER.map(String::from)[..], &names].concat(), rows);
            match &response.next_cursor {
                Some(cursor) => format!("{text}\nnext cursor: {cursor}"),
                None => text,
            }
        })
    }
}

/// Runs `template` for each of `vectors`, on one snapshot.
pub async fn search_all(
    client: &Client,
    table: &str,
    vectors: &[Vec<f32>],
    template: &BatchSearchRequest,
) -> Result<BatchSearchResponse> {
    let set_vectors = |request: &mut BatchSearchRequest, vectors: &[Vec<f32>]| {
        request.vectors = vectors.iter().map(|vector| vector[..].into()).collect();
    };
    search_in_batches(client, table, vectors, template, set_vectors).await
}

async fn search_in_batches<Query>(
    client: &Client,
    table: &str,
    mut queries: &[Query],
    template: &BatchSearchRequest,
    set_queries: impl Fn(&mut BatchSearchRequest, &[Query]),
) -> Result<BatchSearchResponse> {
    let bar = create_progress_bar("search", queries.len() as u64);
    let (mut request, mut batch_size) = (template.clone(), template.get_max_vector_count());
    let mut total: Option<BatchSearchResponse> = None;
    loop {
        let (batch, remaining_queries) = queries.split_at(batch_size.min(queries.len()));
        set_queries(&mut request, batch);
        let response = match client.search_batch(table, &request).await.map_err(Into::into) {
            // The results exceed the node's memory.
            Err(error)
                if batch.len() > 1 && get_error_code(&error) == Some(ErrorCode::TooLarge) =>
            {
                batch_size = batch.len() / 2;
                continue;
            }
            result => result?,
        };
        (request.snapshot, queries) = (Some(response.snapshot), remaining_queries);
        bar.inc(batch.len() as u64);
        match &mut total {
            Some(total) => {
                total.results.extend(response.results);
                total.stats = std::mem::take(&mut total.stats).combine(response.stats);
            }
            None => total = Some(response),
        }
        if let Some(total) = total.take_if(|_| queries.is_empty()) {
            return Ok(total);
        }
    }
}

fn parse_vector(text: &str) -> Result<Box<[f32]>, String> {
    let parse_value =
        |value: &str| value.trim().parse().map_err(|_| format!("{value:?} is not a number"));
    text.trim().trim_matches(['[', ']']).split(',').map(parse_value).collect()
}

/// JSON would turn an infinite limit into null, which is none.
fn parse_distance(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number: &f64| number.is_finite()).ok_or("it is not a finite number")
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
