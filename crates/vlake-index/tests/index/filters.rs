use std::collections::BTreeSet;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vlake_core::{FileId, Metric, Neighbor};
use vlake_filter::{Attribute, AttributeType, Filter, ID_ATTRIBUTE, Predicate, Value, read_row};
use vlake_index::{Matches, Round, ShardMap};

use crate::fixture::{
    ATTRIBUTES, FILE_ROW_COUNT, Index, encode_attributes, encode_rows, generate_rows, train_model,
};
use crate::search::{REQUEST, Request, Residency, parse_number, run_search};

const ROW_COUNT: usize = 4000;
const DIMENSION: usize = 20;

pub fn find_matches(index: &Index, round: &Round, covered_end: FileId) -> Matches {
    let (mut matches, shards) =
        (Matches::default(), Vec::from_iter(round.list_shards(&index.model)));
    for (info, group) in index.directory.get_groups().iter().zip(&index.groups) {
        let segments = &index.directory.get_segments()[info.segments.clone()];
        if shards.contains(&index.model.get_shard(segments[0].cluster))
            && round.matches_group(segments)
        {
            matches.add_group(round, segments, group);
        }
    }
    for shard in shards {
        let count_rows = |cluster| index.overlays[cluster as usize].0.count_rows(covered_end);
        matches.add_overlays(round, &index.overlay_attributes[shard as usize], count_rows);
    }
    matches
}

/// A quarter of the rows are in overlays.
fn build_index(shard_map: ShardMap) -> Index {
    let rows = generate_rows(ROW_COUNT, DIMENSION, 1);
    let model = train_model(Metric::L2, &rows, DIMENSION, shard_map);
    let entries = encode_rows(&model, &rows, DIMENSION);
    Index::build(model, &entries, 30)
}

pub fn bind_filter(text: &str) -> Arc<Predicate> {
    let create_attribute = |(id, (name, value_type)): (u32, (&str, AttributeType))| Attribute {
        id,
        name: name.into(),
        value_type: Some(value_type),
    };
    let attributes = (1..).zip(ATTRIBUTES).chain([(ID_ATTRIBUTE, ("id", AttributeType::String))]);
    let attributes: Vec<_> = attributes.map(create_attribute).collect();
    Arc::new(Filter::parse(text).unwrap().bind(&attributes).unwrap())
}

fn generate_filter(rng: &mut Xoshiro256PlusPlus, depth: u32) -> String {
    if depth > 0 && rng.random_bool(0.7) {
        let [left, right] = [(); 2].map(|()| generate_filter(rng, depth - 1));
        let (prefix, operator) =
            (["", "NOT"].choose(rng).unwrap(), ["AND", "OR"].choose(rng).unwrap());
        return format!("{prefix} ({left} {operator} {right})");
    }
    let operator = *["=", "=", "!=", "<", ">="].choose(rng).unwrap();
    let (number, small) = (rng.random_range(0..ROW_COUNT), rng.random_range(-4..5));
    let tenant = 1000f64.powf(rng.random()) as u32;
    let list = Vec::from_iter((0..rng.random_range(1..60)).map(|index| (index * 61).to_string()));
    match rng.random_range(0..11) {
        0 => format!("small {operator} {small}"),
        1 => format!("serial {operator} {number}"),
        2 => format!("serial BETWEEN {number} AND {}", number + tenant as usize),
        3 => format!("serial IN ({})", list.join(", ")),
        4 => format!("serial NOT IN ({})", list.join(", ")),
        5 => format!("wide {operator} {}", rng.random::<i64>()),
        6 => format!("tenant {operator} 't{tenant}'"),
        7 => format!("array_contains(tags, '{}')", ["", "a", "t3", "t700"].choose(rng).unwrap()),
        8 => format!("{} IS NULL", ATTRIBUTES.choose(rng).unwrap().0),
        9 => format!("id {operator} '{number}'"),
        _ => format!("small {operator} late"),
    }
}

pub fn is_match(predicate: &Predicate, number: usize) -> bool {
    let (id, values) = (number.to_string(), encode_attributes(number));
    predicate.matches_row(&|attribute_id| match attribute_id {
        ID_ATTRIBUTE => Value::String(&id),
        _ => read_row(&values).find(|it| it.0 == attribute_id).map_or(Value::Null, |it| it.1),
    })
}

pub fn list_numbers(neighbors: &[Neighbor]) -> BTreeSet<usize> {
    neighbors.iter().map(|neighbor| parse_number((&neighbor.id).into())).collect()
}

#[test]
fn search_for_all_rows_returns_exactly_the_live_matches() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let (index, vector) = (build_index(ShardMap::Neighboring), generate_rows(1, DIMENSION, 2));
    for _ in 0..150 {
        let (text, covered_end) = (generate_filter(&mut rng, 2), rng.random_range(30..42));
        let (predicate, is_hidden) =
            (bind_filter(&text), &|number: usize| number.is_multiple_of(7));
        let request =
            Request { k: ROW_COUNT, covered_end, is_hidden, filter: Some(&predicate), ..REQUEST };
        let expected = (0..ROW_COUNT.min(covered_end as usize * FILE_ROW_COUNT))
            .filter(|&number| !is_hidden(number) && is_match(&predicate, number));
        assert_eq!(
            list_numbers(&run_search(&index, &vector, request).0),
            expected.collect(),
            "{text}"
        );
    }
}

#[test]
fn filtered_results_and_their_attributes_do_not_depend_on_owners_or_residency() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(2);
    for shard_map in [ShardMap::Neighboring, ShardMap::Hashed] {
        let index = build_index(shard_map);
        for vector in generate_rows(60, DIMENSION, 3).chunks(DIMENSION) {
            let text = generate_filter(&mut rng, 1);
            let predicate = bind_filter(&text);
            let request = Request { filter: Some(&predicate), returns_attributes: true, ..REQUEST };
            let expected = run_search(&index, vector, request).0;
            let match_count = (0..ROW_COUNT).filter(|&number| is_match(&predicate, number)).count();
            assert!(expected.len() >= match_count.min(10), "{text}");
            for Neighbor { id, attributes, .. } in &expected {
                let number = parse_number(id.into());
                assert!(is_match(&predicate, number), "{text}");
                assert!(
                    read_row(attributes.as_ref().unwrap()).eq(read_row(&encode_attributes(number)))
                );
            }
            for (owner_count, residency) in [(3, Residency::Cached), (7, Residency::OnDemand)] {
                let request = Request { owner_count, residency, ..request };
                assert_eq!(run_search(&index, vector, request).0, expected, "{text}");
            }
        }
    }
}
