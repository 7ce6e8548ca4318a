//! Parses and binds `LIKE` and the functions of a filter. Those that DuckDB has mean the same as there.

use sqlparser::ast::{Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments};
use sqlparser::tokenizer::Location;
use vlake_core::{Error, Result};

use super::bind::{
    compare_attribute, convert_to_integers, create_condition, create_mismatch_error, parse_float,
};
use super::parse::convert_operand;
use super::tokens::SYNTAX_HELP;
use super::{Expression, Operand, Term, create_error, format_excerpt};
use crate::predicate::Orderings;
use crate::{Attribute, AttributeType, Predicate, Test, TextPattern};

/// The time of a match is up to the product of this and the size of the text.
const MAX_PATTERN_SIZE_BYTES: usize = 1 << 10;
const LENGTH_NAMES: [&str; 3] = ["len", "length", "array_length"];

/// Its name in lower case, and its arguments. It has none unless all are plain expressions.
fn split_call(function: &Function) -> (String, Vec<&Expr>) {
    let arguments = match (&function.parameters, &function.args) {
        (FunctionArguments::None, FunctionArguments::List(list)) => &list.args[..],
        _ => &[],
    };
    let expressions = arguments.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expression)) => Some(expression),
        _ => None,
    });
    (
        function.name.to_string().to_ascii_lowercase(),
        expressions.collect::<Option<_>>().unwrap_or_default(),
    )
}

fn create_function_error(name: &str, location: Location) -> Error {
    create_error(
        location,
        format!("function {} is not supported here; {SYNTAX_HELP}", format_excerpt(name)),
    )
}

/// For a function that is a condition.
pub(super) fn convert_function(function: &Function, location: Location) -> Result<Expression> {
    let (name, arguments) = split_call(function);
    let create_usage_error = |usage| create_error(location, format!("{name} takes {usage}"));
    match (&*name, &arguments[..]) {
        ("array_contains" | "array_has" | "list_contains", [list, element]) => {
            let (list, element) = (convert_operand(list)?, convert_operand(element)?);
            Ok(Expression::Contains { list, elements: vec![element], requires_all: false })
        }
        ("array_contains" | "array_has" | "list_contains", _) => {
            Err(create_usage_error(format!("a list and a string or an integer: {name}(tags, 'x')")))
        }
        ("array_has_any" | "list_has_any" | "array_has_all" | "list_has_all", arguments) => {
            let [list, Expr::Array(array)] = arguments else {
                return Err(create_usage_error(format!(
                    "an attribute and a list: {name}(tags, ['x', 'y'])"
                )));
            };
            let mut elements =
                array.elem.iter().map(convert_operand).collect::<Result<Vec<_>>>()?;
            elements.retain(|element| !matches!(element.term, Term::Null));
            Ok(Expression::Contains {
                list: convert_operand(list)?,
                elements,
                requires_all: name.ends_with("all"),
            })
        }
        ("contains_tokens", [text, tokens]) => {
            let (tokens, location) = convert_pattern(tokens)?;
            let pattern = TextPattern::parse_tokens(&tokens).ok_or_else(|| {
                let message = format!(
                    "the text {} of contains_tokens has no word, which is a run of letters and \
                     digits; use LIKE to match other characters",
                    format_excerpt(&tokens)
                );
                create_error(location, message)
            })?;
            Ok(Expression::Matches(convert_operand(text)?, pattern))
        }
        ("contains_tokens", _) => {
            Err(create_usage_error(format!("an attribute and a string: {name}(title, 'red fox')")))
        }
        _ => Err(create_function_error(&name, location)),
    }
}

/// For a function that is an operand.
pub(super) fn convert_length(function: &Function, location: Location) -> Result<Term> {
    match split_call(function) {
        (name, _) if !LENGTH_NAMES.contains(&&*name) => Err(create_function_error(&name, location)),
        (name, arguments) => match arguments[..] {
            [Expr::Identifier(attribute)] => Ok(Term::Length(attribute.value.as_str().into())),
            _ => {
                Err(create_error(location, format!("{name} takes one attribute: {name}(tags) > 0")))
            }
        },
    }
}

pub(super) fn convert_like(
    text: &Expr,
    pattern: &Expr,
    escape: Option<&Expr>,
    ignores_case: bool,
) -> Result<Expression> {
    let (pattern, location) = convert_pattern(pattern)?;
    let (escape, _) = escape.map(convert_pattern).transpose()?.unwrap_or((String::new(), location));
    if escape.chars().count() > 1 {
        return Err(create_error(location, "ESCAPE takes one character"));
    }
    let pattern = TextPattern::parse_like(&pattern, escape.chars().next(), ignores_case);
    let pattern = pattern
        .ok_or_else(|| create_error(location, "the pattern ends with its escape character"))?;
    Ok(Expression::Matches(convert_operand(text)?, pattern))
}

