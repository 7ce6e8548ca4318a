//! The encoding of batches, and the meaning and the errors of filters. The Python tests also compare
//! the meaning with DuckDB's.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vlake_core::{ErrorKind, RowIdRef};
use vlake_filter::AttributeType::*;
use vlake_filter::{
    Attribute, AttributeBatch, AttributeType, BatchBuilder, Column, ColumnBuilder, ExcludedIds,
    Filter, List, NANOS_PER_DAY, Predicate, Test, Value, decode_float, encode_float,
    parse_timestamp,
};

const STRINGS: [&str; 7] = ["", "a", "a\0", "ab", "o'neil", "z", "é"];

fn list_attributes() -> Vec<Attribute> {
    let types = [Integer, Integer, Float32, String, StringList, Date, Timestamp, Boolean];
    let names = ["id", "year", "score", "user", "cast", "date", "time", "Order", "absent"];
    let create_attribute = |(id, name): (u32, &str)| Attribute {
        id,
        name: name.into(),
        value_type: types.get(id as usize).copied(),
    };
    (0..).zip(names).map(create_attribute).collect()
}

fn bind(text: &str) -> vlake_core::Result<Predicate> {
    Filter::parse(text)?.bind(&list_attributes())
}

fn create_list<'a>(elements: impl Iterator<Item = Option<&'a str>>) -> Value<'static> {
    let mut bytes = Vec::new();
    elements.for_each(|element| List::encode_element(element, &mut bytes));
    Value::List(List::from_encoded(bytes.leak()))
}

/// The second row is null but for its id.
fn create_example_batch() -> AttributeBatch {
    let mut builder = BatchBuilder::default();
    let create_row = |id, year, score: f32, user, list: &[_], day: i128, is_set: bool| {
        let numbers = [(0, id), (1, year), (2, encode_float(score.into())), (5, day)];
        let others = [
            (3, Value::String(user)),
            (4, create_list(list.iter().copied())),
            (6, Value::Number(day * NANOS_PER_DAY + id * 3_600_000_000_000)),
            (7, Value::Number(is_set.into())),
        ];
        numbers.map(|(id, number)| (id, Value::Number(number))).into_iter().chain(others)
    };
    builder.push_values(create_row(0, 2019, 0.1, "o'neil", &[Some("x"), None], 18_262, true));
    builder.push_values([(0, Value::Number(1))]);
    builder.push_values(create_row(2, -3, f32::NAN, "", &[], 18_263, false));
    builder.finish()
}

