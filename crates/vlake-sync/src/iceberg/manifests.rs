//! Reads manifest lists and manifests one Avro record at a time.
//! The statistics of a whole manifest can be larger than memory, and a sync needs none of them.

use apache_avro::types::Value;
use bytes::Bytes;
use vlake_core::{Error, Result};
use vlake_table::PartitionValue;

use super::avro::visit_avro_records;
use super::schema::{PrimitiveType, Type};
use crate::reader::LakeReader;

const DELETED_STATUS: i64 = 2;
const EQUALITY_DELETES_CONTENT: i64 = 2;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

pub(super) struct Manifest {
    pub location: String,
    pub size_bytes: u64,
    pub has_deletes: bool,
    pub partition_spec_id: i32,
    /// Format version 1 may lack it.
    pub live_entry_count: Option<usize>,
    /// Entries without their own inherit these two.
    snapshot_id: i64,
    sequence_number: i64,
}

/// A live data file or delete file.
pub(super) struct Entry {
    pub location: String,
    pub size_bytes: u64,
    /// In lowercase.
    pub format: String,
    /// The snapshot that has added the file.
    pub snapshot_id: i64,
    pub sequence_number: i64,
    /// One value for each field of the manifest's partition spec.
    pub partition: Vec<Value>,
    pub has_equality_deletes: bool,
    pub referenced_location: Option<String>,
    /// Of a deletion vector.
    pub offset_and_size: Option<(i64, i64)>,
}

#[derive(Clone, Copy)]
struct Record<'a>(&'a [(String, Value)]);

impl<'a> Record<'a> {
    /// `None` if the field is absent or null.
    fn get_value(self, name: &str) -> Option<&'a Value> {
        let (_, value) = self.0.iter().find(|(other, _)| other == name)?;
        Some(value).filter(|value| **value != Value::Null)
    }

    /// iceberg-rust has written zero bytes in place of null.
    fn get_key_metadata(self) -> Option<&'a Value> {
        self.get_value("key_metadata").filter(|value| **value != Value::Bytes(Vec::new()))
    }

    fn get_integer(self, name: &str) -> Option<i64> {
        convert_integer(self.get_value(name)?)
    }

    fn get_string(self, name: &str) -> Option<String> {
        let Value::String(text) = self.get_value(name)? else { return None };
        Some(text.clone())
    }

    fn get_record(self, name: &str) -> Option<Self> {
        let Value::Record(fields) = self.get_value(name)? else { return None };
        Some(Self(fields))
    }
}

pub(super) fn read_manifest_list(reader: &LakeReader, location: &str) -> Result<Vec<Manifest>> {
    let (subject, mut manifests) = (format!("Iceberg manifest list {location:?}"), Vec::new());
    visit_avro_records(reader, &reader.read(location, None)?, &subject, |fields| {
        let record = Record(fields);
        let require_integer = |name| require_field(record.get_integer(name), &subject, name);
        let location =
            require_field(record.get_string("manifest_path"), &subject, "manifest_path")?;
        reject_encryption(record.get_key_metadata(), &location)?;
        reader.keep_memory(2 * (size_of::<Manifest>() + location.len()))?;
        let count_entries = |status| {
            let names = [format!("{status}_files_count"), format!("{status}_data_files_count")];
            usize::try_from(names.iter().find_map(|name| record.get_integer(name))? as i32).ok()
        };
        manifests.push(Manifest {
            location,
            size_bytes: require_integer("manifest_length")? as u64,
            has_deletes: record.get_integer("content").unwrap_or(0) != 0,
            partition_spec_id: require_integer("partition_spec_id")? as i32,
            live_entry_count: ["added", "existing"].map(count_entries).into_iter().sum(),
            snapshot_id: record.get_integer("added_snapshot_id").unwrap_or(0),
            sequence_number: record.get_integer("sequence_number").unwrap_or(0),
        });
        Ok(())
    })?;
    Ok(manifests)
}

