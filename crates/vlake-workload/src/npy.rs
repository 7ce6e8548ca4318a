//! NumPy's `.npy` files.

use std::fs::File;
use std::io::BufWriter;
use std::path::Path;

use anyhow::{Context, Result};
use ndarray::{Array, Dimension};
use ndarray_npy::{ReadableElement, WritableElement, WriteNpyExt};

/// Reads an array, in row-major order whatever the order of the file.
pub fn read_array<T: ReadableElement + Clone, D: Dimension>(path: &Path) -> Result<Array<T, D>> {
    let array: Array<T, D> =
        ndarray_npy::read_npy(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(if array.is_standard_layout() { array } else { array.as_standard_layout().into_owned() })
}

pub fn write_array<T: WritableElement, D: Dimension>(
    path: &Path,
    array: &Array<T, D>,
) -> Result<()> {
    let write_file = || anyhow::Ok(array.write_npy(BufWriter::new(File::create(path)?))?);
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
