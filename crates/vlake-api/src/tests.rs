use serde_json::{from_str, from_value, json, to_value};

use crate::*;

#[test]
fn ids_keep_all_64_bits() {
    let text = r#"{"ids":[-9223372036854775808,9223372036854775807,"7"]}"#;
    let request: DeleteRequest = from_str(text).unwrap();
    let expected = [RowId::Int64(i64::MIN), RowId::Int64(i64::MAX), RowId::String("7".into())];
    assert_eq!(request.ids.as_deref().unwrap(), expected);
    assert_eq!(serde_json::to_string(&request).unwrap(), text);
}

#[test]
fn id_that_is_not_an_int64_or_string_is_rejected() {
    for id in ["9223372036854775808", "1.5", "null", "true"] {
        let error = from_str::<DeleteRequest>(&format!(r#"{{"ids":[{id}]}}"#)).unwrap_err();
        assert!(error.to_string().contains(id), "{error}");
    }
}

#[test]
fn both_vector_encodings_give_the_same_values() {
    for encoded in [json!([1.0, -2.5]), json!("AACAPwAAIMA=")] {
        let vector: Vector = from_value(encoded.clone()).unwrap();
        assert_eq!(vector.values, [1.0, -2.5]);
        assert_eq!(to_value(vector).unwrap(), encoded);
    }
}

#[test]
fn base64_of_a_partial_float_is_rejected() {
    let error = from_value::<Vector>(json!("AACAPwA=")).unwrap_err();
    assert!(error.to_string().contains("5 bytes"), "{error}");
}

#[test]
fn omitted_fields_take_their_defaults() {
    let table: CreateTableRequest = from_value(json!({"name": "a", "dimension": 3})).unwrap();
    assert_eq!(table, CreateTableRequest::new("a", 3));
    let search: SearchRequest = from_value(json!({"vector": "AACAPw=="})).unwrap();
    assert_eq!(search, SearchRequest::new(vec![1.0], 10));
}
