//! Resolves the names of an [`Expression`], checks its types, and turns its literals into ranges.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Range;

use vlake_core::{Error, Result};

use super::functions::{bind_contains, bind_pattern, compare_length};
use super::parse::{parse_date, parse_instant};
use super::{Expression, Operand, Term, create_error, format_excerpt};
use crate::predicate::Orderings;
use crate::{
    Attribute, AttributeType, Comparison, NANOS_PER_DAY, Predicate, RangeSet, Test, Value,
    encode_float,
};

/// The functions of SQL that have no parentheses. A filter must select the same rows whenever it reads one snapshot.
const CLOCK_NAMES: [&str; 5] =
    ["current_date", "current_time", "current_timestamp", "localtime", "localtimestamp"];

/// Returns the predicate of the rows in which `expression` is not null and equals `expected`.
///
/// With `has_timestamp`, the expression is part of a group that has a timestamp among its operands.
/// A string is then a timestamp too, even where it is compared with a date.
pub(super) fn bind_expression(
    expression: &Expression,
    expected: bool,
    attributes: &[Attribute],
    has_timestamp: bool,
) -> Result<Predicate> {
    let resolve = |operand| resolve_name(operand, attributes);
    match expression {
        Expression::Not(inner) => bind_expression(inner, !expected, attributes, has_timestamp),
        Expression::And(operands) | Expression::Or(operands) => {
            let bind = |operand| bind_expression(operand, expected, attributes, has_timestamp);
            let is_conjunction = matches!(expression, Expression::And(_)) == expected;
            Ok(Predicate::combine(
                is_conjunction,
                operands.iter().map(bind).collect::<Result<_>>()?,
            ))
        }
        Expression::Group(comparisons, operands) => {
            let is_timestamp = |operand| match resolve(operand) {
                Ok(Some(attribute)) => attribute.value_type == Some(AttributeType::Timestamp),
                _ => matches!(operand.term, Term::Timestamp(_)),
            };
            let has_timestamp = operands.iter().any(is_timestamp);
            let bind = |inner| bind_expression(inner, expected, attributes, has_timestamp);
            let Expression::Or(elements) = &**comparisons else { return bind(comparisons) };
            // Each element of `IN` that is an attribute gets a copy of the left literal, so repeats are skipped.
            let mut attribute_ids = BTreeSet::new();
            let elements = elements.iter().zip(operands).filter(|(_, element)| {
                resolve(element).ok().flatten().is_none_or(|it| attribute_ids.insert(it.id))
            });
            Ok(Predicate::combine(
                !expected,
                elements.map(|(it, _)| bind(it)).collect::<Result<_>>()?,
            ))
        }
        Expression::InList(operand, list) => {
            if let (Some(attribute), Term::Name(_)) = (resolve(operand)?, &operand.term)
                && let Some(value_type) = attribute.value_type
                && let Some(test) = list.create_test(value_type, !expected)
            {
                return Ok(create_condition(attribute, test));
            }
            let group = Expression::compare_with_elements(operand.clone(), list.list_operands());
            bind_expression(&group, expected, attributes, has_timestamp)
        }
        Expression::IsNull(operand) => Ok(match resolve(operand)? {
            Some(attribute) => {
                create_condition(attribute, if expected { Test::IsNull } else { Test::IsNotNull })
            }
            None => Predicate::create_constant(matches!(operand.term, Term::Null) == expected),
        }),
        Expression::Contains { list, elements, requires_all } => {
            bind_contains(list, resolve(list)?, elements, *requires_all, expected)
        }
        Expression::Matches(text, pattern) => bind_pattern(text, resolve(text)?, pattern, expected),
        Expression::Compare(left, orderings, right) => {
            let [less, equal, greater] = orderings.0.map(|is_accepted| is_accepted == expected);
            let orderings = Orderings([less, equal, greater]);
            let reversed = Orderings([greater, equal, less]);
            let convert = |literal: &Operand| match &literal.term {
                Term::String(text) if has_timestamp => parse_instant(text, literal.location)
                    .map(|nanos| Operand { term: Term::Timestamp(nanos), ..*literal }),
                _ => Ok(literal.clone()),
            };
            let [left_attribute, right_attribute] = [resolve(left)?, resolve(right)?];
            let (left, right) = (&convert(left)?, &convert(right)?);
            let is_length = |operand: &Operand| matches!(operand.term, Term::Length(_));
            match (left_attribute, right_attribute) {
                (Some(attribute), _) if is_length(left) => {
                    compare_length(attribute, orderings, right)
                }
                (_, Some(attribute)) if is_length(right) => {
                    compare_length(attribute, reversed, left)
                }
                (Some(first), Some(second)) => compare_attributes(first, orderings, second, left),
                (Some(attribute), None) => compare_attribute(attribute, orderings, right),
                (None, Some(attribute)) => compare_attribute(attribute, reversed, left),
                (None, None) if matches!(left.term, Term::String(_)) => {
                    compare_literals(right, reversed, left)
                }
                (None, None) => compare_literals(left, orderings, right),
            }
        }
    }
}

