//! The blocking listings of a directory store. They follow symbolic links.

use std::path::{Path, PathBuf};
use std::{fs, io};

use super::root::{STAGING_DIRECTORY, describe_object, ignore_absence};
use crate::store::format_directory;
use crate::{ObjectMetadata, validate_path};

/// Yields the objects below `prefix` whose paths are greater than `after`, in byte order.
pub fn walk_objects(root: &Path, prefix: &str, after: Option<&str>) -> ObjectWalk {
    ObjectWalk {
        root: root.to_owned(),
        after: after.unwrap_or_default().to_owned(),
        pending_paths: vec![format_directory(prefix)],
    }
}

pub struct ObjectWalk {
    root: PathBuf,
    after: String,
    /// In descending order. A directory's path ends with a slash, so it sorts as its objects do.
    pending_paths: Vec<String>,
}

impl ObjectWalk {
    /// Skips what was deleted meanwhile.
    fn find_next_object(&mut self) -> io::Result<Option<ObjectMetadata>> {
        while let Some(path) = self.pending_paths.pop() {
            if path.is_empty() || path.ends_with('/') {
                self.expand_directory(&path)?;
            } else if let Some(metadata) = ignore_absence(fs::metadata(self.root.join(&path)))?
                && metadata.is_file()
            {
                return Ok(Some(describe_object(&path, &metadata)));
            }
        }
        Ok(None)
    }

    fn expand_directory(&mut self, directory: &str) -> io::Result<()> {
        let first_index = self.pending_paths.len();
        for (name, is_directory) in read_entries(&self.root, &self.root.join(directory))? {
            let mut path = format!("{directory}{name}");
            if validate_path(&path).is_err() {
                continue;
            }
            path.extend(is_directory.then_some('/'));
            if path > self.after || (is_directory && self.after.starts_with(&path)) {
                self.pending_paths.push(path);
            }
        }
        self.pending_paths[first_index..].sort_unstable_by(|left, right| right.cmp(left));
        Ok(())
    }
}

impl Iterator for ObjectWalk {
    type Item = io::Result<ObjectMetadata>;

    fn next(&mut self) -> Option<Self::Item> {
        self.find_next_object().transpose()
    }
}

pub fn list_directories(root: &Path, directory: &Path) -> io::Result<Vec<String>> {
    let entries = read_entries(root, directory)?.into_iter();
    Ok(entries.filter_map(|(name, is_directory)| is_directory.then_some(name)).collect())
}

/// Returns each valid name in `directory`, and whether it names a directory. Skips a symbolic link
/// to an ancestor, which would make a walk endless.
fn read_entries(root: &Path, directory: &Path) -> io::Result<Vec<(String, bool)>> {
    let mut entries = Vec::new();
    for entry in ignore_absence(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry?;
        let Some(file_type) = ignore_absence(entry.file_type())? else { continue };
        let Ok(name) = entry.file_name().into_string() else { continue };
        let is_linked_directory = file_type.is_symlink() && entry.path().is_dir();
        if validate_path(&name).is_ok()
            && !(name == STAGING_DIRECTORY && directory == root)
            && !(is_linked_directory && is_link_to_ancestor(&entry.path()))
        {
            entries.push((name, file_type.is_dir() || is_linked_directory));
        }
    }
    Ok(entries)
}

fn is_link_to_ancestor(link: &Path) -> bool {
    let resolve = |path| fs::canonicalize(path).ok();
    let target = resolve(link);
    link.ancestors().skip(1).any(|ancestor| resolve(ancestor) == target)
}
