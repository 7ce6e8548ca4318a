//! The fixtures have few of the operations, so this test generates values of the frozen types.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::iter;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::de::value::{Error, MapDeserializer, SeqDeserializer};
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, VariantAccess, Visitor,
};

use super::*;

/// Yields a value of any type: each option is set, each collection has one element, and each variant
/// is random.
#[derive(Clone, Copy)]
struct Generator<'a>(&'a RefCell<Xoshiro256PlusPlus>);

type Generated<'de, V> = Result<<V as Visitor<'de>>::Value, Error>;
type Names = &'static [&'static str];

macro_rules! generate {
    ($($method:ident($($name:ident: $kind:ty),*) => |$input:pat_param, $visitor:ident| $body:expr;)+) => {
        $(fn $method<V: Visitor<'de>>(self, $($name: $kind,)* $visitor: V) -> Generated<'de, V> {
            let $input = self;
            $body
        })+
    };
}

impl<'de> Deserializer<'de> for Generator<'_> {
    type Error = Error;

    generate! {
        deserialize_any() => |_, visitor| visitor.visit_u8(1);
        deserialize_bool() => |_, visitor| visitor.visit_bool(true);
        deserialize_string() => |_, visitor| visitor.visit_str("a");
        // An empty Roaring bitmap.
        deserialize_bytes() => |_, visitor| visitor.visit_bytes(b":0\0\0\0\0\0\0");
        deserialize_byte_buf() => |input, visitor| input.deserialize_bytes(visitor);
        deserialize_option() => |input, visitor| visitor.visit_some(input);
        deserialize_seq() => |input, visitor| input.deserialize_tuple(1, visitor);
        deserialize_map() => |input, visitor| visitor.visit_map(MapDeserializer::new(iter::once((input, input))));
        deserialize_tuple(length: usize) => |input, visitor| visitor.visit_seq(SeqDeserializer::new(iter::repeat_n(input, length)));
        deserialize_newtype_struct(_name: &str) => |input, visitor| visitor.visit_newtype_struct(input);
        deserialize_tuple_struct(_name: &str, length: usize) => |input, visitor| input.deserialize_tuple(length, visitor);
        deserialize_struct(_name: &str, fields: Names) => |input, visitor| input.deserialize_tuple(fields.len(), visitor);
        deserialize_enum(_name: &str, variants: Names) => |input, visitor| {
            let index = input.0.borrow_mut().random_range(0..variants.len());
            visitor.visit_enum(Variant(input, variants[index]))
        };
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str unit unit_struct identifier ignored_any
    }
}

impl IntoDeserializer<'_> for Generator<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

struct Variant<'a>(Generator<'a>, &'static str);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Generator<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Generator<'a>), Error> {
        seed.deserialize(self.1.into_deserializer()).map(|variant| (variant, self.0))
    }
}

impl<'de> VariantAccess<'de> for Generator<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    generate! {
        tuple_variant(length: usize) => |input, visitor| input.deserialize_tuple(length, visitor);
        struct_variant(fields: Names) => |input, visitor| input.deserialize_tuple(fields.len(), visitor);
    }
}

fn convert_random_values<T: LegacyObject>() -> Vec<T> {
    use serde::Deserialize;
    let rng = RefCell::new(Xoshiro256PlusPlus::seed_from_u64(1));
    let input = Generator(&rng);
    let generate_payloads = |_| {
        [
            tagged::serialize::<T::V3>(&T::V1::deserialize(input).unwrap().into()),
            tagged::serialize(&T::V2::deserialize(input).unwrap()),
            tagged::serialize(&T::V3::deserialize(input).unwrap()),
        ]
    };
    let convert =
        |payload: Vec<u8>| tagged::deserialize(std::any::type_name::<T>(), &payload).unwrap();
    (0..1000).flat_map(generate_payloads).map(convert).collect()
}

/// Fails if a current type has lost a member of a frozen one, or has a new field without a default.
#[test]
fn every_value_of_an_earlier_version_converts_to_the_current_types() {
    let names = BTreeSet::from_iter(convert_random_values::<Change>().iter().map(Change::get_name));
    // Version 3 has 27 changes, and `GatedWrite` has no name of its own.
    assert_eq!(names.len(), 26, "{names:?}");
    convert_random_values::<Entry>();
    convert_random_values::<State>();
    convert_random_values::<Vec<DataFile>>();
    convert_random_values::<Vec<TombstoneBatch>>();
    convert_random_values::<PathTable>();
    convert_random_values::<KeyChunk>();
}

/// Fails if a record of version 4 no longer encodes to its bytes after it was read as the current type.
#[test]
fn file_record_of_version_4_keeps_its_bytes() {
    use serde::Deserialize;
    let rng = RefCell::new(Xoshiro256PlusPlus::seed_from_u64(1));
    for _ in 0..100 {
        let content =
            tagged::serialize(&format_v4::DataFile::deserialize(Generator(&rng)).unwrap());
        let mut files = [tagged::deserialize::<DataFile>("file record", &content).unwrap()];
        assert_eq!(encode_records(4, &files), Some(content));
        // The set of all types does not fit the byte that version 3 had for it.
        files[0].new_columns = Some(vec![crate::Column::new("a".into())]);
        assert!(encode_records(4, &files).is_some());
    }
}
