//! Lossless encodings of the long lists in a round's result, as byte strings.

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vlake_vector::Bf16;

/// Two bytes a value.
pub mod raw {
    use super::*;

    pub fn serialize<S: Serializer>(values: &[Bf16], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytemuck::cast_slice(values))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Bf16>, D::Error> {
        let values = bytemuck::try_cast_slice(<&[u8]>::deserialize(deserializer)?);
        values.map(<[Bf16]>::to_vec).map_err(D::Error::custom)
    }
}

/// One byte for a positive value within a factor of 4 of the largest of its block, and else three.
pub mod narrow {
    use super::*;

    const BLOCK_SIZE: usize = 256;
    /// The code of a value that is in the list of exceptions.
    const EXCEPTION_CODE: u8 = u8::MAX;

    fn get_bits(value: &Bf16) -> u16 {
        u16::from_le_bytes(bytemuck::cast(*value))
    }

    pub fn serialize<S: Serializer>(values: &[Bf16], serializer: S) -> Result<S::Ok, S::Error> {
        let mut codes = Vec::with_capacity(values.len());
        let (mut maxima, mut exceptions) = (Vec::new(), Vec::new());
        for block in values.chunks(BLOCK_SIZE) {
            let (start, max_bits) = (codes.len(), block.iter().map(get_bits).fold(0, u16::max));
            let encode = |value| (max_bits - get_bits(value)).min(EXCEPTION_CODE.into()) as u8;
            codes.extend(block.iter().map(encode));
            maxima.push(max_bits);
            if codes[start..].contains(&EXCEPTION_CODE) {
                exceptions.extend(block.iter().filter(|value| encode(value) == EXCEPTION_CODE));
            }
        }
        (Bytes::from(codes), maxima, exceptions as Vec<Bf16>).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Bf16>, D::Error> {
        let (codes, maxima, exceptions) =
            <(&[u8], Vec<u16>, Vec<Bf16>)>::deserialize(deserializer)?;
        let (mut values, mut exceptions) =
            (Vec::with_capacity(codes.len()), exceptions.into_iter());
        for (block, max_bits) in codes.chunks(BLOCK_SIZE).zip(maxima) {
            let start = values.len();
            let decode = |&code: &u8| {
                bytemuck::cast::<_, Bf16>(max_bits.wrapping_sub(code.into()).to_le_bytes())
            };
            values.extend(block.iter().map(decode));
            if block.contains(&EXCEPTION_CODE) {
                let pairs = values[start..].iter_mut().zip(block);
                for (value, _) in pairs.filter(|(_, code)| **code == EXCEPTION_CODE) {
                    *value = exceptions.next().ok_or(D::Error::custom("too few exceptions"))?;
                }
            }
        }
        Ok(values)
    }
}

#[cfg(test)]
mod tests {
    use super::super::RoundResult;
    use super::*;

    #[test]
    fn every_value_survives_and_similar_radii_take_one_byte() {
        let encode_and_compare = |values: Vec<Bf16>| {
            let (cell_score_offsets, cell_radii) = (values.clone(), values.clone());
            let result = RoundResult { cell_score_offsets, cell_radii, ..RoundResult::default() };
            let bytes = postcard::to_stdvec(&result).unwrap();
            let decoded: RoundResult = postcard::from_bytes(&bytes).unwrap();
            for list in [decoded.cell_score_offsets, decoded.cell_radii] {
                assert_eq!(
                    bytemuck::cast_slice::<_, u8>(&list),
                    bytemuck::cast_slice::<_, u8>(&values)
                );
            }
            bytes.len()
        };
        encode_and_compare(Vec::new());
        let permute = |index: u16| bytemuck::cast(index.wrapping_mul(25_173));
        encode_and_compare((0..=u16::MAX).map(permute).collect());
        let radii = (0..1000).map(|index| Bf16::round((index % 100) as f32 / 200.0 + 0.3));
        assert!(encode_and_compare(radii.chain([Bf16::round(0.0)]).collect()) < 3040);
    }
}
