//! Turns tokens into an [`Expression`].

use std::sync::Arc;

use sqlparser::ast::{
    BinaryOperator, DataType, Expr, InTarget, TimezoneInfo, UnaryOperator, Value, ValueWithSpan,
};
use sqlparser::dialect::GenericDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan};
use vlake_core::{Error, Result};

use super::functions::{convert_function, convert_length, convert_like};
use super::tokens::SYNTAX_HELP;
use super::{EQUAL, Expression, LiteralList, Operand, Term, create_error, format_excerpt};
use crate::NANOS_PER_DAY;
use crate::attribute::parse_local_time;
use crate::predicate::Orderings;

/// Each parenthesis, `NOT` and right operand is a level.
const MAX_NESTING_DEPTH: usize = 128;

/// Each placeholder among `tokens` has the location of one of `lists`.
pub(super) fn parse_expression(
    tokens: Vec<TokenWithSpan>,
    lists: &[Arc<LiteralList>],
) -> Result<Expression> {
    let end = tokens.last().expect("the last token is EOF").span.start;
    let mut parser = Parser::new(&GenericDialect)
        .with_recursion_limit(MAX_NESTING_DEPTH)
        .with_tokens_with_locations(tokens);
    let tree = parser.parse_expr().and_then(|tree| match parser.peek_token() {
        TokenWithSpan { token: Token::EOF, .. } => Ok(tree),
        token => parser.expected("an operator or the end", token),
    });
    convert_expression(&tree.map_err(|error| convert_parser_error(error, end))?, lists)
}

fn convert_parser_error(error: ParserError, end: Location) -> Error {
    let (ParserError::ParserError(message) | ParserError::TokenizerError(message)) = error else {
        let message = format!("it is nested more than {MAX_NESTING_DEPTH} levels deep");
        return create_error(Location::empty(), message);
    };
    // The library has the location only in its message.
    let split_location = || {
        let (text, location) = message.rsplit_once(" at Line: ")?;
        let (line, column) = location.split_once(", Column: ")?;
        Some((text, Location::new(line.parse().ok()?, column.parse().ok()?)))
    };
    let (text, location) = split_location().unwrap_or((&message, end));
    let text = text.replacen("Expected:", "expected", 1).replacen("found:", "found", 1);
    create_error(location, format!("syntax error: {}; {SYNTAX_HELP}", format_excerpt(text)))
}

fn convert_expression(tree: &Expr, lists: &[Arc<LiteralList>]) -> Result<Expression> {
    use Expression::{And, Compare, Group, IsNull, Or};
    let negate = |expression, is_negated: bool| match is_negated {
        true => Expression::Not(Box::new(expression)),
        false => expression,
    };
    let compare_boolean = |operand: Operand, value| {
        let literal = Operand { term: Term::Boolean(value), ..operand };
        Compare(operand, EQUAL, literal)
    };
    Ok(match tree {
        Expr::Nested(inner) => convert_expression(inner, lists)?,
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
            negate(convert_expression(expr, lists)?, true)
        }
        Expr::BinaryOp { op: BinaryOperator::And, .. } => {
            And(convert_chain(tree, BinaryOperator::And, lists)?)
        }
        Expr::BinaryOp { op: BinaryOperator::Or, .. } => {
            Or(convert_chain(tree, BinaryOperator::Or, lists)?)
        }
        Expr::BinaryOp { left, op, right } => {
            let orderings = convert_operator(op).ok_or_else(|| create_unsupported_error(tree))?;
            Compare(convert_operand(left)?, orderings, convert_operand(right)?)
        }
        Expr::Between { expr, negated, low, high } => {
            let operand = convert_operand(expr)?;
            let (low, high) = (convert_operand(low)?, convert_operand(high)?);
            let bounds = vec![
                Compare(operand.clone(), Orderings([false, true, true]), low.clone()),
                Compare(operand.clone(), Orderings([true, true, false]), high.clone()),
            ];
            negate(Group(Box::new(And(bounds)), vec![operand, low, high]), *negated)
        }
        Expr::In { expr, target: InTarget::List(elements), negated, .. } => {
            let operand = convert_operand(expr)?;
            if let [Expr::Value(ValueWithSpan { value: Value::Placeholder(_), span })] =
                &elements[..]
                && let Ok(index) = lists.binary_search_by_key(&span.start, |list| list.location)
            {
                return Ok(negate(Expression::InList(operand, lists[index].clone()), *negated));
            }
            let elements = elements.iter().map(convert_operand).collect::<Result<_>>()?;
            negate(Expression::compare_with_elements(operand, elements), *negated)
        }
        Expr::IsNull(inner) | Expr::IsNotNull(inner) => {
            negate(IsNull(convert_operand(inner)?), matches!(tree, Expr::IsNotNull(_)))
        }
        Expr::IsTrue(inner)
        | Expr::IsFalse(inner)
        | Expr::IsNotTrue(inner)
        | Expr::IsNotFalse(inner) => {
            let operand = convert_operand(inner)?;
            let value = matches!(tree, Expr::IsTrue(_) | Expr::IsNotTrue(_));
            let tests =
                vec![negate(IsNull(operand.clone()), true), compare_boolean(operand, value)];
            negate(And(tests), matches!(tree, Expr::IsNotTrue(_) | Expr::IsNotFalse(_)))
        }
        Expr::Like { negated, any: false, expr, pattern, escape_char }
        | Expr::ILike { negated, any: false, expr, pattern, escape_char } => {
            let ignores_case = matches!(tree, Expr::ILike { .. });
            negate(convert_like(expr, pattern, escape_char.as_deref(), ignores_case)?, *negated)
        }
        Expr::Function(function) => convert_function(function, find_location(tree))?,
        _ => compare_boolean(convert_operand(tree)?, true),
    })
}

