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
        let lists = cache.get_lists(&predicate);
        list_count += lists.len();
        // Each group is dropped before the next one is created, which may get its address.
        for row_count in [3, 700, 2000] {
            let generate_number = |_| rng.random_bool(0.9).then(|| rng.random_range(-end..end));
            let group = create_group(&Vec::from_iter((0..row_count).map(generate_number)));
            let is_match = |&row: &usize| {
                predicate.matches_row(&|id| group.find_column(id).unwrap().get_value(row))
            };
            let expected = Vec::from_iter((0..row_count).filter(is_match));
            for _round in 0..2 {
                let condition = Condition::new(&predicate, &group, lists);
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
                cache.get_lists(&predicate)[0].find_codes(column, |indexes| {
                    boundary_counts.push(indexes.len());
                    Vec::new()
                });
            }
            assert!(matches!(boundary_counts[..], [200..600]), "{name}: {boundary_counts:?}");
        }
    }
}
