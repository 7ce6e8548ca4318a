//! Tests of a string's content: `LIKE` and `contains_tokens`.

use serde::{Deserialize, Serialize};

use super::unicode::{fold_case, normalize_text, split_tokens};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TextPattern {
    /// With `ignores_case`, the characters of `parts` are case-folded. Each match contains `required_text`,
    /// which is far cheaper to test.
    Like { parts: Vec<LikePart>, ignores_case: bool, required_text: String },
    /// The text has each of these tokens, which are [normalized](normalize_text). There is at least one.
    Tokens(Vec<String>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LikePart {
    Character(char),
    /// `_`
    AnyCharacter,
    /// `%`
    AnyText,
}

impl TextPattern {
    /// Returns `None` if `pattern` ends with `escape`.
    pub(crate) fn parse_like(
        pattern: &str,
        escape: Option<char>,
        ignores_case: bool,
    ) -> Option<Self> {
        let (mut characters, mut parts) = (pattern.chars(), Vec::new());
        let create_literal =
            |it| LikePart::Character(if ignores_case { fold_case(it) } else { it });
        while let Some(character) = characters.next() {
            parts.push(match character {
                _ if Some(character) == escape => create_literal(characters.next()?),
                '_' => LikePart::AnyCharacter,
                '%' => LikePart::AnyText,
                _ => create_literal(character),
            });
        }
        let get_character = |part: &LikePart| match part {
            LikePart::Character(character) if !ignores_case => Some(*character),
            _ => None,
        };
        // The first literal is compared only with the start of a text, which costs less than a search for it.
        let literals = parts.split(|part| get_character(part).is_none()).skip(1);
        let longest_literal = literals.max_by_key(|literal| literal.len()).unwrap_or_default();
        let required_text = longest_literal.iter().filter_map(get_character).collect();
        Some(Self::Like { parts, ignores_case, required_text })
    }

    /// Returns `None` if `text` has no token.
    pub(crate) fn parse_tokens(text: &str) -> Option<Self> {
        let tokens = Vec::from_iter(split_tokens(&normalize_text(text)).map(String::from));
        (!tokens.is_empty()).then_some(Self::Tokens(tokens))
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        match self {
            Self::Like { parts, .. } => size_of_val(&parts[..]),
            Self::Tokens(tokens) => tokens.iter().map(String::len).sum(),
        }
    }

    /// A part of every text that matches. It may be empty.
    pub(crate) fn get_required_text(&self) -> &str {
        match self {
            Self::Like { required_text, .. } => required_text,
            Self::Tokens(_) => "",
        }
    }

    pub fn matches(&self, text: &str) -> bool {
        match self {
            Self::Like { parts, ignores_case: true, .. } => {
                match_parts(parts, text.chars().map(fold_case))
            }
            Self::Like { parts, required_text, .. } => {
                text.contains(required_text.as_str()) && match_parts(parts, text.chars())
            }
            Self::Tokens(tokens) => {
                // The comparison folds ASCII text, without an allocation.
                let normalized_text = (!text.is_ascii()).then(|| normalize_text(text));
                let text = normalized_text.as_deref().unwrap_or(text);
                tokens.iter().all(|expected| {
                    split_tokens(text).any(|token| token.eq_ignore_ascii_case(expected))
                })
            }
        }
    }
}

/// After a mismatch, only the last `%` takes a further character. So the time is at most the product of the lengths.
fn match_parts(mut parts: &[LikePart], mut text: impl Iterator<Item = char> + Clone) -> bool {
    let mut restart = None;
    loop {
        match parts.split_off_first() {
            Some(LikePart::AnyText) if parts.is_empty() => return true,
            Some(LikePart::AnyText) => restart = Some((parts, text.clone())),
            part => match (part, text.next()) {
                (None, None) => return true,
                (Some(_), None) => return false,
                (Some(LikePart::AnyCharacter), _) => {}
                (Some(LikePart::Character(expected)), Some(actual)) if *expected == actual => {}
                _ => {
                    let Some((later_parts, later_text)) = &mut restart else { return false };
                    later_text.next();
                    (parts, text) = (later_parts, later_text.clone());
                }
            },
        }
    }
}
