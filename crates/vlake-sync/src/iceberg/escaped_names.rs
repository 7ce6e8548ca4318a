//! The names under which Iceberg's writers store a field whose name is not an identifier.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex_syntax::hir::{Class, ClassUnicode, HirKind};

/// Unlike `char::is_alphabetic`, the writers take no vowel sign for a letter.
static LETTERS: LazyLock<ClassUnicode> = LazyLock::new(|| parse_class(r"[\p{L}_]"));
static DECIMAL_DIGITS: LazyLock<ClassUnicode> = LazyLock::new(|| parse_class(r"\p{Nd}"));

fn parse_class(pattern: &str) -> ClassUnicode {
    match regex_syntax::parse(pattern).map(|it| it.into_kind()) {
        Ok(HirKind::Class(Class::Unicode(class))) => class,
        result => unreachable!("pattern {pattern:?} is not a Unicode class: {result:?}"),
    }
}

fn is_in_class(class: &ClassUnicode, character: char) -> bool {
    let index = class.ranges().partition_point(|range| range.end() < character);
    class.ranges().get(index).is_some_and(|range| range.start() <= character)
}

/// The distinct names other than `name` under which Java and PyIceberg store it.
pub(super) fn list_escaped_names(name: &str) -> impl Iterator<Item = String> {
    let is_decimal = |character| is_in_class(&DECIMAL_DIGITS, character);
    let code_points = || name.chars().map(u32::from);
    let escaped_names = BTreeSet::from([
        escape_name(name.encode_utf16().map(u32::from), is_decimal, is_decimal),
        // Python takes `²` for a digit and `½` not, although they have one general category.
        escape_name(code_points(), is_decimal, char::is_numeric),
        escape_name(code_points(), char::is_numeric, char::is_numeric),
    ]);
    escaped_names.into_iter().filter(move |escaped_name| escaped_name != name)
}

/// A first character that `is_first_digit` gets a prefix, and a later one that `is_digit` is kept.
fn escape_name(
    codes: impl Iterator<Item = u32>,
    is_first_digit: fn(char) -> bool,
    is_digit: fn(char) -> bool,
) -> String {
    let mut text = String::new();
    for code in codes {
        match char::from_u32(code) {
            Some(it) if is_in_class(&LETTERS, it) || !text.is_empty() && is_digit(it) => {
                text.push(it)
            }
            Some(it) if text.is_empty() && is_first_digit(it) => text.extend(['_', it]),
            _ => text.push_str(&format!("_x{code:X}")),
        }
    }
    text
}

/// Writers escape a name that is not an identifier, as `a_x20b` for `a b` and `_3d` for `3d`. They
/// disagree on which characters outside ASCII are letters, so each of those may have either form.
pub(super) fn is_stored_name(name: &str, stored_name: &str) -> bool {
    let stored_name = match stored_name.strip_prefix('_') {
        Some(rest) if name.starts_with(char::is_numeric) && !rest.starts_with('x') => rest,
        _ => stored_name,
    };
    name.chars().try_fold(stored_name, strip_character) == Some("")
}

/// Removes `character` or its escape sequence from the start of `text`. Java escapes UTF-16 code units.
fn strip_character(text: &str, character: char) -> Option<&str> {
    fn strip_escape(text: &str, code: u32) -> Option<&str> {
        text.strip_prefix(&format!("_x{code:X}"))
    }
    text.strip_prefix(character).or_else(|| strip_escape(text, character.into())).or_else(|| {
        let mut buffer = [0; 2];
        let code_units = character.encode_utf16(&mut buffer);
        code_units.iter().try_fold(text, |text, unit| strip_escape(text, (*unit).into()))
    })
}
