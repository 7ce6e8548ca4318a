//! Compares each supported instruction set with the scalar reference, bit for bit.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::ScanCodec;
use crate::Scanner;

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
fn pair_products_match_the_reference() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(9);
    for dimension in [64, 768, 4096] {
        let query: Vec<i16> = (0..dimension).map(|_| rng.random_range(-32_000..=32_000)).collect();
        let codes: Vec<i8> = (0..2 * dimension).map(|_| rng.random()).collect();
        let (first, second) = codes.split_at(dimension);
        let expected = REFERENCE.multiply_pairs(&query, first, second);
        for set in InstructionSet::detect_supported() {
            assert_eq!(set.multiply_pairs(&query, first, second), expected, "{set:?}, {dimension}");
        }
    }
}

#[test]
fn comparisons_match_the_reference() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(8);
    for length in 0..=64 {
        let mut values: Vec<f32> = (0..length).map(|_| rng.random_range(-3..3) as f32).collect();
        values.iter_mut().step_by(5).for_each(|value| *value = f32::NEG_INFINITY);
        let compare = |set: InstructionSet| {
            let range = set.measure_values(&values);
            (set.count_greater(&values, -1.0), set.mask_greater(&values, -1.0), range)
        };
        for set in InstructionSet::detect_supported() {
            assert_eq!(compare(set), compare(REFERENCE), "{set:?}, {values:?}");
        }
    }
}

#[test]
fn listed_indexes_are_those_of_the_greater_values() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(13);
    for length in 0..200 {
        let choices = [f32::NEG_INFINITY, f32::NAN, -1.0, 0.0, 1.0];
        let values = Vec::from_iter((0..length).map(|_| choices[rng.random_range(0..5)]));
        let all_greater = vec![2.0; length];
        for (values, threshold) in
            [(&values, f32::NEG_INFINITY), (&values, 0.0), (&all_greater, 0.0)]
        {
            let greater = (100..).zip(values).filter(|(_, value)| **value > threshold);
            let expected = Vec::from_iter([7].into_iter().chain(greater.map(|(index, _)| index)));
            for set in InstructionSet::detect_supported() {
                let mut indexes = vec![7];
                set.list_greater(values, threshold, 100, &mut indexes);
                assert_eq!(indexes, expected, "{set:?}, {values:?}");
            }
        }
    }
}

