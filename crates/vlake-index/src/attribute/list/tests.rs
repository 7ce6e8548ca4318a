use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vlake_filter::{Attribute, AttributeType, Filter};

use super::*;
use crate::AttributeGroup;
use crate::attribute::postings::Postings;
use crate::attribute::{Condition, WORD_ROW_COUNT};

/// The ids of the attributes `number` and `string`.
const ATTRIBUTE_IDS: [u32; 2] = [1, 2];

fn bind_filter(text: &str) -> Arc<Predicate> {
    let attributes = [(1, "number", AttributeType::Integer), (2, "string", AttributeType::String)]
        .map(|(id, name, value_type)| Attribute {
            id,
            name: name.into(),
            value_type: Some(value_type),
        });
    Arc::new(Filter::parse(text).unwrap().bind(&attributes).unwrap())
}

/// The attribute `string` has the digits of `number`.
fn create_group(numbers: &[Option<i128>]) -> AttributeGroup {
    let strings = Vec::from_iter(numbers.iter().map(|number| number.map(|it| it.to_string())));
    let mut postings = [Postings::default(), Postings::default()];
    for ((number, string), row) in numbers.iter().zip(&strings).zip(0..) {
        postings[0].push_value(number.map_or(Value::Null, Value::Number), row);
        postings[1].push_value(string.as_deref().map_or(Value::Null, Value::String), row);
    }
    let sections = ATTRIBUTE_IDS.into_iter().zip(postings.map(|it| it.encode(numbers.len())));
    AttributeGroup::from_sections(numbers.len(), sections.collect())
}

fn get_test(predicate: &Predicate) -> &Test {
    let Predicate::Condition { test, .. } = predicate else {
        panic!("{predicate:?} is no condition")
    };
    test
}

/// Returns an index with the columns of `groups`, and those of `index` that are alive.
fn build_index<'a>(
    index: Arc<ValueIndex>,
    groups: impl IntoIterator<Item = &'a AttributeGroup>,
    attribute_id: AttributeId,
) -> Arc<ValueIndex> {
    for group in groups {
        index.record_miss(group.find_column(attribute_id).unwrap(), 1 << 30);
    }
    let mut update = index.plan_update(usize::MAX).unwrap();
    while update.build_part() {}
    Arc::new(update.finish())
}

fn format_literal(name: &str, number: i128) -> String {
    if name == "string" { format!("'{number}'") } else { number.to_string() }
}

#[test]
fn long_lists_select_the_rows_that_match_their_predicate() {
    let (mut rng, mut list_count) = (Xoshiro256PlusPlus::seed_from_u64(1), 0);
    for _ in 0..300 {
        let end = *[200, 600, 5000, 100_000].choose(&mut rng).unwrap();
        let name = *["number", "string"].choose(&mut rng).unwrap();
        let element_count = rng.random_range(100..1200);
        let mut generate_literal = || format_literal(name, rng.random_range(-end..end));
        let list = Vec::from_iter((0..element_count).map(|_| generate_literal())).join(",");
        let [first, second] = [generate_literal(), generate_literal()];
        let suffixes = [
            String::new(),
            format!("OR {name} > {first}"),
            format!("AND {name} NOT BETWEEN {first} AND {second}"),
            format!("OR {name} IS NULL"),
        ];
        let (operator, suffix) = (["IN", "NOT IN"].choose(&mut rng), suffixes.choose(&mut rng));
        let text = format!("{name} {} ({list}) {}", operator.unwrap(), suffix.unwrap());
        let (predicate, cache) = (bind_filter(&text), ListCache::default());
        list_count += cache.get_lists(&predicate).len();
        // Each group is dropped before the next one is created, which may get its address.
        for row_count in [3, 700, 2000] {
            let generate_number = |_| rng.random_bool(0.9).then(|| rng.random_range(-end..end));
            let group = create_group(&Vec::from_iter((0..row_count).map(generate_number)));
            let is_match = |&row: &usize| {
                predicate.matches_row(&|id| group.find_column(id).unwrap().get_value(row))
            };
            let expected = Vec::from_iter((0..row_count).filter(is_match));
            let indexed_cache = ListCache::default();
            indexed_cache.initialize(&predicate, |id| build_index(Arc::default(), [&group], id));
            for cache in [&cache, &cache, &indexed_cache] {
                let condition = Condition::new(&predicate, &group, cache.get_lists(&predicate));
                let mut words = vec![0; row_count.div_ceil(WORD_ROW_COUNT)];
                condition.mark_rows(std::slice::from_ref(&(0..words.len())), &mut words);
                let is_marked = |row: &usize| words[row / 64] >> (row % 64) & 1 == 1;
                assert_eq!(Vec::from_iter((0..row_count).filter(is_marked)), expected, "{text}");
                assert!(condition.max_match_count >= expected.len());
            }
        }
    }
    assert!(list_count > 200, "{list_count}");
}