#[test]
fn filters_select_the_rows_that_sql_selects() {
    let cases: &[(&str, &[usize])] = &[
        ("user = 'o''neil' AND year >= 2019", &[0]),
        ("NOT year = 2019", &[2]),
        ("NOT (year = 2019 AND id = 0)", &[1, 2]),
        ("year NOT IN (2019, NULL)", &[]),
        ("year IN (-3, NULL) OR id == 1", &[1, 2]),
        ("year NOT BETWEEN 0 AND NULL", &[2]),
        ("year > -3.5 AND year < -2.5 AND year != -3.1", &[2]),
        ("year = 2019.0 OR year < -1e40", &[0]),
        ("2000 < YEAR", &[0]),
        ("score = 0.1 AND NOT score > 0.1", &[0]),
        ("score > 1e300", &[2]),
        ("user < 'a'", &[2]),
        ("user IS NULL AND absent IS NULL", &[1]),
        ("absent = 1 OR NOT absent = 'x'", &[]),
        ("array_contains(cast, 'x')", &[0]),
        ("NOT ARRAY_CONTAINS(cast, 'y')", &[0, 2]),
        ("date = DATE '2020-01-01'", &[0]),
        ("date NOT IN ('2020-01-01')", &[2]),
        ("date > TIMESTAMP '2020-01-01 00:00:01'", &[2]),
        ("time = '2020-01-02T03:00+01:00'", &[2]),
        ("time <= TIMESTAMP WITH TIME ZONE '2020-01-01 00:00:00Z'", &[0]),
        ("time > CAST('2020-01-02' AS DATE) AND time < '2020-01-03'::TIMESTAMP", &[2]),
        ("time > date", &[2]),
        ("year > score OR id > year", &[0, 2]),
        ("\"Order\"", &[0]),
        ("NOT order", &[2]),
        ("order IS NOT TRUE", &[1, 2]),
        ("1 = 1 AND TRUE -- all", &[0, 1, 2]),
        ("NOT NULL", &[]),
        ("id = 0 OR 1790000000000000001 IN (1790000000000000000)", &[0]),
        ("0.1 < 0.10000000000000000001 AND -0.0 = 0 AND -10 < -9.5 AND 010. = 10", &[0, 1, 2]),
        ("id = .99999999999999999999 OR id BETWEEN -.99999999999999999999 AND +.5", &[0]),
        ("id = 0 -- zero\r\nOR id = 1", &[0, 1]),
        ("id = 0 /*! OR id = 1 */", &[0]),
        ("date = CAST('2020-01-02T00:00:00+02:00' AS DATE)", &[2]),
        ("date = '2020-01-01T23:00:00-05:00'", &[0]),
        ("date >= '2020-01-01 12:00:00'", &[0, 2]),
        ("date BETWEEN '2020-01-01 12:00:00' AND TIMESTAMP '2021-01-01'", &[2]),
        ("'2020-01-01 12:00:00' = DATE '2020-01-01'", &[0, 1, 2]),
    ];
    let batch = create_example_batch();
    for (text, expected) in cases {
        let predicate = bind(text).unwrap_or_else(|error| panic!("{text}: {error}"));
        let rows: Vec<_> = predicate.evaluate_batch(&batch).iterate_rows().collect();
        assert_eq!(rows, *expected, "{text}");
    }
}

#[test]
fn float32_literal_equals_no_value_between_itself_and_its_nearest_32_bit_value() {
    // The first and the last one are adjacent 32-bit values.
    let values = [0.0, 10.0, 50.0, 100.0, 120.0, 128.0].map(|offset| 1_700_000_000.0 + offset);
    let cases: [(&str, &[usize]); 7] = [
        ("= 1700000050", &[0, 2]),
        ("!= 1700000050", &[1, 3, 4, 5]),
        ("< 1700000050", &[1]),
        (">= 1700000050", &[0, 2, 3, 4, 5]),
        ("= 1700000100", &[3, 5]),
        ("> 1700000100", &[4]),
        ("<= 1700000100", &[0, 1, 2, 3, 5]),
    ];
    for (comparison, expected) in cases {
        let predicate = bind(&format!("score {comparison}")).unwrap();
        let is_match =
            |&row: &usize| predicate.matches_row(&|_| Value::Number(encode_float(values[row])));
        assert_eq!(Vec::from_iter((0..values.len()).filter(is_match)), expected, "{comparison}");
    }
}

#[test]
fn errors_name_the_position_and_the_cause() {
    let cases = [
        ("", "position 1: syntax error"),
        ("year >", "position 7: syntax error"),
        ("year = 1\n  user", "line 2 at position 3: syntax error"),
        ("user = 'a", "position 8: Unterminated"),
        ("user GLOB 'a*'", "position 6: syntax error"),
        ("year = 1; DROP", "position 9: ; is not supported"),
        ("id = 1 AND year + 1 = 2", "position 12: an operand must be"),
        ("lower(user)", "function lower is not supported"),
        ("id IN (SELECT 1)", "syntax error"),
        ("id = 1 OR tenant = 1", "position 11: column \"tenant\" is not an attribute"),
        ("year = '2020'", "attribute \"year\" has type integer"),
        ("user IN ('a', 1)", "position 15: type mismatch: attribute \"user\""),
        ("cast = 'x'", "array_contains"),
        ("array_contains(user, 'x')", "attribute \"user\" has type string"),
        ("year", "attribute \"year\" has type integer"),
        ("date = '2020-02-30'", "'2020-02-30' is no date"),
        ("id = 1 -- one\rAND year = 1", "position 8: a comment ends with a carriage return"),
        ("year = 1L", "position 8: 1L is not supported"),
        ("time = TIMESTAMP '2020-01-01 00:00:00+02:00'", "write TIMESTAMPTZ"),
        ("time = CAST('2020-01-01 00:00:00.6' AS TIMESTAMP(0))", "TIMESTAMP(0) is not supported"),
        ("array_contains(cast, NULL)", "attribute \"cast\" holds strings"),
    ];
    for (text, expected) in cases {
        let error = bind(text).expect_err(text);
        assert_eq!(error.kind(), ErrorKind::InvalidArgument);
        assert!(error.to_string().contains(expected), "{text}: {error}");
    }
}

