//! Applies position delete files (format version 2) and deletion vectors (version 3) to data files.

use std::collections::{BTreeMap, HashMap, HashSet};

use apache_avro::types::Value;
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::ProjectionMask;
use parquet::errors::ParquetError;
use roaring::RoaringTreemap;
use vlake_core::{Error, Result};

use super::LiveFile;
use super::manifests::{Entry, Manifest};
use crate::listing::compute_hash;
use crate::parquet_file::ParquetFile;
use crate::reader::{CONCURRENT_READ_COUNT, LakeReader};

const DELETION_VECTOR_MAGIC: [u8; 4] = [0xd1, 0xd3, 0x39, 0x64];

/// Equal for the files of one partition. It leaves out the values that writers encode in several ways.
/// `None` if the partition spec may be unpartitioned, which it also is with only `void` transforms.
pub(super) fn hash_partition(manifest: &Manifest, entry: &Entry) -> Option<u64> {
    let normalize_value = |value: &Value| match value {
        Value::Null => "null".to_owned(),
        Value::Boolean(value) => value.to_string(),
        Value::Int(number) => number.to_string(),
        Value::Long(number) => number.to_string(),
        Value::String(text) => text.clone(),
        _ => String::new(),
    };
    let values = Vec::from_iter(entry.partition.iter().map(normalize_value));
    let is_partitioned = entry.partition.iter().any(|value| *value != Value::Null);
    is_partitioned.then(|| compute_hash(&(manifest.partition_spec_id, values)))
}

/// Reads only the delete files that can apply to one of `files`. Each has its [`hash_partition`].
pub(super) fn apply_deletes(
    reader: &LakeReader,
    deletes: &[(Entry, Option<u64>)],
    files: &mut BTreeMap<String, LiveFile>,
) -> Result<()> {
    let Some(oldest_number) = files.values().map(|file| file.sequence_number).min() else {
        return Ok(());
    };
    let (mut vectors, mut position_files) = (Vec::new(), Vec::new());
    let mut oldest_numbers = HashMap::new();
    for file in files.values() {
        let number = oldest_numbers.entry(file.partition_hash).or_insert(file.sequence_number);
        *number = file.sequence_number.min(*number);
    }
    for (delete, partition_hash) in deletes {
        let data_number = match &delete.referenced_location {
            None if delete.has_equality_deletes && partition_hash.is_some() => {
                oldest_numbers.get(partition_hash).copied()
            }
            None => Some(oldest_number),
            Some(location) => files.get(location).map(|file| file.sequence_number),
        };
        // An equality delete applies to older files, and a position delete also to those of its commit.
        let is_equality_delete = delete.has_equality_deletes;
        if data_number.is_none_or(|it| it + i64::from(is_equality_delete) > delete.sequence_number)
        {
            continue;
        }
        match (&*delete.format, &delete.referenced_location, delete.offset_and_size) {
            _ if is_equality_delete => {
                return Err(Error::invalid_argument(format!(
                    "Iceberg file {:?} holds equality deletes, which vlake does not support; compact the \
                     table (rewrite_data_files with remove-dangling-deletes), or write it with position deletes or copy-on-write",
                    delete.location
                )));
            }
            ("puffin", Some(location), Some((offset, size))) => {
                let range = offset as u64..(offset as u64).saturating_add(size as u64);
                vectors.push((location, (delete.location.clone(), Some(range))));
            }
            ("parquet", ..) => position_files.push(delete),
            _ => return Err(delete.create_format_error()),
        }
    }

    // A deletion vector includes the earlier deletes of its file, and supersedes them.
    let superseded: HashSet<&str> = vectors.iter().map(|(location, _)| location.as_str()).collect();
    let contents = reader.read_ahead(vectors.iter().map(|(_, request)| request.clone()).collect());
    for ((location, (vector_location, _)), content) in vectors.iter().zip(contents) {
        let positions = decode_deletion_vector(&content?).ok_or_else(|| {
            Error::invalid_argument(format!("a deletion vector in {vector_location:?} is damaged"))
        })?;
        reader.keep_memory(2 * positions.serialized_size())?;
        let file = &mut files.get_mut(*location).expect("the vector applies to a file").file;
        positions.iter().try_for_each(|position| file.delete_position(position))?;
    }

    let reads = stream::iter(position_files).map(|delete| async move {
        let positions = read_position_deletes(reader, delete).await.map_err(|error| {
            reader.convert_error(&format!("position delete file {:?}", delete.location), error)
        });
        Ok::<_, Error>((delete.sequence_number, positions?))
    });
    let mut reads = reads.buffered(CONCURRENT_READ_COUNT);
    while let Some((sequence_number, positions)) = reader.block_on(reads.try_next())? {
        for (location, positions) in positions {
            if let Some(live) = files.get_mut(&location)
                && live.sequence_number <= sequence_number
                && !superseded.contains(&*location)
            {
                reader.keep_memory(2 * positions.serialized_size())?;
                positions.iter().try_for_each(|position| live.file.delete_position(position))?;
            }
        }
    }
    Ok(())
}

/// A Puffin blob of type `deletion-vector-v1`: a length, the magic, a portable bitmap and a CRC-32.
fn decode_deletion_vector(blob: &[u8]) -> Option<RoaringTreemap> {
    let (length, rest) = blob.split_first_chunk()?;
    let (body, checksum) = rest.split_last_chunk()?;
    let is_intact = u32::from_be_bytes(*length) as usize == body.len()
        && u32::from_be_bytes(*checksum) == crc32fast::hash(body);
    let bitmap = body.strip_prefix(&DELETION_VECTOR_MAGIC).filter(|_| is_intact)?;
    RoaringTreemap::deserialize_from(bitmap).ok()
}

/// The deleted positions, by the location of their data file.
async fn read_position_deletes(
    reader: &LakeReader,
    delete: &Entry,
) -> Result<BTreeMap<String, RoaringTreemap>, ParquetError> {
    let (_, builder) = ParquetFile::new(reader, &delete.location, delete.size_bytes).open().await?;
    let mask = ProjectionMask::columns(builder.parquet_schema(), ["file_path", "pos"]);
    let mut batches = builder.with_projection(mask).build()?;
    let mut positions_by_file: BTreeMap<String, RoaringTreemap> = BTreeMap::new();
    while let Some(batch) = batches.try_next().await? {
        let locations = batch.column_by_name("file_path").and_then(|it| it.as_string_opt::<i32>());
        let positions =
            batch.column_by_name("pos").and_then(|it| it.as_primitive_opt::<Int64Type>());
        let (Some(locations), Some(positions)) = (locations, positions) else {
            return Err(ParquetError::General("it lacks the column file_path or pos".to_owned()));
        };
        for (location, position) in locations.iter().zip(positions) {
            let (Some(location), Some(position)) = (location, position) else {
                return Err(ParquetError::General("file_path or pos is null".to_owned()));
            };
            positions_by_file.entry(location.to_owned()).or_default().insert(position as u64);
        }
    }
    Ok(positions_by_file)
}
