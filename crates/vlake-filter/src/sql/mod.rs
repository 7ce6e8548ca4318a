//! The filter language. `tokens` limits the input and the grammar, `parse` turns the syntax tree of
//! `sqlparser` into an [`Expression`], and `bind` resolves its names and converts its literals.
//! `functions` parses and binds `LIKE` and the functions. `list` reads plain `IN` lists in place of `sqlparser`.

mod bind;
mod functions;
mod list;
mod parse;
mod tokens;

use std::fmt::Display;
use std::sync::Arc;

use sqlparser::tokenizer::Location;
use vlake_core::{Error, Result};

use self::list::LiteralList;
use crate::predicate::Orderings;
use crate::{Attribute, Predicate, TextPattern};

pub const MAX_FILTER_SIZE_BYTES: usize = 256 << 10;
const EQUAL: Orderings = Orderings([false, true, false]);

/// A parsed filter, which does not depend on a snapshot.
#[derive(Clone, Debug)]
pub struct Filter(Expression);

impl Filter {
    /// Fails with `InvalidArgument`, which names the position.
    pub fn parse(text: &str) -> Result<Self> {
        let (tokens, lists) = tokens::tokenize(text)?;
        parse::parse_expression(tokens, &lists).map(Self)
    }

    /// `attributes` includes the id column. Of two with one name, the first counts. Fails with
    /// `InvalidArgument` for an unknown name or a type mismatch.
    pub fn bind(&self, attributes: &[Attribute]) -> Result<Predicate> {
        bind::bind_expression(&self.0, true, attributes, false)
    }

    /// Fails with `InvalidArgument` if the filter names one of `attributes` for which `is_absent` holds.
    /// All its values would be null, so a misspelled attribute would match rows without an error.
    pub fn check_presence(
        &self,
        attributes: &[Attribute],
        is_absent: impl Fn(&Attribute) -> bool,
    ) -> Result<()> {
        if !attributes.iter().any(&is_absent) {
            return Ok(());
        }
        let mut expressions = vec![&self.0];
        while let Some(expression) = expressions.pop() {
            let mut operands = Vec::new();
            match expression {
                Expression::And(inner) | Expression::Or(inner) => expressions.extend(inner),
                Expression::Not(inner) | Expression::Group(inner, _) => expressions.push(inner),
                Expression::Compare(left, _, right) => operands.extend([left, right]),
                Expression::Contains { list: operand, .. }
                | Expression::Matches(operand, _)
                | Expression::IsNull(operand)
                | Expression::InList(operand, _) => operands.push(operand),
            }
            for operand in operands {
                let attribute = bind::resolve_name(operand, attributes)?;
                if let Some(Attribute { name, .. }) = attribute.filter(|it| is_absent(it)) {
                    let message = format!(
                        "no file of the table has a top-level column for the attribute {name:?}; \
                         correct the table's attributes, or declare the attribute's type with \
                         attribute_types to read it as null"
                    );
                    return Err(create_error(operand.location, message));
                }
            }
        }
        Ok(())
    }
}

#[derive(Clone, Debug)]
enum Expression {
    And(Vec<Expression>),
    Or(Vec<Expression>),
    Not(Box<Expression>),
    Compare(Operand, Orderings, Operand),
    /// The comparisons of an `IN` or a `BETWEEN`, and its operands, which have one common type.
    Group(Box<Expression>, Vec<Operand>),
    InList(Operand, Arc<LiteralList>),
    IsNull(Operand),
    /// The list has all of `elements`, or else any of them.
    Contains {
        list: Operand,
        elements: Vec<Operand>,
        requires_all: bool,
    },
    Matches(Operand, TextPattern),
}

impl Expression {
    /// `operand IN (elements)`.
    fn compare_with_elements(operand: Operand, mut elements: Vec<Operand>) -> Self {
        let compare = |element: &Operand| Self::Compare(operand.clone(), EQUAL, element.clone());
        let comparisons = Self::Or(elements.iter().map(compare).collect());
        elements.push(operand);
        Self::Group(Box::new(comparisons), elements)
    }
}

#[derive(Clone, Debug)]
struct Operand {
    term: Term,
    location: Location,
}

#[derive(Clone, Debug)]
enum Term {
    Name(Arc<str>),
    /// `len` of the attribute with this name.
    Length(Arc<str>),
    Null,
    Boolean(bool),
    /// The text, with its sign.
    Number(Arc<str>),
    String(Arc<str>),
    /// Its midnight, in nanoseconds since 1970.
    Date(i128),
    /// In nanoseconds since 1970.
    Timestamp(i128),
}

fn create_error(location: Location, message: impl Display) -> Error {
    let position = match location {
        Location { line: 0, .. } => String::new(),
        Location { line: 1, column } => format!(", at position {column}"),
        Location { line, column } => format!(", in line {line} at position {column}"),
    };
    Error::invalid_argument(format!("filter{position}: {message}"))
}

/// Shortens a user's text for an error message.
fn format_excerpt(text: impl Display) -> String {
    let text = text.to_string();
    let end = text.floor_char_boundary(100);
    format!("{}{}", &text[..end], if end < text.len() { "..." } else { "" })
}