#[test]
fn filters_within_the_limits_bind_and_others_are_refused() {
    let nest = |depth| format!("{}id = 1{}", "(".repeat(depth), ")".repeat(depth));
    let list = |count| format!("id IN ({})", vec!["-1"; count].join(", "));
    let chain = |count| vec!["id = 1"; count].join(" OR ");
    for text in [nest(100), list(10_000), chain(1_000)] {
        assert!(matches!(bind(&text).unwrap(), Predicate::Condition { attribute_id: 0, .. }));
    }
    let long_string = format!("user = '{}'", "a".repeat(1 << 20));
    let (sum, negations) = ("1+".repeat(3_999) + "1", "NOT ".repeat(1_000) + "TRUE");
    for text in
        [nest(1_000), nest(100_000), list(10_001), chain(2_000), long_string, sum, negations]
    {
        let message = bind(&text).unwrap_err().to_string();
        assert!(message.len() < 500, "{message}");
    }
}

fn generate_batch(rng: &mut StdRng) -> (Vec<[(u32, Value<'static>); 3]>, AttributeBatch) {
    let step = *[0, 1, 3, 1 << 70].choose(rng).unwrap();
    let range = *[4, 300, 70_000, 1 << 40].choose(rng).unwrap();
    let (null_share, outlier) = (*[0.0, 0.3, 1.0].choose(rng).unwrap(), rng.random_range(0..2));
    let generate_row = |row| {
        let number = step * rng.random_range(-range..range) + if row == 0 { outlier } else { 0 };
        let list =
            (0..rng.random_range(0..4)).map(|_| STRINGS.get(rng.random_range(0..8)).copied());
        let list = (4, create_list(list));
        let mut values =
            [(1, Value::Number(number)), (3, Value::String(STRINGS.choose(rng).unwrap())), list];
        values.iter_mut().filter(|_| rng.random_bool(null_share)).for_each(|it| it.1 = Value::Null);
        values
    };
    let rows: Vec<_> = (0..64 + range as usize % 70).map(generate_row).collect();
    let mut builder = BatchBuilder::default();
    rows.iter().for_each(|row| builder.push_values(*row));
    (rows, builder.finish())
}

#[test]
fn batches_keep_their_values_in_every_encoding() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..200 {
        let (rows, batch) = generate_batch(&mut rng);
        let (mut encoded, mut encoded_rows) = (Vec::new(), Vec::new());
        batch.encode(&mut encoded);
        assert_eq!(AttributeBatch::decode(encoded.into()).unwrap(), batch);
        for (row, values) in rows.iter().enumerate() {
            values.iter().for_each(|(id, value)| assert_eq!(batch.get_value(*id, row), *value));
            batch.encode_row(row, &mut encoded_rows);
        }
        let (mut builder, mut remainder) = (BatchBuilder::default(), &encoded_rows[..]);
        while !remainder.is_empty() {
            builder.push_encoded_row(&mut remainder).unwrap();
        }
        assert_eq!(builder.finish(), batch);
        let numbers = rows.iter().map(|row| row[0].1).filter(|it| *it != Value::Null);
        let bounds = batch.get_column(1).and_then(Column::get_bounds);
        assert_eq!(bounds, numbers.clone().min().zip(numbers.max()));
    }
}

#[test]
fn evaluation_on_codes_equals_evaluation_on_values() {
    let mut rng = StdRng::seed_from_u64(2);
    let mut match_count = 0;
    for _ in 0..2_000 {
        let (rows, batch) = generate_batch(&mut rng);
        let is_number = rng.random_bool(0.5);
        let (count, operator) = (rng.random_range(1..40), rng.random_range(0..6));
        let mut generate_literal = || match (is_number, &rows.choose(&mut rng).unwrap()[0].1) {
            (true, Value::Number(number)) => (number + rng.random_range(-1..2)).to_string(),
            (true, _) => "0".into(),
            _ => {
                let suffix = "b".repeat(rng.random_range(0..20usize).saturating_sub(10));
                format!("'{}{suffix}'", STRINGS.choose(&mut rng).unwrap().replace('\'', "''"))
            }
        };
        let name = if is_number { "year" } else { "user" };
        let list = (0..count).map(|_| generate_literal()).collect::<Vec<_>>().join(",");
        let text = match operator {
            0 => format!("{name} IN ({list})"),
            1 => format!("{name} NOT IN ({list}) OR {name} IS NULL"),
            2 if !is_number => format!("array_contains(cast, {})", generate_literal()),
            3 if !is_number => format!("NOT array_contains(cast, {})", generate_literal()),
            2 | 4 => format!("{name} <= {}", generate_literal()),
            _ => format!("{name} > {} AND cast IS NOT NULL", generate_literal()),
        };
        let predicate = bind(&text).unwrap();
        let expected: Vec<_> = (0..rows.len())
            .filter(|&row| predicate.matches_row(&|id| batch.get_value(id, row)))
            .collect();
        let mask = predicate.evaluate_batch(&batch);
        assert_eq!(mask.iterate_rows().collect::<Vec<_>>(), expected, "{text}");
        match_count += mask.count_rows();
    }
    assert!(match_count > 20_000, "{match_count}");
}

#[test]
fn damaged_batches_never_panic() {
    let mut rng = StdRng::seed_from_u64(3);
    let predicate = bind("year > 0 OR user < 'b' OR array_contains(cast, 'z')").unwrap();
    for _ in 0..2_000 {
        let mut encoded = Vec::new();
        generate_batch(&mut rng).1.encode(&mut encoded);
        let index = rng.random_range(0..encoded.len());
        encoded[index] = rng.random();
        if let Ok(batch) = AttributeBatch::decode(encoded.into()) {
            assert!(predicate.evaluate_batch(&batch).count_rows() <= batch.get_row_count());
            assert_eq!(batch.take(0..batch.get_row_count()).get_row_count(), batch.get_row_count());
        }
    }
}

#[test]
fn timestamps_of_whole_seconds_take_two_bytes_within_an_hour() {
    let start = parse_timestamp("2024-01-31 12:00").unwrap();
    let mut builder = ColumnBuilder::default();
    (0..3_600).for_each(|second| builder.push(Value::Number(start + second * 1_000_000_000)));
    assert!(builder.finish().as_bytes().len() < 2 * 3_600 + 32);
}

#[test]
fn encoded_floats_keep_their_order_and_value() {
    let values = [f64::NEG_INFINITY, -1.5, -5e-324, 0.0, 5e-324, 2.0, f64::INFINITY];
    assert_eq!(values.map(encode_float).map(decode_float), values);
    assert!(values.map(encode_float).is_sorted());
    assert!(encode_float(-f64::NAN) > encode_float(f64::INFINITY));
}

/// A comment in a list leaves it to the SQL parser.
#[test]
fn plain_lists_have_the_predicates_and_the_errors_of_other_lists() {
    let integers = "0 -0 1 2 003 -1 16777217 18446744073709551615 -18446744073709551615 \
                    18446744073709551616 1.5 1e2 1L NULL";
    let strings = "'' '\0' 'a' 'a\0' 'a''' 'a''''' 'a&' 'a(' 'a\\' 'é\né' 'in(1)' '--' '/*' \
                   'abcdefghijk' 'abcdefghij' 'abcdefghi''' 1";
    let dates = "'2020-01-01' '2020-01-02' '2020-01-02T03:00' '2020-02-30'";
    let pools = [integers, strings, dates].map(|pool| Vec::from_iter(pool.split(' ')));
    let names = [&["id", "year", "score", "1"][..], &["user", "'a'", "absent"], &["date", "time"]];
    let (mut rng, mut valid_count) = (StdRng::seed_from_u64(4), 0);
    for _ in 0..20_000 {
        let mut text = std::string::String::new();
        for _ in 0..rng.random_range(1..3) {
            let kind = rng.random_range(0..3);
            let name = names[if rng.random_bool(0.1) { 0 } else { kind }].choose(&mut rng).unwrap();
            let separator = *[",", ", ", " ,\r\n\t"].choose(&mut rng).unwrap();
            let elements = (0..rng.random_range(1..5)).map(|_| pools[kind].choose(&mut rng));
            let list = Vec::from_iter(elements.flatten().copied()).join(separator);
            let prefixes =
                ["", "", "NOT ", "\n", "/* id IN (1) */", "-- id IN (1)\n", "-- id IN (\n"];
            let prefix = prefixes.choose(&mut rng).unwrap();
            let operator = ["IN ", "not in", "NOT IN\n"].choose(&mut rng).unwrap();
            let connective = ["AND", "OR"].choose(&mut rng).unwrap();
            text += &format!("{prefix}{name} {operator}(@{list}) {connective} ");
        }
        let endings = ["TRUE", "year > 1", "user = 'id IN (1)'", "missing", "?", "'", ""];
        text += endings.choose(&mut rng).unwrap();
        let [actual, expected] = ["    ", "/**/"]
            .map(|padding| bind(&text.replace('@', padding)).map_err(|error| error.to_string()));
        valid_count += usize::from(expected.is_ok());
        assert_eq!(actual, expected, "{text:?}");
    }
    assert!(valid_count > 3_000, "{valid_count}");
}

#[test]
fn only_single_ids_that_the_whole_filter_excludes_are_taken_from_it() {
    let cases = [
        ("id NOT IN (1, 2, 5)", Some(None)),
        ("id != 1 AND year = 3 AND NOT id IN (2, 5)", Some(Some("year = 3"))),
        ("id NOT IN (1, 2, 5) OR year = 3", None),
        ("id NOT IN (1, 2, 5) AND id > 0", None),
        ("id NOT IN (1, 2, 5) AND id < 9", None),
        ("id NOT BETWEEN 0 AND 1000000", None),
        ("year NOT IN (1, 2, 5)", None),
        ("id IN (1, 2, 5)", None),
    ];
    for (text, expected_remainder) in cases {
        let mut filter = Some(bind(text).unwrap().into());
        let excluded_ids = ExcludedIds::take_from(&mut filter);
        assert_eq!(excluded_ids.is_some(), expected_remainder.is_some(), "{text}");
        let remainder = filter.map(|it| Predicate::combine(true, vec![Predicate::clone(&it)]));
        assert_eq!(remainder, expected_remainder.unwrap_or(Some(text)).map(|it| bind(it).unwrap()));
        if let Some(ids) = excluded_ids {
            assert!((0..9).filter(|&id| ids.contains(RowIdRef::Int64(id))).eq([1, 2, 5]));
        }
    }
    let string_id = [Attribute { id: 0, name: "id".into(), value_type: Some(String) }];
    for (text, is_taken) in [
        ("id NOT IN ('a', 'b')", true),
        ("id NOT IN ('', 'a')", true),
        ("id NOT BETWEEN 'a' AND 'b'", false),
        ("id > 'a'", false),
    ] {
        let mut filter = Some(Filter::parse(text).unwrap().bind(&string_id).unwrap().into());
        let is_excluded =
            |ids: ExcludedIds| ["a", "c"].map(|id| ids.contains(RowIdRef::String(id)));
        let actual = ExcludedIds::take_from(&mut filter).map(is_excluded);
        assert_eq!(actual, is_taken.then_some([true, false]), "{text}");
    }
}

#[test]
fn like_on_a_column_equals_like_on_each_row() {
    let attributes =
        [Attribute { id: 1, name: "text".into(), value_type: Some(AttributeType::String) }];
    // All texts of up to 4 letters, so that occurrences overlap and cross the ends of the strings.
    let spell = |number: u32| format!("{number:b}")[1..].replace('0', "a").replace('1', "b");
    let (texts, mut builder) = (Vec::from_iter((1..32).map(spell)), ColumnBuilder::default());
    builder.push(Value::Null);
    texts.iter().for_each(|text| builder.push(Value::String(text)));
    let batch = AttributeBatch::new(texts.len() + 1, vec![(1, builder.finish())]);
    for part in &texts {
        for pattern in [format!("%{part}%"), format!("%{part}"), format!("a_{part}%")] {
            for operator in ["LIKE", "NOT LIKE"] {
                let filter = Filter::parse(&format!("text {operator} '{pattern}'")).unwrap();
                let predicate = filter.bind(&attributes).unwrap();
                let is_match = |row: &usize| predicate.matches_row(&|id| batch.get_value(id, *row));
                let expected = (0..batch.get_row_count()).filter(is_match);
                assert!(predicate.evaluate_batch(&batch).iterate_rows().eq(expected), "{pattern}");
            }
        }
    }
}

fn matches_text(filter: &str, text: &str) -> bool {
    let Ok(Predicate::Condition { test: Test::Text { pattern, .. }, .. }) = bind(filter) else {
        panic!("{filter} is not a test of text");
    };
    pattern.matches(text)
}

#[test]
fn contains_tokens_without_a_word_is_refused() {
    for text in ["", " ", "++", "🔞", "❤\u{fe0f}", "\u{301}", "\u{93e}", "\u{200d}"] {
        let error = bind(&format!("NOT contains_tokens(user, '{text}')")).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument);
        assert!(error.to_string().contains("has no word"), "{error}");
    }
}