#[test]
fn scans_match_the_reference() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(2);
    // These include each length of a code that has its own copy of the kernels.
    let one_bit_codes = (64..=512).step_by(64).chain([4096]).map(|dimension| (dimension, 1));
    for (dimension, bit_count) in one_bit_codes.chain([(64, 2), (128, 2)]) {
        let codec = ScanCodec::new(dimension, bit_count);
        // The first row and the query agree in every dimension, which maximizes every sum.
        let query: Vec<f32> = (0..dimension).map(|_| rng.random_range(0.99..1.0)).collect();
        let mut blocks = Vec::new();
        let mut levels = vec![0.0; dimension];
        for row in 0..75 {
            let lowest = if row == 0 { 0.5 } else { -1.0 };
            let residual: Vec<f32> =
                (0..dimension).map(|_| rng.random_range(lowest..1.0)).collect();
            let [factor, offset] =
                [rng.random_range(-1.0..1.0), rng.random()].map(crate::Bf16::round);
            codec.push_row(&mut blocks, row, &residual, &mut levels, |_| (factor, offset));
        }
        let (first, second) = blocks.split_at(2 * codec.get_block_size_bytes());
        let jobs = [
            ScanJob {
                blocks: first,
                first_index: 0,
                base_score: 0.5,
                margin: 0.1,
                outlier_margin: 0.7,
            },
            ScanJob { blocks: second, first_index: 100, base_score: -0.25, ..ScanJob::default() },
        ];
        let tables = codec.create_tables(&query);
        let scan = |set: InstructionSet, threshold: f32| {
            let mut hits = Hits::default();
            let mut scanner =
                Scanner::with_instruction_set(set, &tables, Some(threshold), &mut hits);
            jobs.iter().for_each(|job| scanner.push_job(*job));
            scanner.finish();
            let mut rows = Vec::new();
            hits.take_best(usize::MAX, threshold, &mut rows);
            rows
        };
        assert_eq!(scan(REFERENCE, f32::MIN).len(), 75, "padding rows are never hits");
        assert!((1..75).contains(&scan(REFERENCE, 1.0).len()));
        for set in InstructionSet::detect_supported() {
            let mut bounds = [[0.0; 16]; 3];
            set.score_blocks(&tables, &jobs[1], &mut bounds);
            let expected = scan(REFERENCE, f32::MIN).into_iter().skip(32).map(|hit| hit.0);
            let expected: Vec<f32> = expected.chain([f32::NEG_INFINITY; 5]).collect();
            assert_eq!(bounds.as_flattened(), expected, "{set:?}, {dimension}");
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

#[test]
fn scanner_returns_the_blocks_of_any_sequence_of_jobs() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(12);
    let (codec, mut blocks, mut levels) = (ScanCodec::new(64, 2), Vec::new(), vec![0.0; 64]);
    let mut create_vector = || Vec::from_iter((0..64).map(|_| rng.random_range(-1.0..1.0)));
    for row in 0..20 * BLOCK_ROW_COUNT {
        let factors = [1.0, 0.0].map(crate::Bf16::round).into();
        codec.push_row(&mut blocks, row, &create_vector(), &mut levels, |_| factors);
    }
    let (tables, block_size) =
        (codec.create_tables(&create_vector()), codec.get_block_size_bytes());
    for job_count in 0..150 {
        let (mut jobs, mut expected) = (Vec::new(), Vec::new());
        for index in 0..job_count {
            let (start, count) = (rng.random_range(0..10), rng.random_range(0..=job_count % 10));
            let blocks = &blocks[start * block_size..][..count * block_size];
            let (first_index, base_score) = (1000 * index as u32, rng.random());
            jobs.push(ScanJob { blocks, first_index, base_score, ..ScanJob::default() });
            let mut bounds = vec![[0.0; BLOCK_ROW_COUNT]; count];
            REFERENCE.score_blocks(&tables, &jobs[index], &mut bounds);
            expected.extend(bounds.into_flattened().into_iter().zip(first_index..));
        }
        for set in InstructionSet::detect_supported() {
            for threshold in [None, Some(8.0)] {
                let (mut hits, mut rows) = (Hits::default(), Vec::new());
                let mut scanner = Scanner::with_instruction_set(set, &tables, threshold, &mut hits);
                jobs.iter().for_each(|job| scanner.push_job(*job));
                scanner.finish();
                let threshold = threshold.unwrap_or(f32::MIN);
                hits.take_best(usize::MAX, threshold, &mut rows);
                let expected = expected.iter().copied().filter(|hit| hit.0 >= threshold);
                assert_eq!(rows, Vec::from_iter(expected), "{set:?}, {job_count} jobs");
            }
        }
    }
}

#[test]
fn panel_products_match_the_reference() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(9);
    for (dimension, row_count) in [(64, 0), (64, 1), (64, 31), (192, 8), (768, 14), (4096, 5)] {
        let mut generate_value =
            || [-127, 127, rng.random_range(-127..=127)][rng.random_range(0..3)];
        let panel: Vec<Line> = (0..dimension / 4)
            .map(|_| Line([(); 16].map(|()| [(); 4].map(|()| generate_value()))))
            .collect();
        let codes: Vec<i8> = (0..dimension * row_count).map(|_| generate_value()).collect();
        let sums: Vec<i32> =
            codes.chunks(dimension).map(|row| row.iter().copied().map(i32::from).sum()).collect();
        let multiply = |set: InstructionSet| {
            let mut products = vec![[0; 16]; row_count];
            set.multiply_panel(&panel, &codes, &sums, &mut products);
            products
        };
        for set in InstructionSet::detect_supported() {
            assert_eq!(multiply(set), multiply(REFERENCE), "{set:?}, dimension {dimension}");
        }
    }
}

#[test]
fn interleaved_rows_match_the_reference() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(12);
    for (dimension, row_count) in [(64, 1), (64, 16), (192, 11)] {
        let codes: Vec<i8> = (0..dimension * row_count).map(|_| rng.random()).collect();
        let interleave = |set: InstructionSet| {
            let mut panel = vec![Line([[0; 4]; 16]); dimension / 4];
            set.interleave_rows(&codes, &mut panel);
            Vec::from_iter(panel.iter().map(|line| line.0))
        };
        for set in InstructionSet::detect_supported() {
            assert_eq!(interleave(set), interleave(REFERENCE), "{set:?}, {row_count} rows");
        }
    }
}

#[test]
fn nearest_lanes_match_the_reference() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(10);
    for centroid_count in [0, 1, 3, 32] {
        // Few distinct values, so that there are ties.
        let products: Vec<[i32; 16]> =
            (0..centroid_count).map(|_| [(); 16].map(|()| rng.random_range(-4..4))).collect();
        let mut generate_terms = || [(); 32].map(|()| rng.random_range(1..3) as f32 * 0.3);
        let (centroid_scales, half_squared_norms) = (&generate_terms(), &generate_terms());
        let point_scales = &std::array::from_fn(|lane| 0.1 + lane as f32);
        let tile = ScoredTile {
            first_index: 7,
            products: &products,
            point_scales,
            centroid_scales,
            half_squared_norms,
        };
        let update = |set: InstructionSet| {
            let mut nearest = NearestLanes::<4>::EMPTY;
            set.update_nearest(&tile, &mut nearest);
            nearest
        };
        for set in InstructionSet::detect_supported() {
            assert_eq!(update(set), update(REFERENCE), "{set:?}, {centroid_count} centroids");
        }
    }
}

#[test]
fn hadamard_transforms_match_the_reference() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(11);
    let blocks = [(); 3].map(|()| [(); 64].map(|()| rng.random_range(-1.0..1.0)));
    let transform = |set: InstructionSet| {
        let mut blocks = blocks;
        set.apply_hadamard(&mut blocks, 0.3);
        blocks
    };
    for set in InstructionSet::detect_supported() {
        assert_eq!(transform(set), transform(REFERENCE), "{set:?}");
    }
}
