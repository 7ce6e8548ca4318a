//! The fields of a request that select among the nearest rows, or add their vectors.

use vlake_api::{MAX_K, VectorEncoding};
use vlake_core::{Error, Result};

#[derive(Default)]
pub(super) struct ResultOptions {
    pub max_distance: Option<f64>,
    pub grouping: Option<Grouping>,
    /// `None` unless the results have their vectors.
    pub vector_encoding: Option<VectorEncoding>,
}

pub(super) struct Grouping {
    pub attribute_name: String,
    /// The most rows of a group.
    pub size: usize,
}

impl ResultOptions {
    /// `k` is positive.
    pub fn new(
        k: usize,
        max_distance: Option<f64>,
        (group_by, group_size): (Option<String>, Option<usize>),
        (include_vectors, vector_encoding): (bool, Option<VectorEncoding>),
    ) -> Result<Self> {
        let (size, max_size) = (group_size.unwrap_or(1), MAX_K / k);
        if group_by.is_none() && size != 1 {
            return Err(Error::invalid_argument(format!("group_size {size} needs group_by")));
        }
        if !(1..=max_size).contains(&size) {
            return Err(Error::invalid_argument(format!(
                "group_size {size} is not between 1 and {max_size}: k {k} times group_size is at most {MAX_K}"
            )));
        }
        let encoding = vector_encoding.unwrap_or(VectorEncoding::Numbers);
        Ok(Self {
            max_distance,
            grouping: group_by.map(|attribute_name| Grouping { attribute_name, size }),
            vector_encoding: include_vectors.then_some(encoding),
        })
    }
}
