//! Requests whose parsed form or whose response is many times their size.

use std::fmt;

use serde_json::Value;

/// Of a generated body. Its elements take 20 times as much if they are parsed.
const GENERATED_SIZE_BYTES: usize = 600_000;
const ROW_COUNT: usize = 20_000;
const DIMENSION: usize = 64;

pub struct Request {
    pub method: String,
    pub path: String,
    pub headers: &'static str,
    pub body: String,
    /// Whether it must succeed.
    pub is_valid: bool,
}

impl Request {
    pub fn new(method: &str, path: &str, body: impl Into<String>) -> Self {
        let (method, path) = (method.to_owned(), path.to_owned());
        Self { method, path, headers: "", body: body.into(), is_valid: false }
    }
}

impl fmt::Display for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { method, path, headers, body, .. } = self;
        write!(formatter, "{method} {path} {headers:?} with {} bytes: {body:.80}", body.len())
    }
}

fn join_elements(count: usize, format_element: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(format_element)).join(",")
}

/// An empty body, and for each field of the operation's JSON body one with each kind of large value.
pub fn list_generated_bodies(document: &Value, operation: &Value) -> Vec<String> {
    let reference =
        operation["requestBody"]["content"]["application/json"]["schema"]["$ref"].as_str();
    let schema = reference.and_then(|it| document.pointer(it.strip_prefix('#')?));
    let fields = schema.and_then(|it| it["properties"].as_object()).into_iter().flatten();
    let repeat =
        |element: &str| vec![element; GENERATED_SIZE_BYTES / (element.len() + 1)].join(",");
    let mut values = Vec::from(["0", r#""a""#, "[0]", "{}"].map(|it| format!("[{}]", repeat(it))));
    let members = join_elements(GENERATED_SIZE_BYTES / 10, |index| format!(r#""{index}":"date""#));
    values.extend([format!("{{{members}}}"), format!(r#""{}""#, "(".repeat(200_000))]);
    let create_bodies =
        |(name, _)| values.iter().map(move |value| format!(r#"{{"{name}":{value}}}"#));
    fields.flat_map(create_bodies).chain([String::new()]).collect()
}

/// The first ones create the tables `t` and `s`. That has string ids.
pub fn list_valid_requests() -> Vec<Request> {
    let format_vector = |index: usize| {
        format!(
            "[{}]",
            join_elements(DIMENSION, |axis| ((index >> (axis % 16)) % 9 + 1).to_string())
        )
    };
    let format_vectors = |count| format!("[{}]", join_elements(count, format_vector));
    let format_ids = |count| format!("[{}]", join_elements(count, |id| id.to_string()));
    let format_long_id = |id: usize| format!(r#""{id:>8000}""#);
    let format_rows = |count, format_row: &dyn Fn(usize) -> String| {
        format!(r#"{{"rows":[{}]}}"#, join_elements(count, format_row))
    };
    let tags = join_elements(100, |index| (index % 10).to_string());
    let format_row = |id| {
        format!(
            r#"{{"id":{id},"vector":{},"year":{},"tags":[{tags}]}}"#,
            format_vector(id),
            id % 50
        )
    };
    let format_long_row = |id| format!(r#"{{"id":{},"vector":[1,{id}]}}"#, format_long_id(id));
    let format_update = |id: usize| {
        let values = join_elements(24 - id % 2, |index| format!(r#""{index}":0"#));
        format!(r#"{{"id":{},{values}}}"#, 10 * id)
    };
    let format_sparse_update = |id: usize| format!(r#"{{"id":{id},"column{}":0}}"#, id % 100);
    let list = join_elements(300_000, |_| "0".to_owned());
    let calls = [
        ("", format!(r#"{{"name":"t","dimension":{DIMENSION},"attributes":["year"]}}"#)),
        ("", r#"{"name":"s","dimension":2,"id_type":"string"}"#.to_owned()),
        ("/t/append", format_rows(ROW_COUNT, &format_row)),
        ("/t/upsert", format_rows(ROW_COUNT / 2, &format_row)),
        ("/s/append", format_rows(1000, &format_long_row)),
        ("/t/get", format!(r#"{{"ids":{},"columns":["*"]}}"#, format_ids(10_000))),
        ("/s/get", format!(r#"{{"ids":[{}]}}"#, join_elements(1000, format_long_id))),
        ("/t/scan", r#"{"limit":10000,"columns":["*"],"include_vectors":true}"#.to_owned()),
        ("/s/scan", r#"{"limit":10000}"#.to_owned()),
        (
            "/t/count",
            format!(r#"{{"filter":"id IN ({})"}}"#, join_elements(10_000, |id| id.to_string())),
        ),
        (
            "/t/search",
            format!(
                r#"{{"vector":{},"k":1000,"columns":["*"],"include_vectors":true}}"#,
                format_vector(0)
            ),
        ),
        ("/s/search", r#"{"vector":[1,1],"k":1000}"#.to_owned()),
        ("/t/search-batch", format!(r#"{{"vectors":{},"k":1000}}"#, format_vectors(100))),
        (
            "/t/search-batch",
            format!(r#"{{"vectors":{},"k":1000,"exact":true}}"#, format_vectors(100)),
        ),
        ("/t/search-batch", format!(r#"{{"ids":{},"k":4,"columns":["*"]}}"#, format_ids(1000))),
        ("/t/update", format_rows(100_000, &format_update)),
        ("/t/update", format_rows(1000, &format_sparse_update)),
        ("/t/update", format!(r#"{{"rows":[{{"id":1,"tags":[{list}]}}]}}"#)),
        (
            "/t/update",
            format!(r#"{{"filter":"year = 1","values":{{"title":"{}"}}}}"#, "a".repeat(30_000)),
        ),
        (
            "/s/update",
            format_rows(1000, &|id| format!(r#"{{"id":{},"year":1}}"#, format_long_id(id))),
        ),
        ("/s/delete", format!(r#"{{"ids":[{}]}}"#, join_elements(1000, format_long_id))),
        (
            "/t/delete",
            format!(r#"{{"ids":[{}]}}"#, join_elements(500_000, |id| (id + 1000).to_string())),
        ),
    ];
    let mut requests = Vec::new();
    for (path, body) in calls {
        let path = format!("/v1/tables{path}");
        let create_request =
            |headers| Request { headers, is_valid: true, ..Request::new("POST", &path, &body) };
        requests.push(create_request(""));
        if path.ends_with("/scan") {
            requests.push(create_request("accept: application/vnd.apache.arrow.stream\r\n"));
        }
    }
    let calibration = format!(r#"{{"vectors":{}}}"#, format_vectors(10_000));
    let paths =
        format!(r#"{{"paths":[{}]}}"#, join_elements(100_000, |it| format!(r#""{it}.parquet""#)));
    requests.extend([
        Request::new("POST", "/v1/tables/t/calibrate", calibration),
        Request::new("POST", "/v1/tables/t/files", paths),
        Request::new("GET", "/v1/tables/t/sample?limit=1000", ""),
    ]);
    requests
}
