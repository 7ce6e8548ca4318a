//! Bearer tokens, what each of them allows, and the file that lists them.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use arc_swap::ArcSwap;
use aws_lc_rs::digest::{SHA256, digest};
use serde::Deserialize;
use subtle::ConstantTimeEq;
use vlake_catalog::canonicalize_registered_path;
use vlake_core::{Error, ErrorKind, Result, abort_on_panic};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    Read,
    Write,
    Admin,
}

/// What one token allows. It does not hold the token.
#[derive(Debug)]
pub struct Grant {
    pub name: String,
    pub access: Access,
    /// In a pattern, `*` stands for any text.
    table_patterns: Vec<String>,
    /// The canonical directories whose files the token may name, or `None` for all.
    directories: Option<Vec<String>>,
}

impl Grant {
    pub fn for_all_tables(name: String, access: Access) -> Self {
        Self { name, access, table_patterns: vec!["*".to_owned()], directories: None }
    }

    pub fn allows_all_tables(&self) -> bool {
        self.table_patterns.iter().any(|pattern| pattern == "*")
    }

    pub fn allows_table(&self, table: &str) -> bool {
        self.table_patterns.iter().any(|pattern| matches_pattern(table, pattern))
    }

    pub fn check_table(&self, table: &str) -> Result<()> {
        if self.allows_table(table) {
            return Ok(());
        }
        Err(self.create_error(format_args!("has no access to table {table:?}")))
    }

    pub fn get_directories(&self) -> Option<&[String]> {
        self.directories.as_deref()
    }

