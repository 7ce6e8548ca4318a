//! Compares each supported instruction set with the scalar reference, bit for bit.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::ScanCodec;

const REFERENCE: InstructionSet = InstructionSet(Level::Portable);

#[test]
fn row_products_match_the_reference() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    for (dimension, row_count) in [(64, 0), (64, 1), (64, 29), (192, 8), (768, 15), (4096, 11)] {
        let query: Vec<i16> = (0..dimension).map(|_| rng.random()).collect();
        let codes: Vec<i8> = (0..dimension * row_count).map(|_| rng.random()).collect();
        let multiply = |set: InstructionSet| {
            let mut products = vec![0; row_count];
            set.multiply_rows(&query, &codes, &mut products);
            products
        };
        for set in InstructionSet::detect_supported() {
            assert_eq!(multiply(set), multiply(REFERENCE), "{set:?}, dimension {dimension}");
        }
    }
}

#[test]
fn comparisons_match_the_reference() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(8);
    for length in 0..=64 {
        let values: Vec<f32> = (0..length).map(|_| rng.random_range(-3..3) as f32).collect();
        let compare = |set: InstructionSet| {
            (set.count_greater(&values, -1.0), set.mask_at_least(&values, -1.0))
        };
        for set in InstructionSet::detect_supported() {
            assert_eq!(compare(set), compare(REFERENCE), "{set:?}, {values:?}");
        }
    }
}

#[test]
fn scans_match_the_reference() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(2);
    for (dimension, bit_count) in [(64, 1), (64, 2), (320, 1), (128, 2), (4096, 1)] {
        let codec = ScanCodec::new(dimension, bit_count);
        // The first row and the query agree in every dimension, which maximizes every sum.
        let query: Vec<f32> = (0..dimension).map(|_| rng.random_range(0.99..1.0)).collect();
        let mut blocks = Vec::new();
        let mut levels = vec![0.0; dimension];
        for row in 0..75 {
            let lowest = if row == 0 { 0.5 } else { -1.0 };
            let residual: Vec<f32> =
                (0..dimension).map(|_| rng.random_range(lowest..1.0)).collect();
            let (factor, offset) = (rng.random(), rng.random());
            codec.push_row(&mut blocks, row, &residual, &mut levels, |_| (factor, offset));
        }
        let (first, second) = blocks.split_at(2 * codec.get_block_size_bytes());
        let jobs = [
            ScanJob { blocks: first, first_index: 0, base_score: 0.5, margin: 0.1 },
            ScanJob { blocks: second, first_index: 100, base_score: -0.25, margin: 0.0 },
        ];
        let tables = codec.create_tables(&query);
        let scan = |set: InstructionSet, threshold: f32| {
            let mut hits = Hits::default();
            set.scan_blocks(&tables, &jobs, threshold, &mut hits);
            hits.iter().collect::<Vec<_>>()
        };
        assert_eq!(scan(REFERENCE, f32::MIN).len(), 75, "padding rows are never hits");
        assert!((1..75).contains(&scan(REFERENCE, 1.0).len()));
        for set in InstructionSet::detect_supported() {
            for threshold in [f32::MIN, 1.0] {
                assert_eq!(
                    scan(set, threshold),
                    scan(REFERENCE, threshold),
                    "{set:?}, {dimension}"
                );
            }
        }
    }
}
