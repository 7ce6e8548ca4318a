//! The blocking listings of a directory store. They follow symbolic links.

use std::ffi::OsString;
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
    /// Skips what was deleted meanwhile. Fails at a data file that cannot be listed, because a caller
    /// would take the other files for the whole dataset.
    fn find_next_object(&mut self) -> io::Result<Option<ObjectMetadata>> {
        while let Some(path) = self.pending_paths.pop() {
            if path.is_empty() || path.ends_with('/') {
                self.expand_directory(&path)?;
                continue;
            }
            let location = self.root.join(&path);
            match ignore_absence(fs::metadata(&location))? {
                Some(metadata) if metadata.is_file() => {
                    return Ok(Some(describe_object(&path, &metadata)));
                }
                // The target may be a data file or a partition on a volume that is not mounted.
                None if location.is_symlink()
                    && (is_data_file(&location) || is_partition(&location)) =>
                {
                    let message =
                        format!("the target of the symbolic link {path:?} does not exist");
                    return Err(io::Error::new(io::ErrorKind::InvalidFilename, message));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    fn expand_directory(&mut self, directory: &str) -> io::Result<()> {
        let first_index = self.pending_paths.len();
        let location = self.root.join(directory);
        for (name, is_directory) in read_entries(&self.root, &location)? {
            let mut path = format!("{directory}{}", name.to_string_lossy());
            if name.to_str().is_none() || validate_path(&path).is_err() {
                reject_data_files(&location.join(name), is_directory)?;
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
    let names =
        entries.filter_map(|(name, is_directory)| name.into_string().ok().filter(|_| is_directory));
    Ok(names.filter(|name| validate_path(name).is_ok()).collect())
}

/// Fails if `location`, whose path no object can have, is or holds a data file.
fn reject_data_files(location: &Path, is_directory: bool) -> io::Result<()> {
    if is_directory && !is_hidden(location) {
        for (name, is_directory) in read_entries(Path::new(""), location)? {
            reject_data_files(&location.join(name), is_directory)?;
        }
    } else if is_data_file(location) {
        let message = format!(
            "rename {location:?}: the path of a file must be UTF-8 of at most 1024 bytes, without \
             control characters"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidFilename, message));
    }
    Ok(())
}

fn is_data_file(location: &Path) -> bool {
    !is_hidden(location)
        && location.extension().is_some_and(|it| it.eq_ignore_ascii_case("parquet"))
}

fn is_partition(location: &Path) -> bool {
    location.file_name().is_some_and(|name| name.as_encoded_bytes().contains(&b'='))
}

fn is_hidden(location: &Path) -> bool {
    match location.file_name().unwrap_or_default().as_encoded_bytes() {
        [b'.', ..] => true,
        [b'_', ..] => !is_partition(location),
        _ => false,
    }
}

/// Returns each name in `directory`, and whether it names a directory. Skips a symbolic link
/// to an ancestor, which would make a walk endless.
fn read_entries(root: &Path, directory: &Path) -> io::Result<Vec<(OsString, bool)>> {
    let mut entries = Vec::new();
    for entry in ignore_absence(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry?;
        let Some(file_type) = ignore_absence(entry.file_type())? else { continue };
        let name = entry.file_name();
        let is_linked_directory = file_type.is_symlink() && entry.path().is_dir();
        let is_staging = name == STAGING_DIRECTORY && directory == root;
        let is_cycle = is_linked_directory && is_link_to_ancestor(&entry.path());
        if !is_staging && !is_cycle {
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