#[test]
fn dictionary_is_searched_once_and_for_few_absent_values() {
    let group = create_group(&Vec::from_iter((0..50_000).map(|row| Some(row * 100))));
    for (name, attribute_id) in ["number", "string"].into_iter().zip(ATTRIBUTE_IDS) {
        for operator in ["IN", "NOT IN"] {
            // The group has 100 of the 10,000 values.
            let list = Vec::from_iter((0..10_000).map(|index| format_literal(name, index * 37)));
            let predicate = bind_filter(&format!("{name} {operator} ({})", list.join(",")));
            let (cache, mut boundary_counts) = (ListCache::default(), Vec::new());
            for _round in 0..3 {
                let column = group.find_column(attribute_id).unwrap();
                cache.get_lists(&predicate)[0].find_codes(
                    get_test(&predicate),
                    column,
                    |indexes| {
                        boundary_counts.push(indexes.len());
                        Vec::new()
                    },
                );
            }
            assert!(matches!(boundary_counts[..], [200..600]), "{name}: {boundary_counts:?}");
        }
    }
}

/// Translates a list of 2,000 of the numbers below 80,000 for each of `groups`. Returns the number of matches, and
/// that of the boundaries that were searched in a dictionary.
fn translate_list(name: &str, groups: &[AttributeGroup], index: &Arc<ValueIndex>) -> [usize; 2] {
    let list = Vec::from_iter((0..2000).map(|index| format_literal(name, index * 37)));
    let predicate = bind_filter(&format!("{name} IN ({})", list.join(",")));
    let (cache, [mut match_count, mut boundary_count]) = (ListCache::default(), [0; 2]);
    cache.initialize(&predicate, |_| index.clone());
    for group in groups {
        let column = group.find_column(predicate.list_attribute_ids()[0]).unwrap();
        let codes = cache.get_lists(&predicate)[0].find_codes(get_test(&predicate), column, |it| {
            boundary_count += it.len();
            Vec::new()
        });
        match_count += codes.len();
    }
    [match_count, boundary_count]
}

/// Has 10,000 of the numbers below 80,000.
fn create_strided_group(offset: i128) -> AttributeGroup {
    create_group(&Vec::from_iter((0..10_000).map(|row| Some(8 * row + offset))))
}

#[test]
fn repeated_lists_build_an_index_and_then_search_no_dictionary() {
    let groups = Vec::from_iter((0..8).map(create_strided_group));
    for name in ["number", "string"] {
        let (index, mut search_count) = (Arc::<ValueIndex>::default(), 0);
        let mut update = loop {
            assert!(translate_list(name, &groups, &index)[1] >= 4000);
            search_count += 1;
            if let Some(update) = index.plan_update(usize::MAX) {
                break update;
            }
        };
        assert!((40..70).contains(&search_count), "{search_count}");
        assert!(index.plan_update(usize::MAX).is_none());
        assert!(!update.build_part());
        assert_eq!(translate_list(name, &groups, &Arc::new(update.finish())), [2000, 0]);
    }
}

#[test]
fn index_follows_replaced_columns_and_stays_within_its_limit() {
    let mut groups = Vec::from_iter((0..8).map(create_strided_group));
    let index = build_index(Arc::default(), &groups, 1);
    let size_bytes = index.get_size_bytes();
    assert!((5 * 80_000..6 * 80_000).contains(&size_bytes), "{size_bytes}");

    groups[3] = create_strided_group(3);
    assert!(matches!(translate_list("number", &groups, &index), [1750, 500..700]));
    index.record_miss(groups[3].find_column(1).unwrap(), 1 << 30);
    assert!(index.plan_update(size_bytes - 1).is_none());
    let index = build_index(index, [&groups[3]], 1);
    assert_eq!(translate_list("number", &groups, &index), [2000, 0]);
    assert_eq!(index.get_size_bytes(), size_bytes);
}

#[test]
fn values_of_a_small_group_are_looked_up_in_the_list() {
    let groups = [create_group(&Vec::from_iter((0..370).map(Some)))];
    for name in ["number", "string"] {
        assert_eq!(translate_list(name, &groups, &Arc::default()), [10, 0]);
    }
}
