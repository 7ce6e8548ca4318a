//! Converts between the paths of the store and the absolute locations that lake tables record.

use vlake_core::{Error, Result};
use vlake_storage::{split_bucket_url, split_source_path};

/// What other writers put in front of a location, and the form that the store uses.
const ROOT_ALIASES: [(&str, &str); 5] = [
    ("s3a://", "s3://"),
    ("s3n://", "s3://"),
    ("file://localhost/", "/"),
    ("file:///", "/"),
    ("file:/", "/"),
];

#[derive(Clone, Debug)]
pub struct StoreLocation {
    /// Each ends with a slash. A directory also has the prefix without symbolic links.
    prefixes: Vec<String>,
}

impl StoreLocation {
    /// `location` is the node's `--store`, which must exist.
    pub fn new(location: &str) -> Result<Self> {
        let location = normalize_root(location);
        let locations = if split_bucket_url(&location).is_some() {
            vec![location]
        } else {
            let paths = [std::path::absolute(&location), std::fs::canonicalize(&location)];
            let paths: Vec<_> = paths.into_iter().collect::<Result<_, _>>().map_err(|error| {
                Error::invalid_argument(format!("cannot resolve {location:?}")).with_source(error)
            })?;
            paths.iter().map(|path| path.to_string_lossy().into_owned()).collect()
        };
        Ok(Self { prefixes: locations.iter().map(|it| format_directory(it)).collect() })
    }

    /// `location` is relative to the store, or already absolute.
    pub(crate) fn make_absolute(&self, location: &str) -> String {
        let location = normalize_root(location);
        match split_source_path(&location).is_some() || location.contains("://") {
            true => location,
            false => format!("{}{location}", self.prefixes[0]),
        }
    }

    /// The same for every spelling of the store.
    pub(crate) fn get_canonical_prefix(&self) -> &str {
        self.prefixes.last().expect("the store has a prefix")
    }

    /// Whether the store's directory `name` is `location` or lies below it.
    pub(crate) fn is_below(&self, name: &str, location: &str) -> bool {
        let directory = format_directory(&self.make_absolute(location));
        self.prefixes.iter().any(|prefix| format!("{prefix}{name}/").starts_with(&directory))
    }

    /// The path by which the store reads `location`: relative if it is inside the store.
    pub(crate) fn find_path(&self, location: &str) -> Result<String> {
        let location = self.make_absolute(location);
        if split_source_path(&location).is_none() {
            return Err(Error::invalid_argument(format!(
                "location {location:?} is neither in a directory nor on S3, nor an az:// URL"
            )));
        }
        let relative_path = self.prefixes.iter().find_map(|prefix| location.strip_prefix(prefix));
        Ok(relative_path.unwrap_or(&location).to_owned())
    }
}

/// `location` with exactly one trailing slash.
pub(crate) fn format_directory(location: &str) -> String {
    format!("{}/", location.trim_end_matches('/'))
}

fn normalize_root(location: &str) -> String {
    let replace = |(alias, root): &(&str, &str)| {
        let rest = location.strip_prefix(alias).filter(|rest| !rest.starts_with('/'))?;
        Some(format!("{root}{rest}"))
    };
    ROOT_ALIASES.iter().find_map(replace).unwrap_or_else(|| location.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn location_inside_the_store_becomes_relative_under_every_alias() {
        let store = StoreLocation::new("s3://lake/prefix/").unwrap();
        for location in ["s3://lake/prefix/t/a%20b", "s3a://lake/prefix/t/a%20b", "t/a%20b"] {
            assert_eq!(store.find_path(location).unwrap(), "t/a%20b");
        }
        assert_eq!(store.find_path("s3n://lake/prefix2/t").unwrap(), "s3://lake/prefix2/t");
        for location in ["/data/t", "file:/data/t", "file:///data/t", "file://localhost/data/t"] {
            assert_eq!(store.find_path(location).unwrap(), "/data/t");
        }
        for location in ["gs://lake/prefix/t", "file://host/data/t"] {
            assert!(store.find_path(location).unwrap_err().to_string().contains(location));
        }
    }
}
