//! Serves a search without the router, whose cost is a large part of a fast search.
//!
//! `journal/http-overhead.md` has the measurements.

mod id_formatter;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method};
use axum::response::Response;
use bytes::Bytes;
use serde::Serialize;
use tokio::time::Instant;
use vlake_api::{IdFormat, SearchRequest, SearchResult, SearchStats};
use vlake_core::{Result, RowId};
use vlake_node::Node;

use super::body::attach_reservations;
use super::extract::parse_json;
use super::numbers;
pub use id_formatter::IdFormatter;

pub const ROUTE: &str = "POST /v1/tables/{table}/search";
/// A result without its path and its columns is usually smaller.
const RESULT_SIZE_BYTES: usize = 96;
/// Of a vector's component as a number, with its comma.
const COMPONENT_SIZE_BYTES: usize = 12;
/// The fields before `vector` fit in this. It avoids a scan of a base64 body.
const MAX_HEAD_SIZE_BYTES: usize = 128;

/// The table of a search whose URL needs no decoding. The router takes any other.
pub fn find_table(request: &Parts) -> Option<&str> {
    let table = request.uri.path().strip_prefix("/v1/tables/")?.strip_suffix("/search")?;
    let is_plain = request.uri.query().is_none() && !table.contains(['/', '%']);
    (is_plain && request.method == Method::POST).then_some(table)
}

pub async fn search(
    node: &Node,
    table: &str,
    content: &[u8],
    id_format: IdFormat,
) -> Result<Response> {
    answer_search(node, table, parse_request(content)?, id_format).await
}

pub async fn answer_search(
    node: &Node,
    table: &str,
    request: SearchRequest,
    id_format: IdFormat,
) -> Result<Response> {
    let started_at = Instant::now();
    let mut reservations = Vec::new();
    let mut answer = node.search_with_reservations(table, request, &mut reservations).await?;
    answer.stats.elapsed_ms = measure_elapsed_ms(started_at);
    let formatter = IdFormatter::new(node, table, id_format).await?;
    answer.results.iter_mut().for_each(|it| formatter.format_row(&mut it.id, &mut it.columns));
    let stats = answer.stats.clone();
    let response = encode_response(answer, |answer| std::slice::from_ref(&answer.results));
    Ok(attach_reservations(attach_stats(response, stats), reservations))
}

/// For the log line of a slow search.
pub fn attach_stats(mut response: Response, stats: SearchStats) -> Response {
    response.extensions_mut().insert(stats);
    response
}

pub fn measure_elapsed_ms(started_at: Instant) -> f64 {
    started_at.elapsed().as_micros() as f64 / 1e3
}

pub fn encode_response<T: Serialize + Send + 'static>(
    answer: T,
    list_results: impl Fn(&T) -> &[Vec<SearchResult>],
) -> Response {
    /// Column values own the reservation of their text in the body, so they live as long as it.
    struct Content<T>(Vec<u8>, T);

    impl<T> AsRef<[u8]> for Content<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    let measure_result = |result: &SearchResult| {
        RESULT_SIZE_BYTES
            + if let RowId::String(id) = &result.id { id.len() } else { 0 }
            + result.file.len()
            + result.vector.as_ref().map_or(0, |vector| COMPONENT_SIZE_BYTES * vector.values.len())
            + result.columns.as_ref().map_or(0, |columns| columns.get_text().len())
    };
    let size_bytes: usize = list_results(&answer).iter().flatten().map(measure_result).sum();
    let mut content = Vec::with_capacity(size_bytes + 3 * RESULT_SIZE_BYTES);
    serde_json::to_writer(&mut content, &answer).expect("a response serializes");
    let lists = list_results(&answer);
    let lacks_columns = lists.iter().flatten().next().is_some_and(|it| it.columns.is_none());
    let content = Content(content, (!lacks_columns).then_some(answer));
    let mut response = Response::new(Body::from(Bytes::from_owner(content)));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

pub fn parse_request(content: &[u8]) -> Result<SearchRequest> {
    parse_numbers_first(content).map_or_else(|| parse_json(content), Ok)
}

/// Takes the numbers out of a body whose first array is `vector`, and leaves the rest to serde.
fn parse_numbers_first(content: &[u8]) -> Option<SearchRequest> {
    let bracket_index = content.iter().take(MAX_HEAD_SIZE_BYTES).position(|byte| *byte == b'[')?;
    let (head, numbers) = content.split_at(bracket_index + 1);
    let key = content[..bracket_index].trim_ascii_end().strip_suffix(b":")?.trim_ascii_end();
    key.strip_suffix(b"\"vector\"")?;
    let (values, tail) = numbers::parse_array(numbers)?;
    let mut request: SearchRequest = serde_json::from_slice(&[head, tail].concat()).ok()?;
    request.vector.values = values;
    Some(request)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shortcut_changes_no_request_and_no_error() {
        let bodies = [
            (r#"{"k": 3, "vector" : [0.5, -1, 2e-3], "columns": ["a"]}"#, true),
            (r#"{"columns": ["a"], "vector": [0.5]}"#, false),
            (r#"{"columns": [0.5], "vector": []}"#, false),
            (r#"{"vector": [0.5], "vector": [1]}"#, false),
            (r#"{"vector": [0.5], "filter": 1}"#, false),
            (r#"{"k": {"vector": [0.5]}, "vector": []}"#, false),
            (r#"{"vector": [[0.5]]}"#, false),
            (r#"{"vector": [0.5,]}"#, false),
            (r#"{"vector": [0.5"#, false),
        ];
        for (body, is_shortcut) in bodies {
            assert_eq!(parse_numbers_first(body.as_bytes()).is_some(), is_shortcut, "{body}");
            let [actual, expected] = [parse_request, parse_json]
                .map(|parse| parse(body.as_bytes()).map_err(|error| error.to_string()));
            assert_eq!(actual, expected);
        }
    }
}
