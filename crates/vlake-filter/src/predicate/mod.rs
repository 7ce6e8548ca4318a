//! A filter that is bound to attributes.
//!
//! It has no negation: binding moves `NOT` into the tests, none of which but `IsNull` matches a null.
//! A row therefore matches exactly when SQL's three-valued logic makes the filter true.

mod exclusion;
mod mask;
mod range_set;
mod text;
mod unicode;

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::attribute::find_rounded_range;
use crate::{
    AttributeBatch, AttributeId, AttributeType, Column, ID_ATTRIBUTE, NANOS_PER_DAY, Value,
    encode_float,
};
pub use exclusion::{ExcludedIds, ExcludedRows, Exclusions};
pub use mask::RowMask;
pub use range_set::RangeSet;
pub use text::TextPattern;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Predicate {
    /// True without operands.
    And(Vec<Predicate>),
    /// False without operands.
    Or(Vec<Predicate>),
    Condition {
        attribute_id: AttributeId,
        test: Test,
    },
    Comparison(Comparison),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Test {
    IsNull,
    IsNotNull,
    Numbers(RangeSet<i128>),
    /// Strings are ordered by their UTF-8 bytes.
    Strings(RangeSet<Box<str>>),
    /// The list has the element.
    Contains(Box<str>),
    /// The list is not null, and does not have the element.
    Lacks(Box<str>),
    /// The number of a list's elements, or of a string's characters.
    Length(RangeSet<i128>),
    /// The string is not null, and whether it matches `pattern` equals `expected`.
    Text {
        pattern: TextPattern,
        expected: bool,
    },
}

impl Test {
    /// The number of starts and ends of its ranges.
    pub fn count_boundaries(&self) -> usize {
        match self {
            Self::Numbers(set) => set.get_boundaries().len(),
            Self::Strings(set) => set.get_boundaries().len(),
            _ => 0,
        }
    }

    pub fn matches(&self, value: Value<'_>) -> bool {
        match (self, value) {
            (_, Value::Null) => *self == Self::IsNull,
            (Self::IsNotNull, _) => true,
            (Self::Numbers(set), Value::Number(number)) => set.contains(&number),
            (Self::Strings(set), Value::String(string)) => set.contains(string),
            (Self::Contains(element), Value::List(list)) => list.contains(element),
            (Self::Lacks(element), Value::List(list)) => !list.contains(element),
            (Self::Length(set), Value::List(list)) => {
                set.contains(&(list.iterate_elements().count() as i128))
            }
            (Self::Length(set), Value::String(text)) => {
                set.contains(&(text.chars().count() as i128))
            }
            (Self::Text { pattern, expected }, Value::String(text)) => {
                pattern.matches(text) == *expected
            }
            _ => false,
        }
    }
}

/// Compares two attributes of a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    pub(crate) operands: [(AttributeId, AttributeType); 2],
    pub(crate) orderings: Orderings,
}

impl Comparison {
    fn matches<'a>(&self, get_value: impl Fn(AttributeId) -> Value<'a>) -> bool {
        let has_float = self.operands.iter().any(|(_, value_type)| value_type.is_float());
        let values = self.operands.map(|(id, value_type)| match (get_value(id), value_type) {
            (Value::Number(integer), AttributeType::Integer) if has_float => {
                Value::Number(encode_float(integer as f64))
            }
            (Value::Number(day), AttributeType::Date) => {
                Value::Number(day.saturating_mul(NANOS_PER_DAY))
            }
            (value, _) => value,
        });
        !values.contains(&Value::Null) && self.orderings.accepts(values[0].cmp(&values[1]))
    }
}

/// A comparison operator, as whether it accepts a left operand that is less, equal or greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Orderings(pub [bool; 3]);

impl Orderings {
    pub fn accepts(self, ordering: Ordering) -> bool {
        self.0[(ordering as i8 + 1) as usize]
    }
}

impl Predicate {
    pub fn create_constant(value: bool) -> Self {
        if value { Self::And(Vec::new()) } else { Self::Or(Vec::new()) }
    }

