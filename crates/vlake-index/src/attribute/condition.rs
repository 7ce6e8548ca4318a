//! A predicate, translated to the codes of one group.

use std::ops::Range;
use std::sync::Arc;

use vlake_filter::{Predicate, RangeSet, Test, Value};

use super::code_set::CodeSet;
use super::column::Codes;
use super::list::ValueList;
use super::{AttributeGroup, IndexedColumn};

/// A bitmap has one word for this many rows.
pub(crate) const WORD_ROW_COUNT: usize = u64::BITS as usize;

/// Ascending, disjoint ranges of the words of a group's bitmap.
pub(crate) type Spans = [Range<usize>];

pub(crate) struct Condition<'a> {
    node: Node<'a>,
    /// At least the number of matching rows.
    pub max_match_count: usize,
}

enum Node<'a> {
    Constant(bool),
    Codes(CodeSet<'a>),
    Not(Box<Condition<'a>>),
    /// The most selective operand comes first.
    And(Vec<Condition<'a>>),
    Or(Vec<Condition<'a>>),
    /// A predicate without postings, which is evaluated for each row.
    Rows(&'a Predicate, &'a AttributeGroup),
}

impl<'a> Condition<'a> {
    pub fn new(predicate: &'a Predicate, group: &'a AttributeGroup, lists: &[ValueList]) -> Self {
        let row_count = group.row_count;
        let translate = |operand| Self::new(operand, group, lists);
        match predicate {
            Predicate::And(operands) => {
                Self::combine(true, operands.iter().map(translate), row_count)
            }
            Predicate::Or(operands) => {
                Self::combine(false, operands.iter().map(translate), row_count)
            }
            Predicate::Condition { attribute_id, test } => match group.find_column(*attribute_id) {
                Some(column)
                    if matches!(test, Test::Text { .. } | Test::Length(_))
                        && !matches!(column.codes, Codes::None) =>
                {
                    Self { node: Node::Rows(predicate, group), max_match_count: row_count }
                }
                Some(column) => Self::translate_test(test, column, row_count, lists),
                None => Self::create_constant(test.matches(Value::Null), row_count),
            },
            Predicate::Comparison(_) => {
                Self { node: Node::Rows(predicate, group), max_match_count: row_count }
            }
        }
    }

    fn create_constant(value: bool, row_count: usize) -> Self {
        Self { node: Node::Constant(value), max_match_count: usize::from(value) * row_count }
    }

    fn combine(
        is_conjunction: bool,
        operands: impl Iterator<Item = Self>,
        row_count: usize,
    ) -> Self {
        let mut kept = Vec::new();
        for operand in operands {
            match operand.node {
                Node::Constant(value) if value == is_conjunction => {}
                Node::Constant(_) => return operand,
                _ => kept.push(operand),
            }
        }
        if kept.len() <= 1 {
            return kept.pop().unwrap_or(Self::create_constant(is_conjunction, row_count));
        }
        kept.sort_by_key(|operand| operand.max_match_count);
        match is_conjunction {
            true => Self { max_match_count: kept[0].max_match_count, node: Node::And(kept) },
            false => Self {
                max_match_count: kept.iter().map(|it| it.max_match_count).sum(),
                node: Node::Or(kept),
            },
        }
    }

    fn translate_test(
        test: &Test,
        column: &'a Arc<IndexedColumn>,
        row_count: usize,
        lists: &[ValueList],
    ) -> Self {
        let dictionary = &column.dictionary;
        let select_codes = |ranges: Vec<Range<usize>>| match CodeSet::new(column, ranges) {
            CodeSet { posting_count: 0, .. } => Self::create_constant(false, row_count),
            codes if codes.is_complete(row_count) => Self::create_constant(true, row_count),
            codes => Self { max_match_count: codes.posting_count, node: Node::Codes(codes) },
        };
        let select_nulls = || select_codes(vec![dictionary.get_null_codes()]);
        let select_element = |element: &str| {
            let successor = format!("{element}\0");
            select_codes(dictionary.find_strings([(element, Some(&*successor))].into_iter()))
        };
        let search_dictionary = |indexes: Option<&[u32]>| match test {
            Test::Numbers(set) => dictionary.find_numbers(select_ranges(set, indexes)),
            Test::Strings(set) => {
                let ranges = select_ranges(set, indexes);
                dictionary
                    .find_strings(ranges.map(|(start, end)| (&**start, end.map(|end| &**end))))
            }
            _ => unreachable!("only numbers and strings have ranges"),
        };
        match test {
            Test::IsNull => select_nulls(),
            Test::IsNotNull => select_nulls().negate(row_count),
            Test::Numbers(_) | Test::Strings(_) => {
                select_codes(match lists.iter().find(|list| list.is_for_test(test)) {
                    Some(list) => list.find_codes(test, column, |it| search_dictionary(Some(it))),
                    None => search_dictionary(None),
                })
            }
            // The column has lists.
            Test::Length(set) => select_codes(dictionary.find_numbers(select_ranges(set, None))),
            Test::Text { .. } => Self::create_constant(false, row_count),
            Test::Contains(element) => select_element(element),
            Test::Lacks(element) => {
                let operands = [select_nulls(), select_element(element)].into_iter();
                Self::combine(false, operands, row_count).negate(row_count)
            }
        }
    }

    fn negate(self, row_count: usize) -> Self {
        match self.node {
            Node::Constant(value) => Self::create_constant(!value, row_count),
            _ => Self { node: Node::Not(Box::new(self)), max_match_count: row_count },
        }
    }

    /// Makes the bits of `words` within `spans` tell whether their rows match. The other bits, and those
    /// beyond the group's last row, get arbitrary values.
    pub fn mark_rows(&self, spans: &Spans, words: &mut [u64]) {
        let iterate_words = || spans.iter().cloned().flatten();
        match &self.node {
            Node::Constant(value) => {
                spans
                    .iter()
                    .for_each(|span| words[span.clone()].fill(u64::from(*value).wrapping_neg()));
            }
            Node::Codes(codes) => codes.mark_rows(spans, words),
            Node::Not(operand) => {
                operand.mark_rows(spans, words);
                iterate_words().for_each(|index| words[index] = !words[index]);
            }
            Node::And(operands) => {
                mark_combination(operands, spans, words, 0, |left, right| left & right)
            }
            Node::Or(operands) => {
                mark_combination(operands, spans, words, u64::MAX, |left, right| left | right)
            }
            Node::Rows(predicate, group) => {
                for index in iterate_words() {
                    words[index] = evaluate_rows(predicate, group, index, u64::MAX);
                }
            }
        }
    }
}

/// The ranges that the boundaries of `set` at `indexes` form, or all ranges.
fn select_ranges<'a, T>(
    set: &'a RangeSet<T>,
    indexes: Option<&'a [u32]>,
) -> impl ExactSizeIterator<Item = (&'a T, Option<&'a T>)> {
    let boundaries = set.get_boundaries();
    let count = indexes.map_or(boundaries.len(), <[u32]>::len);
    let get_boundary =
        move |index: usize| &boundaries[indexes.map_or(index, |it| it[index] as usize)];
    (0..count).step_by(2).map(move |index| {
        (get_boundary(index), (index + 1 < count).then(|| get_boundary(index + 1)))
    })
}

/// Returns the bits of `row_mask` whose rows, in the word `word_index` of `group`, match `predicate`.
fn evaluate_rows(
    predicate: &Predicate,
    group: &AttributeGroup,
    word_index: usize,
    mut row_mask: u64,
) -> u64 {
    let mut matches = 0;
    while row_mask != 0 {
        let bit = row_mask.trailing_zeros();
        let row = word_index * WORD_ROW_COUNT + bit as usize;
        let get_value = |id| group.find_column(id).map_or(Value::Null, |it| it.get_value(row));
        matches |= u64::from(row < group.row_count && predicate.matches_row(&get_value)) << bit;
        row_mask &= row_mask - 1;
    }
    matches
}

/// Each operand is evaluated only for the words that are not `final_word`, which no operand can change.
fn mark_combination(
    operands: &[Condition<'_>],
    spans: &Spans,
    words: &mut [u64],
    final_word: u64,
    combine: impl Fn(u64, u64) -> u64,
) {
    operands[0].mark_rows(spans, words);
    let (mut operand_words, mut open_spans) = (vec![0; words.len()], Vec::new());
    for operand in &operands[1..] {
        open_spans.clear();
        for span in spans {
            let open_words = span.clone().filter(|&index| words[index] != final_word);
            open_words.for_each(|index| add_span(&mut open_spans, index..index + 1));
        }
        if let Node::Rows(predicate, group) = operand.node {
            for index in open_spans.iter().cloned().flatten() {
                let open_rows = words[index] ^ final_word;
                operand_words[index] = evaluate_rows(predicate, group, index, open_rows);
            }
        } else {
            operand.mark_rows(&open_spans, &mut operand_words);
        }
        for index in open_spans.iter().cloned().flatten() {
            words[index] = combine(words[index], operand_words[index]);
        }
    }
}

/// Appends `span`, which starts and ends no earlier than the last of `spans`.
#[inline]
pub(crate) fn add_span(spans: &mut Vec<Range<usize>>, span: Range<usize>) {
    match spans.last_mut().filter(|last| last.end >= span.start) {
        Some(last) => last.end = span.end,
        None => spans.push(span),
    }
}
