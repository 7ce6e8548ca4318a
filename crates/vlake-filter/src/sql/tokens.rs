//! Splits a filter into tokens, and keeps the parser within the filter's part of SQL.

use std::sync::Arc;

use sqlparser::dialect::DuckDbDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer, Whitespace};
use vlake_core::Result;

use super::list::{LiteralList, advance_location, shift_location};
use super::{MAX_FILTER_SIZE_BYTES, create_error, format_excerpt};

const MAX_LIST_ELEMENT_COUNT: usize = 10_000;
/// Also bounds the depth of a chain of operators, which the parser builds without recursion.
const MAX_OPERATOR_COUNT: usize = 4_000;

pub(super) const SYNTAX_HELP: &str = "a filter combines = != < <= > >=, IN, BETWEEN, IS NULL, LIKE, \
     array_contains, array_has_any, array_has_all, len and contains_tokens with AND, OR, NOT and parentheses; strings are in single quotes, \
     with '' for a quote, and unusual names in double quotes";

/// Other keywords become names, so that an attribute may be called `user` or `order`.
const KEYWORDS: &[Keyword] = {
    use Keyword::*;
    &[AND, BETWEEN, ESCAPE, FALSE, ILIKE, IN, IS, LIKE, NOT, NULL, OR, TRUE]
};

/// These are keywords only in a typed literal or a cast.
const TYPE_KEYWORDS: &[Keyword] = {
    use Keyword::*;
    &[AS, CAST, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, WITH, WITHOUT, ZONE]
};

/// The last token is `EOF`, with the position after the text. A placeholder stands for the elements of each
/// of the returned lists.
pub(super) fn tokenize(text: &str) -> Result<(Vec<TokenWithSpan>, Vec<Arc<LiteralList>>)> {
    if text.len() > MAX_FILTER_SIZE_BYTES {
        let message =
            format!("it has {} bytes, and the limit is {MAX_FILTER_SIZE_BYTES}", text.len());
        return Err(create_error(Location::empty(), message));
    }
    let (mut tokens, lists) = tokenize_around_lists(text)?;
    let end = tokens.last().map_or(Location::new(1, 1), |token| token.span.end);
    // The library ends a comment only at a line feed, and SQL also at a carriage return.
    let hides_text = |token: &&TokenWithSpan| {
        matches!(&token.token, Token::Whitespace(Whitespace::SingleLineComment { comment, .. })
            if comment.trim_end().contains('\r'))
    };
    if let Some(token) = tokens.iter().find(hides_text) {
        let message = "a comment ends with a carriage return; end its line with a line feed";
        return Err(create_error(token.span.start, message));
    }
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let (mut comma_count, mut operator_count) = (0, 0);
    let (mut follows_comma, mut remaining_lists) = (false, lists.iter().peekable());
    for TokenWithSpan { token, span } in &mut tokens {
        use Token::*;
        // The sign or the type of a list element does not deepen the tree.
        let weight = usize::from(!std::mem::replace(&mut follows_comma, *token == Comma));
        match token {
            Number(_, false) | SingleQuotedString(_) => {}
            Comma => comma_count += 1,
            Placeholder(_)
                if remaining_lists.peek().is_some_and(|it| it.location == span.start) =>
            {
                comma_count += remaining_lists.next().map_or(0, |list| list.element_count - 1);
            }
            Word(word) => {
                if !KEYWORDS.contains(&word.keyword) && !TYPE_KEYWORDS.contains(&word.keyword) {
                    word.keyword = Keyword::NoKeyword;
                }
                operator_count += weight;
            }
            Eq | DoubleEq | Neq | Lt | LtEq | Gt | GtEq | LParen | RParen | Plus | Minus
            | DoubleColon | LBracket | RBracket => operator_count += weight,
            _ => {
                let message = format!("{} is not supported; {SYNTAX_HELP}", format_excerpt(token));
                return Err(create_error(span.start, message));
            }
        }
        if comma_count >= MAX_LIST_ELEMENT_COUNT || operator_count > MAX_OPERATOR_COUNT {
            let message = format!(
                "the limits are {MAX_LIST_ELEMENT_COUNT} list elements, and {MAX_OPERATOR_COUNT} names, \
                 operators and parentheses; IN replaces a chain of ORs"
            );
            return Err(create_error(span.start, message));
        }
    }
    tokens.push(TokenWithSpan::at(Token::EOF, end, end));
    Ok((tokens, lists))
}

fn tokenize_around_lists(mut text: &str) -> Result<(Vec<TokenWithSpan>, Vec<Arc<LiteralList>>)> {
    let (mut tokens, mut lists, mut origin) = (Vec::new(), Vec::new(), Location::new(1, 1));
    // The library confirms that a list is outside all strings and comments. If not, it reads the remainder.
    while let Some((range, list)) = LiteralList::find_first(text, origin)
        && let Ok(preceding_tokens) = tokenize_part(&text[..range.start], origin)
        && ends_with_list_start(&preceding_tokens)
    {
        origin = advance_location(list.location, &text[range.clone()]);
        text = &text[range.end..];
        tokens.extend(preceding_tokens);
        tokens.push(TokenWithSpan::at(Token::Placeholder("...".into()), list.location, origin));
        lists.push(Arc::new(list));
    }
    tokens.extend(tokenize_part(text, origin)?);
    Ok((tokens, lists))
}

fn ends_with_list_start(tokens: &[TokenWithSpan]) -> bool {
    let mut tokens = tokens.iter().rev().map(|it| &it.token);
    tokens.next() == Some(&Token::LParen)
        && matches!(
            tokens.find(|token| !matches!(token, Token::Whitespace(_))),
            Some(Token::Word(word)) if word.keyword == Keyword::IN
        )
}

/// `text` is the part of a filter that starts at `origin`.
fn tokenize_part(text: &str, origin: Location) -> Result<Vec<TokenWithSpan>> {
    let mut tokens =
        (Tokenizer::new(&DuckDbDialect, text).tokenize_with_location()).map_err(|error| {
            let location = shift_location(error.location, origin);
            create_error(location, format!("{}; {SYNTAX_HELP}", error.message))
        })?;
    for TokenWithSpan { span, .. } in &mut tokens {
        [span.start, span.end] = [span.start, span.end].map(|it| shift_location(it, origin));
    }
    Ok(tokens)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_lists_are_one_token_each() {
        let integers = Vec::from_iter((-2500..2500).map(|number| number.to_string())).join(", ");
        let strings = Vec::from_iter((0..5000).map(|number| format!("'o''{number})'"))).join(",\n");
        let text = format!("id IN ({integers}) AND user not in({strings})");
        let (tokens, lists) = tokenize(&text).unwrap();
        assert_eq!(tokens.len(), 13);
        assert_eq!(Vec::from_iter(lists.iter().map(|list| list.element_count)), [5000, 5000]);
    }
}
