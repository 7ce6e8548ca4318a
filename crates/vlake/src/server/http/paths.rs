//! Authorizes the paths that a call names.

use vlake_catalog::canonicalize_registered_path;
use vlake_core::{Error, Result};
use vlake_storage::{PathScope, resolve_location, split_source_path};

use super::tokens::Grant;

#[derive(Clone)]
pub struct PathAuthorizer {
    /// Resolved.
    store_location: String,
}

impl PathAuthorizer {
    pub fn new(store_location: &str) -> Result<Self> {
        Ok(Self { store_location: resolve_location(store_location)? })
    }

    /// Returns the scope through which the call must access `paths`, or `None` if the token has all paths.
    pub async fn authorize_paths(
        &self,
        grant: &Grant,
        paths: &[String],
    ) -> Result<Option<PathScope>> {
        paths.iter().try_for_each(|path| self.check_text(grant, path))?;
        let Some(scope) = self.create_scope(grant) else { return Ok(None) };
        scope.check_paths(paths).await?;
        Ok(Some(scope))
    }

    pub fn create_scope(&self, grant: &Grant) -> Option<PathScope> {
        let is_reserved = |path: &str| canonicalize_registered_path(path).is_err();
        Some(PathScope::new(&self.store_location, grant.get_directories()?, is_reserved))
    }

    pub fn check_text(&self, grant: &Grant, path: &str) -> Result<()> {
        let location = if split_source_path(path).is_some() { path } else { &self.store_location };
        // Azure takes a backslash for a slash, so the blob would have a second path.
        if location.starts_with("az://") && path.contains('\\') {
            return Err(Error::invalid_argument(format!(
                "path {path:?} has a backslash: separate the segments of an Azure path with \"/\""
            )));
        }
        grant.check_path(path)
    }
}

#[cfg(test)]
mod tests {
    use super::super::tokens::Access;
    use super::*;

    #[test]
    fn backslash_is_refused_only_on_azure() {
        let grant = Grant::for_all_tables("all".to_owned(), Access::Admin);
        let cases = [
            ("az://lake/store", r"exports\a.parquet", false),
            ("s3://lake/store", r"az://lake/store\other/data/a.parquet", false),
            ("az://lake/store", r"/exports/a\b.parquet", true),
            ("s3://lake/store", r"exports\a.parquet", true),
        ];
        for (store, path, is_accepted) in cases {
            let result = PathAuthorizer::new(store).unwrap().check_text(&grant, path);
            assert_eq!(result.is_ok(), is_accepted, "{path} in {store}");
        }
    }
}
