//! Copies and damages the files of a cache or of a directory store.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::{Rng, RngExt};

#[derive(Clone, Copy, Debug)]
pub enum Corruption {
    BitFlip,
    BitFlipPerKib,
    Truncation,
}

pub fn corrupt_file(path: &Path, corruption: Corruption, rng: &mut impl Rng) -> Result<()> {
    let mut bytes = fs::read(path)?;
    let size_bytes = bytes.len().max(1);
    let mut flip_bits = |block_size_bytes| {
        for block in bytes.chunks_mut(block_size_bytes) {
            block[rng.random_range(0..block.len())] ^= 1 << rng.random_range(0..8);
        }
    };
    match corruption {
        Corruption::BitFlip => flip_bits(size_bytes),
        Corruption::BitFlipPerKib => flip_bits(1024),
        Corruption::Truncation => bytes.truncate(rng.random_range(0..size_bytes)),
    }
    Ok(fs::write(path, bytes)?)
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

/// Gives `target` the files of `source`. An equal file stays, because a new write token would make its
/// table read-only.
pub fn restore_directory(source: &Path, target: &Path) -> Result<()> {
    for path in list_files(target) {
        if fs::read(source.join(path.strip_prefix(target)?)).ok() != Some(fs::read(&path)?) {
            fs::remove_file(path)?;
        }
    }
    copy_files(source, target, |copy| !copy.exists())
}

/// Skips a file that another process deletes meanwhile.
pub fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    copy_files(source, target, |_| true)
}

fn copy_files(source: &Path, target: &Path, is_needed: fn(&Path) -> bool) -> Result<()> {
    fs::create_dir_all(target)?;
    for path in list_files(source) {
        let copy = target.join(path.strip_prefix(source)?);
        if !is_needed(&copy) {
            continue;
        }
        fs::create_dir_all(copy.parent().context("a file has a parent directory")?)?;
        match fs::copy(&path, copy) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            result => drop(result?),
        }
    }
    Ok(())
}