#[test]
fn text_filters_fold_case_by_unicode() {
    let pairs = [("καιρος", "ΚΑΙΡΟΣ"), ("ſµ", "SΜ"), ("istanbul", "İSTANBUL"), ("\u{212a}m", "km")];
    for (left, right) in pairs.into_iter().flat_map(|(left, right)| [(left, right), (right, left)])
    {
        assert!(matches_text(&format!("user ILIKE '{left}'"), right), "{left}");
        assert!(matches_text(&format!("contains_tokens(user, '{left}')"), right), "{left}");
    }
}

#[test]
fn tokens_keep_their_combining_marks_in_any_normalization_form() {
    let cases = [
        ("ไม้", "ไม่", false),
        ("ไม้", "โต๊ะ ไม้", true),
        ("यार", "प्यार", false),
        ("cafe", "cafe\u{301}", false),
        ("CAFÉ", "un cafe\u{301}!", true),
        ("cafe\u{301}", "café", true),
        ("STRASSE", "Straße", true),
        ("straße", "STRASSE", true),
        ("harbour", "har\u{ad}bour\u{200e}", true),
        ("fox", "❤\u{fe0f}fox", true),
        ("fox", "red\u{200b}fox", true),
        ("fox red", "the fox's_red.tail", true),
    ];
    for (words, text, expected) in cases {
        let filter = format!("contains_tokens(user, '{words}')");
        assert_eq!(matches_text(&filter, text), expected, "{filter} on {text:?}");
    }
}
