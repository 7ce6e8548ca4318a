//! Reads the `IN` lists that have only integers or only strings.
//!
//! Programs send thousands of ids in such a list, and `sqlparser` takes microseconds for each. See
//! journal/list-filters.md.

use std::borrow::Cow;
use std::ops::Range;

use sqlparser::tokenizer::Location;

use super::{Operand, Term};
use crate::{AttributeType, RangeSet, Test};

/// The elements of one list.
#[derive(Debug)]
pub(super) struct LiteralList {
    /// From after the opening parenthesis to the closing one, inclusive.
    text: Box<str>,
    pub location: Location,
    pub element_count: usize,
    values: Values,
}

/// Ascending and distinct.
#[derive(Debug)]
enum Values {
    Integers(Vec<i128>),
    /// The ranges of `LiteralList::text` between the quotes. Doubling each quote preserves the order.
    Strings(Vec<Range<usize>>),
}

enum Literal {
    Integer(i128),
    String,
}

impl LiteralList {
    /// Finds the first list of `text`, which starts at `origin`, and returns it with the range between its
    /// parentheses. The caller must check that it is not within a string or a comment.
    pub fn find_first(text: &str, origin: Location) -> Option<(Range<usize>, Self)> {
        let mut position = 0;
        loop {
            let start = position + text[position..].find('(')? + 1;
            position = start;
            let keyword = text.as_bytes()[..start - 1].trim_ascii_end().last_chunk::<2>();
            if !keyword.is_some_and(|keyword| keyword.eq_ignore_ascii_case(b"in")) {
                continue;
            }
            let (mut integers, mut strings) = (Vec::new(), Vec::new());
            let result = visit_literals(&text[start..], |literal, range| match literal {
                Literal::Integer(integer) => integers.push(integer),
                Literal::String => strings.push(range.start + 1..range.end - 1),
            });
            position += result.unwrap_or_else(|offset| offset);
            if result.is_err() || !(integers.is_empty() || strings.is_empty()) {
                continue;
            }
            let (list_text, element_count) =
                (&text[start..=position], integers.len() + strings.len());
            let values = match strings.is_empty() {
                true => Values::Integers(sort_integers(integers)),
                false => Values::Strings(sort_strings(list_text, strings)),
            };
            let location = advance_location(origin, &text[..start]);
            let list = Self { text: list_text.into(), location, element_count, values };
            return Some((start..position, list));
        }
    }

    /// The test for the listed values, or with `is_complement` for all others. Returns `None` unless the
    /// literals have the type `value_type`.
    pub fn create_test(&self, value_type: AttributeType, is_complement: bool) -> Option<Test> {
        match (&self.values, value_type) {
            (Values::Integers(integers), AttributeType::Integer) => {
                let ranges = integers.iter().map(|&integer| integer..integer + 1);
                let minimum = is_complement.then_some(i128::MIN);
                Some(Test::Numbers(RangeSet::from_ascending_ranges(minimum, ranges)))
            }
            (Values::Strings(strings), AttributeType::String) => {
                let ranges = strings.iter().map(|range| {
                    let string = unescape_quotes(&self.text[range.clone()]);
                    Box::from(&*string)..[&string, "\0"].concat().into()
                });
                let minimum = is_complement.then(Box::default);
                Some(Test::Strings(RangeSet::from_ascending_ranges(minimum, ranges)))
            }
            _ => None,
        }
    }

    /// The elements in their written order.
    pub fn list_operands(&self) -> Vec<Operand> {
        let (mut operands, mut location, mut position) = (Vec::new(), self.location, 0);
        let result = visit_literals(&self.text, |literal, range| {
            let text = &self.text[range.clone()];
            // The location of a number is that of its digits.
            let start = range.start + usize::from(text.starts_with('-'));
            location = advance_location(location, &self.text[position..start]);
            position = start;
            let term = match literal {
                Literal::Integer(_) => Term::Number(text.into()),
                Literal::String => Term::String(unescape_quotes(&text[1..text.len() - 1]).into()),
            };
            operands.push(Operand { term, location });
        });
        result.expect("the text of a list has been read before");
        operands
    }
}