impl Manifest {
    pub fn visit_entries(
        &self,
        reader: &LakeReader,
        content: &Bytes,
        mut visit: impl FnMut(Entry) -> Result<()>,
    ) -> Result<()> {
        let subject = format!("Iceberg manifest {:?}", self.location);
        visit_avro_records(reader, content, &subject, |fields| {
            let record = Record(fields);
            if require_field(record.get_integer("status"), &subject, "status")? == DELETED_STATUS {
                return Ok(());
            }
            let file = require_field(record.get_record("data_file"), &subject, "data_file")?;
            let require_string = |name| require_field(file.get_string(name), &subject, name);
            let location = require_string("file_path")?;
            reject_encryption(file.get_key_metadata(), &location)?;
            let size_bytes = file.get_integer("file_size_in_bytes");
            let partition = file.get_record("partition").map_or(&[][..], |record| record.0);
            visit(Entry {
                location,
                size_bytes: require_field(size_bytes, &subject, "file_size_in_bytes")? as u64,
                format: require_string("file_format")?.to_lowercase(),
                snapshot_id: record.get_integer("snapshot_id").unwrap_or(self.snapshot_id),
                sequence_number: record
                    .get_integer("sequence_number")
                    .unwrap_or(self.sequence_number),
                partition: partition.iter().map(|(_, value)| value.clone()).collect(),
                has_equality_deletes: file.get_integer("content") == Some(EQUALITY_DELETES_CONTENT),
                referenced_location: file.get_string("referenced_data_file"),
                offset_and_size: (file.get_integer("content_offset"))
                    .zip(file.get_integer("content_size_in_bytes")),
            })
        })
    }
}

impl Entry {
    pub fn create_format_error(&self) -> Error {
        let Self { location, format, .. } = self;
        Error::invalid_argument(format!(
            "Iceberg file {location:?} has the format {format}, and vlake reads only Parquet"
        ))
    }
}

/// `value_type` is the column's current type, to which the stored one may have been promoted.
pub(super) fn convert_partition_value(value: &Value, value_type: &Type) -> Option<PartitionValue> {
    use PrimitiveType as Kind;
    let convert_time = |units_per_microsecond: i64| match value {
        Value::Int(day) => {
            i64::from(*day).checked_mul(MICROSECONDS_PER_DAY * units_per_microsecond)
        }
        _ => convert_integer(value),
    };
    let Type::Primitive(primitive_type) = value_type else { return None };
    Some(match (primitive_type, value) {
        (_, Value::Boolean(value)) => PartitionValue::Bool(*value),
        (_, Value::String(text)) => PartitionValue::String(text.clone()),
        (_, Value::Uuid(uuid)) => PartitionValue::String(uuid.to_string()),
        (Kind::Uuid, _) => PartitionValue::String(
            apache_avro::Uuid::from_slice(&convert_bytes(value)?).ok()?.to_string(),
        ),
        (Kind::Float, Value::Float(value)) => PartitionValue::Float32(*value),
        (_, Value::Float(value)) => PartitionValue::Float((*value).into()),
        (_, Value::Double(value)) => PartitionValue::Float(*value),
        (Kind::Int, _) => PartitionValue::Int32(convert_integer(value)?.try_into().ok()?),
        (Kind::Long, _) => PartitionValue::Int(convert_integer(value)?),
        (Kind::Date, _) => PartitionValue::Date(convert_integer(value)?.try_into().ok()?),
        (Kind::Time, _) => PartitionValue::Time(convert_integer(value)?),
        (kind @ (Kind::Timestamp | Kind::Timestamptz), _) => {
            PartitionValue::Timestamp(convert_time(1)?, *kind == Kind::Timestamptz)
        }
        (kind @ (Kind::TimestampNs | Kind::TimestamptzNs), _) => {
            PartitionValue::TimestampNanos(convert_time(1000)?, *kind == Kind::TimestamptzNs)
        }
        (Kind::Decimal { precision, scale }, _) => {
            let bytes = convert_bytes(value)?;
            let sign = i128::from(*bytes.first()? as i8) >> 7;
            let unscaled = bytes.iter().fold(sign, |sum, byte| sum << 8 | i128::from(*byte));
            PartitionValue::Decimal(unscaled, *precision, *scale)
        }
        _ => PartitionValue::Binary(convert_bytes(value)?),
    })
}

/// `key` is the encryption key of the file at `location`.
pub(super) fn reject_encryption<T>(key: Option<T>, location: &str) -> Result<()> {
    key.map_or(Ok(()), |_| {
        Err(Error::invalid_argument(format!(
            "Iceberg file {location:?} uses table encryption, which vlake does not support"
        )))
    })
}

fn require_field<T>(value: Option<T>, subject: &str, name: &str) -> Result<T> {
    value.ok_or_else(|| Error::invalid_argument(format!("a record of {subject} lacks {name}")))
}

fn convert_integer(value: &Value) -> Option<i64> {
    match *value {
        Value::Int(value) => Some(value.into()),
        Value::Long(value) => Some(value),
        _ => None,
    }
}

fn convert_bytes(value: &Value) -> Option<Vec<u8>> {
    let Value::Bytes(bytes) = value else { return None };
    Some(bytes.clone())
}