/// Returns `None` for a literal. As in SQL, case matters only between names that differ in nothing else.
pub(super) fn resolve_name<'a>(
    operand: &Operand,
    attributes: &'a [Attribute],
) -> Result<Option<&'a Attribute>> {
    let (Term::Name(name) | Term::Length(name)) = &operand.term else { return Ok(None) };
    let exact = attributes.iter().find(|attribute| attribute.name == *name);
    let mut similar = attributes.iter().filter(|it| it.name.eq_ignore_ascii_case(name));
    let unique = || similar.next().filter(|first| similar.all(|other| other.name == first.name));
    exact.or_else(unique).map(Some).ok_or_else(|| {
        if CLOCK_NAMES.iter().any(|it| it.eq_ignore_ascii_case(name)) {
            let message = format!(
                "{name} is not supported; write the time as a literal, such as DATE '2024-01-31'"
            );
            return create_error(operand.location, message);
        }
        let names: Vec<String> = attributes.iter().map(|it| format!("{:?}", it.name)).collect();
        let message = format!(
            "column {:?} is not an attribute of the table; filter on {}, or add the column to the \
             table's attributes; a string needs single quotes",
            format_excerpt(name),
            names.join(", ")
        );
        create_error(operand.location, message)
    })
}

pub(super) fn create_condition(attribute: &Attribute, test: Test) -> Predicate {
    Predicate::Condition { attribute_id: attribute.id, test }
}

fn compare_attributes(
    first: &Attribute,
    orderings: Orderings,
    second: &Attribute,
    operand: &Operand,
) -> Result<Predicate> {
    let (Some(left), Some(right)) = (first.value_type, second.value_type) else {
        return Ok(Predicate::create_constant(false));
    };
    let are_comparable = (left == right && !left.is_list())
        || (left.is_numeric() && right.is_numeric())
        || (left.is_temporal() && right.is_temporal());
    if !are_comparable {
        return Err(create_mismatch_error(first, left, operand));
    }
    let operands = [(first.id, left), (second.id, right)];
    Ok(Predicate::Comparison(Comparison { operands, orderings }))
}

pub(super) fn compare_attribute(
    attribute: &Attribute,
    orderings: Orderings,
    literal: &Operand,
) -> Result<Predicate> {
    let (Some(value_type), false) = (attribute.value_type, matches!(literal.term, Term::Null))
    else {
        return Ok(Predicate::create_constant(false));
    };
    let test = create_test(value_type, orderings, literal)?;
    let test = test.ok_or_else(|| create_mismatch_error(attribute, value_type, literal))?;
    Ok(create_condition(attribute, test))
}

/// Programs that assemble filters start with `1 = 1`.
fn compare_literals(left: &Operand, orderings: Orderings, right: &Operand) -> Result<Predicate> {
    let (value_type, value) = match (&left.term, &right.term) {
        (Term::Null | Term::Name(_) | Term::Length(_), _) | (_, Term::Null) => {
            return Ok(Predicate::create_constant(false));
        }
        (Term::Boolean(value), _) => (AttributeType::Boolean, Value::Number((*value).into())),
        (Term::Number(first), Term::Number(second)) => {
            let floats = (parse_float(first, left)?, parse_float(second, right)?);
            // In SQL, only an exponent makes a number a float.
            let ordering = match [first, second].iter().any(|text| text.contains(['e', 'E'])) {
                true => encode_float(floats.0).cmp(&encode_float(floats.1)),
                false => compare_decimals(first, second),
            };
            return Ok(Predicate::create_constant(orderings.0[(ordering as i8 + 1) as usize]));
        }
        (Term::Number(text), _) => {
            (AttributeType::Float64, Value::Number(encode_float(parse_float(text, left)?)))
        }
        (Term::String(text), _) => (AttributeType::String, Value::String(text)),
        (Term::Date(nanos), _) => (AttributeType::Date, Value::Number(nanos / NANOS_PER_DAY)),
        (Term::Timestamp(nanos), _) => (AttributeType::Timestamp, Value::Number(*nanos)),
    };
    let test = create_test(value_type, orderings, right)?.ok_or_else(|| {
        create_error(right.location, "type mismatch: the two literals have different types")
    })?;
    Ok(Predicate::create_constant(test.matches(value)))
}

/// Compares two valid numbers without an exponent, of any length.
fn compare_decimals(first: &str, second: &str) -> Ordering {
    let [(first_sign, first), (second_sign, second)] = [first, second].map(|text| {
        let digits = text.trim_start_matches(['+', '-', '0']);
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let magnitude = (whole.len(), whole, fraction.trim_end_matches('0'));
        let sign = if text.starts_with('-') { -1 } else { 1 };
        (if magnitude == (0, "", "") { 0 } else { sign }, magnitude)
    });
    let magnitudes = if first_sign < 0 { second.cmp(&first) } else { first.cmp(&second) };
    first_sign.cmp(&second_sign).then(magnitudes)
}