/// Visits each literal with its range, and returns the offset of the closing parenthesis. The error is
/// the offset of anything else.
fn visit_literals(
    text: &str,
    mut visit_literal: impl FnMut(Literal, Range<usize>),
) -> Result<usize, usize> {
    let bytes = text.as_bytes();
    let skip_whitespace = |position: usize| {
        let is_whitespace = |byte: &&u8| matches!(byte, b' ' | b'\t' | b'\n' | b'\r');
        position + bytes[position..].iter().take_while(is_whitespace).count()
    };
    let mut position = 0;
    loop {
        let start = skip_whitespace(position);
        let (literal, length) = read_literal(&text[start..]).ok_or(start)?;
        visit_literal(literal, start..start + length);
        position = skip_whitespace(start + length);
        match bytes.get(position) {
            Some(b',') => position += 1,
            Some(b')') => return Ok(position),
            _ => return Err(position),
        }
    }
}

/// Returns the literal at the start of `text`, and its length. An integer has a magnitude of 64 bits.
#[inline]
fn read_literal(text: &str) -> Option<(Literal, usize)> {
    if text.starts_with('\'') {
        let mut length = 0;
        // A doubled quote ends one quoted part and starts the next.
        while text[length..].starts_with('\'') {
            length += text[length + 1..].find('\'')? + 2;
        }
        return Some((Literal::String, length));
    }
    let sign_length = usize::from(text.starts_with('-'));
    let (mut magnitude, mut length) = (0u64, sign_length);
    for digit in text.bytes().skip(sign_length).take_while(u8::is_ascii_digit) {
        magnitude = magnitude.checked_mul(10)?.checked_add((digit - b'0').into())?;
        length += 1;
    }
    let integer = if sign_length == 0 { i128::from(magnitude) } else { -i128::from(magnitude) };
    (length > sign_length).then_some((Literal::Integer(integer), length))
}

fn sort_integers(mut integers: Vec<i128>) -> Vec<i128> {
    integers.sort_unstable();
    integers.dedup();
    integers
}

/// Most comparisons need only a key: the first bytes after the prefix that all strings share.
fn sort_strings(text: &str, strings: Vec<Range<usize>>) -> Vec<Range<usize>> {
    let get_bytes = |range: &Range<usize>| &text.as_bytes()[range.clone()];
    let first = get_bytes(&strings[0]);
    let prefix_length = strings.iter().map(get_bytes).fold(first.len(), |length, bytes| {
        first[..length].iter().zip(bytes).take_while(|(left, right)| left == right).count()
    });
    let add_key = |range| {
        let mut key = [0; size_of::<u64>()];
        key.iter_mut().zip(&get_bytes(&range)[prefix_length..]).for_each(|(to, from)| *to = *from);
        (u64::from_be_bytes(key), range)
    };
    let mut keyed = Vec::from_iter(strings.into_iter().map(add_key));
    keyed.sort_unstable_by_key(|(key, _)| *key);
    for ties in keyed.chunk_by_mut(|left, right| left.0 == right.0) {
        ties.sort_unstable_by_key(|(_, range)| get_bytes(range));
    }
    keyed.dedup_by(|left, right| left.0 == right.0 && get_bytes(&left.1) == get_bytes(&right.1));
    keyed.into_iter().map(|(_, range)| range).collect()
}

fn unescape_quotes(text: &str) -> Cow<'_, str> {
    if text.contains('\'') { text.replace("''", "'").into() } else { text.into() }
}

/// The location after `text`, which starts at `origin`.
pub(super) fn advance_location(origin: Location, text: &str) -> Location {
    let (lines, last_line) = text.split_at(text.rfind('\n').map_or(0, |index| index + 1));
    let line_count = lines.bytes().filter(|&byte| byte == b'\n').count();
    shift_location(
        Location::new(line_count as u64 + 1, last_line.chars().count() as u64 + 1),
        origin,
    )
}

/// Converts a `location` in a text that starts at `origin`.
pub(super) fn shift_location(location: Location, origin: Location) -> Location {
    match location {
        Location { line: 0, .. } => location,
        Location { line: 1, column } => Location::new(origin.line, origin.column + column - 1),
        Location { line, column } => Location::new(origin.line + line - 1, column),
    }
}
