//! Case folding and word boundaries, by the Unicode standard.

use caseless::Caseless;
use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::props::{DefaultIgnorableCodePoint, WordBreak};
use icu_properties::{CodePointMapData, CodePointSetData};

/// Simple case folding, which keeps the number of characters. The mapping to lower case before it makes
/// the Turkish `İ` equal `i`.
pub(super) fn fold_case(character: char) -> char {
    if character.is_ascii() {
        return character.to_ascii_lowercase();
    }
    let lowercase = character.to_lowercase().next().unwrap_or(character);
    let mut folded = std::iter::once(lowercase).default_case_fold();
    folded.next().filter(|_| folded.next().is_none()).unwrap_or(lowercase)
}

/// Returns the same string for texts that differ only in case (`ß` and `SS`), in their normalization form,
/// or in invisible characters within a word, such as a soft hyphen.
pub(super) fn normalize_text(text: &str) -> String {
    let normalizer = ComposingNormalizerBorrowed::new_nfc();
    let is_visible = |character: &char| {
        !continues_token(*character)
            || !CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(*character)
    };
    let text = normalizer.normalize(text);
    let folded =
        text.chars().filter(is_visible).flat_map(|it| it.to_lowercase().next()).default_case_fold();
    normalizer.normalize_iter(folded).collect()
}

/// A token is a run of letters and digits, each with the combining marks that follow it.
pub(super) fn split_tokens(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && !continues_token(character))
        // A mark at the start belongs to the separator, as the variation selector of an emoji does.
        .map(|token| token.trim_start_matches(continues_token))
        .filter(|token| !token.is_empty())
}

/// Whether rule WB4 of Unicode Standard Annex #29 forbids a word boundary before `character`.
fn continues_token(character: char) -> bool {
    !character.is_ascii()
        && matches!(
            CodePointMapData::<WordBreak>::new().get(character),
            WordBreak::Extend | WordBreak::Format | WordBreak::ZWJ
        )
}
