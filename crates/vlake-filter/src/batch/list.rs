//! A borrowed list of strings.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Column, append_serialized};

/// Compares by its elements.
#[derive(Clone, Copy)]
pub struct List<'a>(Source<'a>);

#[derive(Clone, Copy)]
enum Source<'a> {
    /// The column, and the start and the end of the list in its elements.
    Column(&'a Column, u32, u32),
    Encoded(&'a [u8]),
}

impl<'a> List<'a> {
    pub(super) fn from_column(column: &'a Column, elements: Range<usize>) -> Self {
        Self(Source::Column(column, elements.start as u32, elements.end as u32))
    }

    /// `bytes` is the output of any number of calls of [`Self::encode_element`].
    pub fn from_encoded(bytes: &'a [u8]) -> Self {
        Self(Source::Encoded(bytes))
    }

    pub fn encode_element(element: Option<&str>, output: &mut Vec<u8>) {
        append_serialized(&element, output);
    }

    pub fn iterate_elements(mut self) -> impl Iterator<Item = Option<&'a str>> {
        std::iter::from_fn(move || match &mut self.0 {
            Source::Column(column, start, end) => {
                let index = (*start..*end).next()?;
                *start += 1;
                Some(column.get_element(index as usize))
            }
            Source::Encoded(bytes) => {
                let element;
                (element, *bytes) = postcard::take_from_bytes(bytes).ok()?;
                Some(element)
            }
        })
    }

    pub fn contains(self, element: &str) -> bool {
        self.iterate_elements().any(|other| other == Some(element))
    }
}

impl fmt::Debug for List<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iterate_elements()).finish()
    }
}

impl Ord for List<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.iterate_elements().cmp(other.iterate_elements())
    }
}

impl PartialOrd for List<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for List<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for List<'_> {}

impl Hash for List<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.iterate_elements().for_each(|element| element.hash(state));
    }
}

impl Serialize for List<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        self.iterate_elements().for_each(|element| Self::encode_element(element, &mut bytes));
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for List<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from_encoded)
    }
}
