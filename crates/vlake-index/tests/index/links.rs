use std::collections::HashSet;

use vlake_core::{FileId, Metric};
use vlake_index::{Entries, LinkGraph, Model, RefineSection};

use crate::fixture::{Index, Training, generate_rows};
use crate::search::{
    REQUEST, Request, Residency, build_index_with, measure_searches, parse_number, run_search,
};

const DIMENSION: usize = 40;

fn add_links(index: &mut Index) {
    let Index { model, object, segments, .. } = index;
    let graph = LinkGraph::new(
        model,
        segments.iter().map(|it| (it.scan.clone(), it.refine.clone())).collect(),
    );
    let neighbors: Vec<_> =
        (0..segments.len()).flat_map(|segment| graph.find_neighbors(model, segment)).collect();
    let (reversed, mut bytes) = (LinkGraph::reverse_edges(&neighbors), object.to_vec());
    for (number, segment) in segments.iter_mut().enumerate() {
        let section = graph.encode_section(number, [&reversed, &neighbors]);
        bytes[segment.info.refine.start as usize..segment.info.refine.end as usize]
            .copy_from_slice(&section);
        segment.refine = RefineSection::open(model, &segment.info, section).unwrap();
    }
    *object = bytes.into();
}

#[test]
fn links_raise_recall_and_survive_a_fold() {
    let (rows, queries) = (generate_rows(30_000, DIMENSION, 1), generate_rows(200, DIMENSION, 2));
    let training = Training { link_count: 8, ..Training::default() };
    let mut index = build_index_with(Metric::L2, &rows, DIMENSION, FileId::MAX, training);
    let measure_misses =
        |index: &Index| 1.0 - measure_searches(index, Metric::L2, &rows, &queries).0;
    let unlinked_misses = measure_misses(&index);
    add_links(&mut index);
    let mut entries = Entries::default();
    // Another order of the entries gives other cells.
    for segment in &index.segments {
        segment
            .refine
            .iter()
            .collect::<Vec<_>>()
            .into_iter()
            .rev()
            .for_each(|entry| entries.push(entry));
    }
    let folded = Index::build(Model::decode(&index.model.encode()).unwrap(), &entries, FileId::MAX);
    let misses = [&index, &folded].map(measure_misses);
    assert!(
        misses.iter().all(|share| 2.0 * share < unlinked_misses),
        "{misses:?} and {unlinked_misses}"
    );
}

#[test]
fn linked_answer_has_no_duplicate_or_deleted_row_and_does_not_depend_on_owners() {
    let rows = generate_rows(10_000, DIMENSION, 1);
    let training = Training { link_count: 8, ..Training::default() };
    let mut index = build_index_with(Metric::Cosine, &rows, DIMENSION, 90, training);
    add_links(&mut index);
    for query in generate_rows(60, DIMENSION, 2).chunks(DIMENSION) {
        let request = Request { is_hidden: &|number| number % 5 == 0, ..REQUEST };
        let expected = run_search(&index, query, request);
        let numbers: HashSet<_> =
            expected.0.iter().map(|row| parse_number((&row.id).into())).collect();
        assert!(numbers.len() == expected.0.len() && numbers.iter().all(|number| number % 5 > 0));
        for (owner_count, residency) in [(3, Residency::Resident), (2, Residency::Cached)] {
            assert_eq!(
                run_search(&index, query, Request { owner_count, residency, ..request }),
                expected
            );
        }
    }
}