    /// Matches the rows whose value is among `values` if `expected`, and otherwise all other rows. Unlike in SQL, a
    /// null is a value. The `values` are distinct, and ascend. With `is_float32`, a number stands for all that
    /// [round](crate::round_to_float32) to it.
    pub fn compare_with_values(
        attribute_id: AttributeId,
        is_float32: bool,
        values: &[Value<'_>],
        expected: bool,
    ) -> Self {
        let (mut numbers, mut strings) = (Vec::new(), Vec::new());
        for value in values {
            match *value {
                Value::Number(number) if is_float32 => {
                    numbers.extend(Some(find_rounded_range(number)).filter(|it| !it.is_empty()))
                }
                Value::Number(number) => numbers.push(number..number.saturating_add(1)),
                Value::String(text) => strings.push(text.into()..format!("{text}\0").into()),
                Value::Null | Value::List(_) => {}
            }
        }
        let mut tests = Vec::new();
        if !numbers.is_empty() {
            let minimum = (!expected).then_some(i128::MIN);
            tests
                .push(Test::Numbers(RangeSet::from_ascending_ranges(minimum, numbers.into_iter())));
        } else if !strings.is_empty() {
            let minimum = (!expected).then(Box::default);
            tests
                .push(Test::Strings(RangeSet::from_ascending_ranges(minimum, strings.into_iter())));
        } else if !expected {
            tests.push(Test::IsNotNull);
        }
        if attribute_id != ID_ATTRIBUTE && values.contains(&Value::Null) == expected {
            tests.push(Test::IsNull);
        }
        let conditions = tests.into_iter().map(|test| Self::Condition { attribute_id, test });
        Self::combine(false, conditions.collect())
    }

    /// The conjunction or disjunction of `operands`, with one condition for the ranges of each attribute.
    pub fn combine(is_conjunction: bool, operands: Vec<Self>) -> Self {
        let (mut numbers, mut strings) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut pending, mut combined) = (operands, Vec::new());
        while let Some(operand) = pending.pop() {
            match operand {
                Self::And(operands) if is_conjunction => pending.extend(operands),
                Self::Or(operands) if !is_conjunction => pending.extend(operands),
                Self::And(ref operands) | Self::Or(ref operands) if operands.is_empty() => {
                    return operand;
                }
                Self::Condition { attribute_id, test: Test::Numbers(set) } => {
                    numbers.entry(attribute_id).or_default().push(set);
                }
                Self::Condition { attribute_id, test: Test::Strings(set) } => {
                    strings.entry(attribute_id).or_default().push(set);
                }
                _ => combined.push(operand),
            }
        }
        fn combine_sets<T: Ord>(is_conjunction: bool, sets: Vec<RangeSet<T>>) -> RangeSet<T> {
            let min_count = if is_conjunction { sets.len() } else { 1 };
            RangeSet::combine(sets, min_count)
        }
        let tests = (numbers.into_iter())
            .map(|(id, sets)| (id, Test::Numbers(combine_sets(is_conjunction, sets))))
            .chain(
                (strings.into_iter())
                    .map(|(id, sets)| (id, Test::Strings(combine_sets(is_conjunction, sets)))),
            );
        combined.extend(tests.map(|(attribute_id, test)| Self::Condition { attribute_id, test }));
        // Ranges are the cheapest tests, so they come first.
        combined.reverse();
        match combined.len() {
            1 => combined.remove(0),
            _ if is_conjunction => Self::And(combined),
            _ => Self::Or(combined),
        }
    }

    /// Ascending and distinct.
    pub fn list_attribute_ids(&self) -> Vec<AttributeId> {
        let mut ids = match self {
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().flat_map(Self::list_attribute_ids).collect()
            }
            Self::Condition { attribute_id, .. } => vec![*attribute_id],
            Self::Comparison(comparison) => comparison.operands.map(|(id, _)| id).into(),
        };
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Whether it tests the length of an attribute for which `is_selected` holds.
    pub fn tests_length(&self, is_selected: &impl Fn(AttributeId) -> bool) -> bool {
        match self {
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().any(|it| it.tests_length(is_selected))
            }
            Self::Condition { attribute_id, test: Test::Length(_) } => is_selected(*attribute_id),
            Self::Condition { .. } | Self::Comparison(_) => false,
        }
    }

    /// The total length of its strings. A literal that is compared with several attributes is in each condition.
    pub fn measure_string_bytes(&self) -> usize {
        match self {
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().map(Self::measure_string_bytes).sum()
            }
            Self::Condition { test: Test::Strings(set), .. } => (set.iterate_ranges())
                .map(|(start, end)| start.len() + end.map_or(0, |end| end.len()))
                .sum(),
            Self::Condition { test: Test::Contains(text) | Test::Lacks(text), .. } => text.len(),
            Self::Condition { test: Test::Text { pattern, .. }, .. } => pattern.get_size_bytes(),
            Self::Condition { .. } | Self::Comparison(_) => 0,
        }
    }

    /// The matching rows. A column has `row_count` rows, and a missing one is null.
    pub fn evaluate<'a>(
        &self,
        row_count: usize,
        get_column: &impl Fn(AttributeId) -> Option<&'a Column>,
    ) -> RowMask {
        match self {
            Self::And(operands) => {
                let mut mask = RowMask::new(row_count, true);
                for operand in operands {
                    mask.intersect(&operand.evaluate(row_count, get_column));
                    if mask.is_empty() {
                        break;
                    }
                }
                mask
            }
            Self::Or(operands) => {
                let mut mask = RowMask::new(row_count, false);
                operands.iter().for_each(|it| mask.unite(&it.evaluate(row_count, get_column)));
                mask
            }
            Self::Condition { attribute_id, test } => match get_column(*attribute_id) {
                Some(column) => column.select_rows(test),
                None => RowMask::new(row_count, *test == Test::IsNull),
            },
            Self::Comparison(comparison) => RowMask::from_fn(row_count, |row| {
                comparison.matches(|id| get_column(id).map_or(Value::Null, |it| it.get_value(row)))
            }),
        }
    }

    pub fn evaluate_batch(&self, batch: &AttributeBatch) -> RowMask {
        self.evaluate(batch.get_row_count(), &|id| batch.get_column(id))
    }

    pub fn matches_row<'a>(&self, get_value: &impl Fn(AttributeId) -> Value<'a>) -> bool {
        match self {
            Self::And(operands) => operands.iter().all(|operand| operand.matches_row(get_value)),
            Self::Or(operands) => operands.iter().any(|operand| operand.matches_row(get_value)),
            Self::Condition { attribute_id, test } => test.matches(get_value(*attribute_id)),
            Self::Comparison(comparison) => comparison.matches(get_value),
        }
    }
}