/// A chain of one operator leans left, and is too deep for recursion.
fn convert_chain(
    mut tree: &Expr,
    operator: BinaryOperator,
    lists: &[Arc<LiteralList>],
) -> Result<Vec<Expression>> {
    let mut operands = Vec::new();
    while let Expr::BinaryOp { left, op, right } = tree
        && *op == operator
    {
        operands.push(&**right);
        tree = left;
    }
    operands.push(tree);
    operands.into_iter().rev().map(|operand| convert_expression(operand, lists)).collect()
}

fn convert_operator(operator: &BinaryOperator) -> Option<Orderings> {
    Some(Orderings(match operator {
        BinaryOperator::Eq => [false, true, false],
        BinaryOperator::NotEq => [true, false, true],
        BinaryOperator::Lt => [true, false, false],
        BinaryOperator::LtEq => [true, true, false],
        BinaryOperator::Gt => [false, false, true],
        BinaryOperator::GtEq => [false, true, true],
        _ => return None,
    }))
}

pub(super) fn convert_operand(tree: &Expr) -> Result<Operand> {
    let location = find_location(tree);
    let convert_instant = |data_type: &DataType, literal: &ValueWithSpan| {
        let text = literal.value.clone().into_string().unwrap_or_else(|| literal.to_string());
        match data_type {
            DataType::Date => parse_date(&text, location).map(Term::Date),
            DataType::Timestamp(None, TimezoneInfo::WithTimeZone | TimezoneInfo::Tz) => {
                parse_instant(&text, location).map(Term::Timestamp)
            }
            DataType::Timestamp(None, _) => match parse_time(&text, location)? {
                (nanos, 0) => Ok(Term::Timestamp(nanos)),
                // SQL ignores the offset, which is hardly what its author meant.
                _ => Err(create_error(
                    location,
                    format!(
                        "a TIMESTAMP has no offset; write TIMESTAMPTZ '{}', or omit the offset",
                        format_excerpt(text)
                    ),
                )),
            },
            _ => {
                let message = format!(
                    "type {} is not supported; use DATE, TIMESTAMP or TIMESTAMPTZ",
                    format_excerpt(data_type)
                );
                Err(create_error(location, message))
            }
        }
    };
    let term = match tree {
        Expr::Nested(inner) => return convert_operand(inner),
        Expr::Identifier(name) => Term::Name(name.value.as_str().into()),
        Expr::Value(literal) => match &literal.value {
            Value::Null => Term::Null,
            Value::Boolean(value) => Term::Boolean(*value),
            Value::Number(text, _) => Term::Number(text.as_str().into()),
            Value::SingleQuotedString(text) => Term::String(text.as_str().into()),
            _ => return Err(create_unsupported_error(tree)),
        },
        Expr::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Plus), expr } => {
            match convert_operand(expr)?.term {
                Term::Number(text) if !text.starts_with(['-', '+']) => {
                    Term::Number(format!("{op}{text}").into())
                }
                _ => return Err(create_unsupported_error(tree)),
            }
        }
        Expr::Function(function) => convert_length(function, location)?,
        Expr::TypedString(typed) => convert_instant(&typed.data_type, &typed.value)?,
        Expr::Cast { expr, data_type, .. } => match &**expr {
            Expr::Value(literal) => convert_instant(data_type, literal)?,
            _ => return Err(create_unsupported_error(tree)),
        },
        _ => return Err(create_unsupported_error(tree)),
    };
    Ok(Operand { term, location })
}

pub(super) fn parse_instant(text: &str, location: Location) -> Result<i128> {
    parse_time(text, location).map(|(local_nanos, offset_nanos)| local_nanos - offset_nanos)
}

/// The midnight of the day that `text` names. As in SQL, its time and its offset do not count.
pub(super) fn parse_date(text: &str, location: Location) -> Result<i128> {
    parse_time(text, location).map(|(nanos, _)| nanos - nanos.rem_euclid(NANOS_PER_DAY))
}

fn parse_time(text: &str, location: Location) -> Result<(i128, i128)> {
    parse_local_time(text).ok_or_else(|| {
        let message = format!(
            "'{}' is no date or timestamp; write '2024-01-31', '2024-01-31 12:00:00' or \
             '2024-01-31T12:00:00.5+01:00'",
            format_excerpt(text)
        );
        create_error(location, message)
    })
}

fn create_unsupported_error(tree: &Expr) -> Error {
    let message = format!("an operand must be an attribute or a literal; {SYNTAX_HELP}");
    create_error(find_location(tree), message)
}

/// The location of the first name or literal. The library's method recurses over the whole tree.
fn find_location(mut tree: &Expr) -> Location {
    loop {
        tree = match tree {
            Expr::Identifier(name) => return name.span.start,
            Expr::Value(literal) => return literal.span.start,
            Expr::TypedString(typed) => return typed.value.span.start,
            Expr::Function(function) => {
                let name = function.name.0.first().and_then(|part| part.as_ident());
                return name.map_or(Location::empty(), |name| name.span.start);
            }
            Expr::Nested(expr)
            | Expr::BinaryOp { left: expr, .. }
            | Expr::UnaryOp { expr, .. }
            | Expr::Cast { expr, .. }
            | Expr::Between { expr, .. }
            | Expr::In { expr, .. }
            | Expr::Like { expr, .. }
            | Expr::ILike { expr, .. }
            | Expr::IsNull(expr)
            | Expr::IsNotNull(expr) => expr,
            Expr::Tuple(elements) if !elements.is_empty() => &elements[0],
            _ => return Location::empty(),
        };
    }
}