fn convert_pattern(tree: &Expr) -> Result<(String, Location)> {
    match convert_operand(tree)? {
        Operand { term: Term::String(text), location } if text.len() <= MAX_PATTERN_SIZE_BYTES => {
            Ok((text.to_string(), location))
        }
        Operand { location, .. } => Err(create_error(
            location,
            format!(
                "a pattern is a string in single quotes, of at most {MAX_PATTERN_SIZE_BYTES} bytes"
            ),
        )),
    }
}

/// `attribute` is what `operand` names. Returns `None` if it has no type yet, so that all its values are null.
fn require_attribute<'a>(
    operand: &Operand,
    attribute: Option<&'a Attribute>,
    function: &str,
    accepts_type: fn(AttributeType) -> bool,
) -> Result<Option<&'a Attribute>> {
    let (Some(attribute), Term::Name(_)) = (attribute, &operand.term) else {
        return Err(create_error(
            operand.location,
            format!("the first argument of {function} must be an attribute"),
        ));
    };
    match attribute.value_type {
        Some(value_type) if !accepts_type(value_type) => {
            Err(create_mismatch_error(attribute, value_type, operand))
        }
        value_type => Ok(value_type.map(|_| attribute)),
    }
}

pub(super) fn bind_pattern(
    text: &Operand,
    attribute: Option<&Attribute>,
    pattern: &TextPattern,
    expected: bool,
) -> Result<Predicate> {
    let attribute = require_attribute(text, attribute, "LIKE or contains_tokens", |it| {
        it == AttributeType::String
    })?;
    let test = Test::Text { pattern: pattern.clone(), expected };
    Ok(attribute.map_or(Predicate::create_constant(false), |it| create_condition(it, test)))
}

pub(super) fn bind_contains(
    list: &Operand,
    attribute: Option<&Attribute>,
    elements: &[Operand],
    requires_all: bool,
    expected: bool,
) -> Result<Predicate> {
    let is_literal = |element: &Operand| matches!(element.term, Term::String(_) | Term::Number(_));
    let attribute =
        match require_attribute(list, attribute, "array_contains", AttributeType::is_list)? {
            None if elements.iter().all(is_literal) => {
                return Ok(Predicate::create_constant(false));
            }
            _ => attribute.expect("the list is an attribute"),
        };
    let has_integers = attribute.value_type == Some(AttributeType::IntegerList);
    let bind_element = |element: &Operand| {
        let text = match &element.term {
            Term::String(text) if !has_integers => text.to_string(),
            // No list of integers has the empty text, which stands for a fraction.
            Term::Number(text) if has_integers => {
                let integer = convert_to_integers(text, parse_float(text, element)?).next();
                integer.map(|integer| integer.to_string()).unwrap_or_default()
            }
            _ => {
                let elements =
                    if has_integers { "integers, such as 1" } else { "strings, such as 'x'" };
                let message =
                    format!("type mismatch: attribute {:?} holds {elements}", attribute.name);
                return Err(create_error(element.location, message));
            }
        };
        let create_test = if expected { Test::Contains } else { Test::Lacks };
        Ok(create_condition(attribute, create_test(text.into())))
    };
    let is_conjunction = requires_all == expected;
    if elements.is_empty() && is_conjunction {
        return Ok(create_condition(attribute, Test::IsNotNull));
    }
    Ok(Predicate::combine(
        is_conjunction,
        elements.iter().map(bind_element).collect::<Result<_>>()?,
    ))
}

pub(super) fn compare_length(
    attribute: &Attribute,
    orderings: Orderings,
    literal: &Operand,
) -> Result<Predicate> {
    let has_length = |it: AttributeType| it.is_list() || it == AttributeType::String;
    if !attribute.value_type.is_none_or(has_length)
        || !matches!(literal.term, Term::Number(_) | Term::Null)
    {
        let message = format!(
            "type mismatch: len({:?}) takes a list or a string, and is compared with a number",
            attribute.name
        );
        return Err(create_error(literal.location, message));
    }
    let length = Attribute {
        value_type: attribute.value_type.map(|_| AttributeType::Integer),
        ..attribute.clone()
    };
    Ok(match compare_attribute(&length, orderings, literal)? {
        Predicate::Condition { test: Test::Numbers(set), .. } => {
            create_condition(attribute, Test::Length(set))
        }
        constant => constant,
    })
}