/// Returns `None` if `literal` is not comparable with `value_type`.
fn create_test(
    value_type: AttributeType,
    orderings: Orderings,
    literal: &Operand,
) -> Result<Option<Test>> {
    use AttributeType::*;
    let convert_instant = |nanos: i128| match value_type {
        Date => -(-nanos).div_euclid(NANOS_PER_DAY)..nanos.div_euclid(NANOS_PER_DAY) + 1,
        _ => nanos..nanos + 1,
    };
    // The numbers that equal the literal. None does if it lies between two of them.
    let equal_numbers = match (value_type, &literal.term) {
        (String, Term::String(text)) => {
            let equal_strings = Box::from(&**text)..format!("{text}\0").into();
            return Ok(Some(Test::Strings(create_set("".into(), equal_strings, orderings))));
        }
        (Boolean, &Term::Boolean(value)) => value.into()..i128::from(value) + 1,
        (Integer, Term::Number(text)) => convert_to_integers(text, parse_float(text, literal)?),
        (Float32 | Float64, Term::Number(text)) => {
            let value = parse_float(text, literal)?;
            let rounded = Some(f64::from(value as f32)).filter(|it| it.is_finite());
            let rounded = rounded.filter(|_| value_type == Float32).unwrap_or(value);
            let [number, rounded] = [value, rounded].map(encode_float);
            if number != rounded {
                return Ok(Some(Test::Numbers(create_rounded_set(number, rounded, orderings))));
            }
            number..number + 1
        }
        (Date | Timestamp, &(Term::Date(nanos) | Term::Timestamp(nanos))) => convert_instant(nanos),
        (Date, Term::String(text)) => convert_instant(parse_date(text, literal.location)?),
        (Timestamp, Term::String(text)) => convert_instant(parse_instant(text, literal.location)?),
        _ => return Ok(None),
    };
    Ok(Some(Test::Numbers(create_set(i128::MIN, equal_numbers, orderings))))
}

fn create_set<T: Ord + Clone>(minimum: T, equal: Range<T>, orderings: Orderings) -> RangeSet<T> {
    let ranges = [
        RangeSet::from_range(minimum, Some(equal.start.clone())),
        RangeSet::from_range(equal.start, Some(equal.end.clone())),
        RangeSet::from_range(equal.end, None),
    ];
    let accepted = ranges.into_iter().zip(orderings.0).filter(|&(_, is_accepted)| is_accepted);
    RangeSet::combine(accepted.map(|(range, _)| range).collect(), 1)
}

/// `rounded` counts as equal to `number`. The 64-bit values between the two do not.
fn create_rounded_set(number: i128, rounded: i128, orderings: Orderings) -> RangeSet<i128> {
    let is_equal_accepted = orderings.0[1];
    let exception = Orderings([!is_equal_accepted, is_equal_accepted, !is_equal_accepted]);
    let sets = vec![
        create_set(i128::MIN, number..number + 1, orderings),
        create_set(i128::MIN, rounded..rounded + 1, exception),
    ];
    RangeSet::combine(sets, if is_equal_accepted { 1 } else { 2 })
}

/// From the ceiling of the number to its floor. Only an exponent makes it approximate.
pub(super) fn convert_to_integers(text: &str, approximation: f64) -> Range<i128> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let whole = if matches!(whole, "" | "-" | "+") { "0" } else { whole };
    let (floor, ceiling) = match whole.parse::<i128>() {
        Ok(whole) if fraction.bytes().all(|digit| digit == b'0') => (whole, whole),
        Ok(whole) if fraction.bytes().all(|digit| digit.is_ascii_digit()) => {
            let floor = whole.saturating_sub(text.starts_with('-').into());
            (floor, floor.saturating_add(1))
        }
        _ => (approximation.floor() as i128, approximation.ceil() as i128),
    };
    ceiling..floor.saturating_add(1)
}

pub(super) fn parse_float(text: &str, literal: &Operand) -> Result<f64> {
    let create_error = |_| create_error(literal.location, "syntax error: the number is malformed");
    text.parse().map_err(create_error)
}

pub(super) fn create_mismatch_error(
    attribute: &Attribute,
    value_type: AttributeType,
    operand: &Operand,
) -> Error {
    let remedy = match value_type {
        AttributeType::Boolean => "compare it with TRUE or FALSE",
        AttributeType::Integer | AttributeType::Float32 | AttributeType::Float64 => {
            "compare it with a number, without quotes"
        }
        AttributeType::Date => "compare it with a date, such as DATE '2024-01-31'",
        AttributeType::Timestamp => {
            "compare it with a time, such as TIMESTAMP '2024-01-31 12:00:00'"
        }
        AttributeType::String => "compare it with a string in single quotes",
        AttributeType::StringList => "test it with array_contains(list, 'text') or IS NULL",
        AttributeType::IntegerList => "test it with array_contains(list, 1) or IS NULL",
    };
    let name = &attribute.name;
    let message = format!("type mismatch: attribute {name:?} has type {value_type}; {remedy}");
    create_error(operand.location, message)
}