    /// A file that one table has registered has that table's rows, so a token that is limited to some
    /// tables is also limited to some directories. This tests only the text: routes use `PathAuthorizer`.
    pub fn check_path(&self, path: &str) -> Result<()> {
        let Some(directories) = &self.directories else { return Ok(()) };
        let is_below = |canonical_path: String| {
            let mut rests = directories.iter().filter_map(|it| canonical_path.strip_prefix(it));
            rests.any(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        if canonicalize_registered_path(path).is_ok_and(is_below) {
            return Ok(());
        }
        Err(self.create_error(format_args!(
            "has no access to path {path:?}: its entry in --token-file has paths {directories:?}"
        )))
    }

    pub fn create_error(&self, reason: std::fmt::Arguments) -> Error {
        Error::new(ErrorKind::PermissionDenied, format!("token {:?} {reason}", self.name))
    }
}

fn matches_pattern(text: &str, pattern: &str) -> bool {
    let Some((first_part, rest)) = pattern.split_once('*') else { return text == pattern };
    let (middle_parts, last_part) = rest.rsplit_once('*').unwrap_or(("", rest));
    let middle = text.strip_prefix(first_part).and_then(|text| text.strip_suffix(last_part));
    let skip_part = |text, part| Some(str::split_once(text, part)?.1);
    middle.and_then(|middle| middle_parts.split('*').try_fold(middle, skip_part)).is_some()
}

/// By the SHA-256 of the token.
type GrantMap = HashMap<Vec<u8>, Arc<Grant>>;

/// Not `Debug`, so that no log can hold a token.
pub struct Tokens {
    flag_tokens: Vec<(String, Arc<Grant>)>,
    file_grants: Option<Arc<ArcSwap<GrantMap>>>,
}

impl Tokens {
    /// Follows the changes of the file at `path` in a task.
    pub fn load(
        admin_tokens: &[String],
        read_tokens: &[String],
        path: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let mut flag_tokens = Vec::new();
        for (flag, tokens, access) in
            [("--token", admin_tokens, Access::Admin), ("--read-token", read_tokens, Access::Read)]
        {
            flag_tokens.extend(tokens.iter().zip(1..).map(|(token, number)| {
                (token.clone(), Arc::new(Grant::for_all_tables(format!("{flag} {number}"), access)))
            }));
        }
        let Some(path) = path else { return Ok(Self { flag_tokens, file_grants: None }) };
        let create_context = || format!("cannot use --token-file {path:?}");
        let content = std::fs::read_to_string(path).with_context(create_context)?;
        let grants = parse_token_file(&content).with_context(create_context)?;
        let grants = Arc::new(ArcSwap::from_pointee(grants));
        tokio::spawn(abort_on_panic(follow_token_file(path.to_owned(), content, grants.clone())));
        Ok(Self { flag_tokens, file_grants: Some(grants) })
    }

    /// Without tokens, every call is allowed. A file without entries allows none.
    pub fn are_required(&self) -> bool {
        !self.flag_tokens.is_empty() || self.file_grants.is_some()
    }

    /// Whether `token` can lose its grant while the node runs.
    pub fn is_revocable(&self, token: &str) -> bool {
        self.file_grants.is_some() && self.find_flag_grant(token).is_none()
    }

    fn find_flag_grant(&self, token: &str) -> Option<&Arc<Grant>> {
        let is_equal = |expected: &str| bool::from(expected.as_bytes().ct_eq(token.as_bytes()));
        let (_, grant) = self.flag_tokens.iter().find(|(expected, _)| is_equal(expected))?;
        Some(grant)
    }

    pub fn find_grant(&self, token: &str) -> Option<Arc<Grant>> {
        if let Some(grant) = self.find_flag_grant(token) {
            return Some(grant.clone());
        }
        self.file_grants.as_ref()?.load().get(digest(&SHA256, token.as_bytes()).as_ref()).cloned()
    }
}

/// Compares the content, because an editor or Kubernetes replaces the file or a link to it.
async fn follow_token_file(path: PathBuf, content: String, grants: Arc<ArcSwap<GrantMap>>) {
    let mut last_content = Ok(content);
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let content = tokio::fs::read_to_string(&path).await.map_err(|error| error.to_string());
        if content == last_content {
            continue;
        }
        last_content = content.clone();
        let result = content.map_err(anyhow::Error::msg).and_then(|it| parse_token_file(&it));
        metrics::gauge!("vlake_token_file_invalid").set(u8::from(result.is_err()));
        match result {
            Ok(new_grants) => {
                let token_count = new_grants.len();
                grants.store(Arc::new(new_grants));
                tracing::info!(?path, token_count, "reloaded --token-file");
            }
            Err(error) => {
                let error = format!("{error:#}");
                tracing::error!(
                    ?path,
                    error,
                    "cannot reload --token-file, so its previous tokens stay"
                );
            }
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenEntry {
    name: String,
    token_sha256: String,
    tables: Vec<String>,
    access: Access,
    paths: Option<Vec<String>>,
}

fn parse_token_file(content: &str) -> anyhow::Result<GrantMap> {
    let entries: Vec<TokenEntry> = serde_json::from_str(content.trim_start_matches('\u{feff}'))
        .map_err(redact_json_error)
        .context("it is not a JSON array of objects with name, token_sha256, tables and access")?;
    let mut grants = GrantMap::new();
    for entry in entries {
        let name = entry.name.clone();
        let (hash, grant) = parse_entry(entry).with_context(|| format!("entry {name:?}"))?;
        if let Some(other) = grants.insert(hash, Arc::new(grant)) {
            anyhow::bail!("entries {:?} and {name:?} have the same token_sha256", other.name);
        }
    }
    Ok(grants)
}

/// Removes the value or the field name that `error` quotes, because it may be a token.
fn redact_json_error(error: serde_json::Error) -> anyhow::Error {
    let message = error.to_string();
    if !error.is_data()
        || ["missing field", "duplicate field"].iter().any(|it| message.starts_with(it))
    {
        return error.into();
    }
    let problem = message.split([':', '`', '"']).next().unwrap_or_default().trim_end();
    match message.rsplit_once(", expected ") {
        Some((_, expectation)) => anyhow!("{problem}, expected {expectation}"),
        None => anyhow!("invalid value at line {} column {}", error.line(), error.column()),
    }
}

fn parse_entry(entry: TokenEntry) -> anyhow::Result<(Vec<u8>, Grant)> {
    let TokenEntry { name, token_sha256, tables, access, paths } = entry;
    ensure!(!name.trim().is_empty(), "name is empty");
    // The message omits the value, which may be the token itself.
    let digits: Option<Vec<u32>> = token_sha256.chars().map(|it| it.to_digit(16)).collect();
    let digits = digits.filter(|it| it.len() == 2 * SHA256.output_len());
    let digits = digits.context("token_sha256 is not 64 hexadecimal digits")?;
    let hash = Vec::from_iter(digits.chunks(2).map(|pair| (pair[0] * 16 + pair[1]) as u8));
    ensure!(hash != digest(&SHA256, b"").as_ref(), "token_sha256 is the hash of an empty token");
    for pattern in &tables {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.*".contains(&byte);
        ensure!(
            !pattern.is_empty() && pattern.bytes().all(is_allowed),
            "tables has {pattern:?}, which is not a table name with * for any text"
        );
    }
    let parse_directory = |path: &String| {
        ensure!(!path.contains('*'), "paths has {path:?}, but takes directories and no patterns");
        canonicalize_registered_path(path).context("paths")
    };
    let directories = paths.map(|it| it.iter().map(parse_directory).collect()).transpose()?;
    let mut grant = Grant { name, access, table_patterns: tables, directories };
    if !grant.allows_all_tables() {
        grant.directories.get_or_insert_default();
    }
    Ok((hash, grant))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pattern_matches_the_whole_name() {
        let cases = [
            ("news", "news", "news-1"),
            ("news-*", "news-", "old-news-1"),
            ("*-eu", "a-eu", "a-eu-2"),
            ("a*a", "aa", "a"),
            ("a*b*b*c", "a-bb-c", "a-b-c"),
        ];
        for (pattern, matching_name, other_name) in cases {
            assert!(matches_pattern(matching_name, pattern), "{pattern}");
            assert!(!matches_pattern(other_name, pattern), "{pattern}");
        }
    }

    #[test]
    fn invalid_entry_is_named_with_its_field() {
        let valid = serde_json::json!(
            {"name": "a", "token_sha256": "aB".repeat(32), "tables": ["*"], "access": "read"}
        );
        let empty_hash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
        let cases = [
            ("token_sha256", "plain-secret".into(), "64 hexadecimal"),
            ("token_sha256", empty_hash.into(), "empty token"),
            ("tables", ["news-?"].into(), "news-?"),
            ("paths", ["in/*"].into(), "no patterns"),
            ("paths", ["in/.."].into(), "paths"),
            ("access", "owner".into(), "`admin`"),
            ("table", ["a"].into(), "unknown field"),
            ("tables", "plain-secret".into(), "invalid type, expected a sequence at line 1"),
            ("access", "plain-secret".into(), "unknown variant"),
            ("plain-secret", 1.into(), "unknown field"),
            ("name", "b".into(), "same token_sha256"),
        ];
        assert!(parse_token_file(&format!("\u{feff}[{valid}]")).is_ok());
        for (field, value, expected) in cases {
            let mut entry = valid.clone();
            entry[field] = value;
            let message =
                format!("{:#}", parse_token_file(&format!("[{valid}, {entry}]")).unwrap_err());
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }
}
