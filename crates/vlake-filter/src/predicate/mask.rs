//! A selection of consecutive rows.

/// Row `i` is bit `i % 64` of word `i / 64`. The bits beyond the last row are 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowMask(Vec<u64>);

impl RowMask {
    pub fn new(row_count: usize, is_selected: bool) -> Self {
        Self::from_words(row_count, |words| words.fill(if is_selected { u64::MAX } else { 0 }))
    }

    pub fn from_fn(row_count: usize, mut is_selected: impl FnMut(usize) -> bool) -> Self {
        Self::from_words(row_count, |words| {
            for row in 0..row_count {
                words[row / 64] |= u64::from(is_selected(row)) << (row % 64);
            }
        })
    }

    /// `set_bits` gets words of zeros.
    pub(crate) fn from_words(row_count: usize, set_bits: impl FnOnce(&mut [u64])) -> Self {
        let mut words = vec![0; row_count.div_ceil(64)];
        set_bits(&mut words);
        if let Some(partial_word) = words.get_mut(row_count / 64) {
            *partial_word &= (1 << (row_count % 64)) - 1;
        }
        Self(words)
    }

    pub fn get_words(&self) -> &[u64] {
        &self.0
    }

    #[inline]
    pub fn contains(&self, row: usize) -> bool {
        self.0.get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    pub fn count_rows(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// In ascending order.
    pub fn iterate_rows(&self) -> impl Iterator<Item = usize> {
        self.0.iter().enumerate().flat_map(|(index, &word)| {
            let clear_lowest_bit = |&word: &u64| Some(word & word.checked_sub(1)?);
            std::iter::successors(Some(word), clear_lowest_bit)
                .take_while(|&word| word != 0)
                .map(move |word| index * 64 + word.trailing_zeros() as usize)
        })
    }

    pub fn intersect(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word &= other);
    }

    pub fn unite(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }
}
