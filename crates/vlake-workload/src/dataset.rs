//! The rows and queries of a benchmark: generated on demand, or read from `.npy` files.

use std::ops::Range;
use std::path::Path;

use anyhow::{Result, ensure};
use ndarray::{Array1, Axis, s};

use crate::{Generator, Stream, Vectors, npy};

/// Rows that can be read in any order, from any thread.
pub trait RowSource: Sync {
    fn get_row_count(&self) -> usize;

    fn read_rows(&self, rows: Range<usize>) -> Vectors;
}

impl RowSource for Vectors {
    fn get_row_count(&self) -> usize {
        self.nrows()
    }

    fn read_rows(&self, rows: Range<usize>) -> Vectors {
        self.slice(s![rows, ..]).to_owned()
    }
}

/// Recall is promised for each class by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueryClass {
    /// Distributed like the stored rows.
    InDistribution,
    CrossModal,
}

pub enum Dataset {
    /// Unbounded, and never stored.
    Generated(Box<Generator>),
    Loaded {
        base: Vectors,
        queries: Vectors,
        /// Has no rows if the data set has no such queries.
        cross_modal_queries: Vectors,
    },
}

impl Dataset {
    pub fn generate(seed: u64, dimension: usize) -> Self {
        Self::Generated(Box::new(Generator::new(seed, dimension)))
    }

    /// Reads `base.npy`, `queries.npy` and, if it exists, `queries_cross_modal.npy`.
    pub fn load(directory: &Path) -> Result<Self> {
        let base: Vectors = npy::read_array(&directory.join("base.npy"))?;
        let read_queries = |name: &str| {
            let queries: Vectors = npy::read_array(&directory.join(name))?;
            let (actual, expected) = (queries.ncols(), base.ncols());
            ensure!(actual == expected, "{name} has dimension {actual}, base.npy has {expected}");
            Ok(queries)
        };
        let queries = read_queries("queries.npy")?;
        let cross_modal_queries = match directory.join("queries_cross_modal.npy").exists() {
            true => read_queries("queries_cross_modal.npy")?,
            false => Vectors::zeros((0, base.ncols())),
        };
        Ok(Self::Loaded { base, queries, cross_modal_queries })
    }

    /// Reads the rows that `is_image.npy` marks, so that the text queries are cross-modal. The last
    /// twentieth of those rows is held out as the in-distribution queries.
    pub fn load_images(directory: &Path) -> Result<Self> {
        let rows: Vectors = npy::read_array(&directory.join("base.npy"))?;
        let is_image: Array1<bool> = npy::read_array(&directory.join("is_image.npy"))?;
        let (actual, expected) = (is_image.len(), rows.nrows());
        ensure!(actual == expected, "is_image.npy has {actual} rows, base.npy has {expected}");
        let indices: Vec<usize> = (0..rows.nrows()).filter(|&index| is_image[index]).collect();
        let (base, queries) = indices.split_at(indices.len() - indices.len() / 20);
        Ok(Self::Loaded {
            base: rows.select(Axis(0), base),
            queries: rows.select(Axis(0), queries),
            cross_modal_queries: npy::read_array(&directory.join("queries.npy"))?,
        })
    }

    pub fn get_dimension(&self) -> usize {
        match self {
            Self::Generated(generator) => generator.get_dimension(),
            Self::Loaded { base, .. } => base.ncols(),
        }
    }

    /// Returns `query_count` queries, or all of them if the data set has fewer.
    pub fn read_queries(&self, class: QueryClass, query_count: usize) -> Vectors {
        let read_prefix =
            |queries: &Vectors| queries.read_rows(0..query_count.min(queries.nrows()));
        match (self, class) {
            (Self::Generated(generator), QueryClass::InDistribution) => {
                generator.generate_rows(Stream::Query, 0..query_count)
            }
            (Self::Generated(generator), QueryClass::CrossModal) => {
                generator.generate_rows(Stream::CrossModalQuery, 0..query_count)
            }
            (Self::Loaded { queries, .. }, QueryClass::InDistribution) => read_prefix(queries),
            (Self::Loaded { cross_modal_queries, .. }, QueryClass::CrossModal) => {
                read_prefix(cross_modal_queries)
            }
        }
    }

    /// The rows to load before a live run: `requested_count`, or else `default_count` if that leaves
    /// a tenth of the data set for the run's appends.
    pub fn select_initial_row_count(
        &self,
        requested_count: Option<usize>,
        default_count: usize,
    ) -> Result<usize> {
        let available_count = self.get_row_count();
        let row_count = requested_count.unwrap_or(default_count.min(available_count / 10 * 9));
        ensure!(
            row_count <= available_count,
            "--rows {row_count} exceeds the {available_count} rows of the data set"
        );
        Ok(row_count)
    }

    /// The first `row_count` rows.
    pub fn take_rows(&self, row_count: usize) -> impl RowSource {
        Prefix { dataset: self, row_count: row_count.min(self.get_row_count()) }
    }
}

impl RowSource for Dataset {
    fn get_row_count(&self) -> usize {
        match self {
            Self::Generated(_) => usize::MAX,
            Self::Loaded { base, .. } => base.nrows(),
        }
    }

    fn read_rows(&self, rows: Range<usize>) -> Vectors {
        match self {
            Self::Generated(generator) => generator.generate_rows(Stream::Base, rows),
            Self::Loaded { base, .. } => base.read_rows(rows),
        }
    }
}

struct Prefix<'a> {
    dataset: &'a Dataset,
    row_count: usize,
}

impl RowSource for Prefix<'_> {
    fn get_row_count(&self) -> usize {
        self.row_count
    }

    fn read_rows(&self, rows: Range<usize>) -> Vectors {
        self.dataset.read_rows(rows)
    }
}
