//! The fields of an Iceberg metadata file that a sync uses, for format versions 1 to 3.

use std::collections::HashMap;
use std::sync::Arc;

use apache_avro::Uuid;
use serde::Deserialize;
use serde::de::Error as _;
use serde_json::{Error, Value, json};

use super::schema::Schema;
use crate::listing::compute_hash;

const MAX_FORMAT_VERSION: u32 = 3;
const NAME_MAPPING_PROPERTY: &str = "schema.name-mapping.default";
/// Writers use it, null or no field for a table without a snapshot.
const NO_SNAPSHOT_ID: i64 = -1;

pub(super) struct TableMetadata {
    /// In lowercase. It is nil if a table of format version 1 has none.
    pub uuid: String,
    pub location: String,
    /// The current schema, and then the others from the newest to the oldest.
    pub schemas: Vec<Arc<Schema>>,
    /// Of the current schema and the name mapping.
    pub schema_hash: u64,
    /// As JSON text.
    pub name_mapping: Option<String>,
    /// By the id of their partition spec.
    pub partition_fields: HashMap<i32, Vec<PartitionField>>,
    pub current_snapshot_id: Option<i64>,
    snapshots: Vec<Snapshot>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Snapshot {
    snapshot_id: i64,
    pub manifest_list: String,
    /// The encryption key of the manifest list.
    pub key_id: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct PartitionField {
    source_id: Option<i32>,
    /// Format version 3 may have it in place of `source_id`.
    source_ids: Option<Vec<i32>>,
    transform: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct PartitionSpec {
    spec_id: i32,
    fields: Vec<PartitionField>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct MetadataJson {
    format_version: u32,
    table_uuid: Option<String>,
    location: String,
    schemas: Option<Vec<Value>>,
    current_schema_id: Option<i32>,
    /// Format version 1 may have it in place of `schemas`.
    schema: Option<Value>,
    partition_specs: Option<Vec<PartitionSpec>>,
    /// Format version 1 may have it in place of `partition_specs`.
    partition_spec: Option<Vec<PartitionField>>,
    properties: Option<HashMap<String, String>>,
    current_snapshot_id: Option<i64>,
    snapshots: Option<Vec<Snapshot>>,
}

impl TableMetadata {
    pub fn parse_json(json: Value) -> Result<Self, Error> {
        let json: MetadataJson = serde_json::from_value(json)?;
        if !(1..=MAX_FORMAT_VERSION).contains(&json.format_version) {
            return Err(Error::custom(format!(
                "format-version is {}, and vlake reads 1 to {MAX_FORMAT_VERSION}",
                json.format_version
            )));
        }
        let mut schemas = json.schemas.unwrap_or_default();
        let current_schema = (json.current_schema_id)
            .and_then(|id| schemas.iter().position(|schema| schema["schema-id"] == id))
            .map(|index| schemas.swap_remove(index))
            .or(json.schema.filter(|_| json.format_version == 1))
            .ok_or_else(|| Error::custom("no schema has the current-schema-id"))?;
        let name_mapping = json.properties.and_then(|mut it| it.remove(NAME_MAPPING_PROPERTY));
        let columns = json!({"type": "struct", "fields": current_schema["fields"]}).to_string();
        let parse_schema = |schema| serde_json::from_value::<Schema>(schema).map(Arc::new);
        let mut schemas: Vec<_> =
            schemas.into_iter().map(parse_schema).collect::<Result<_, _>>()?;
        schemas.sort_by_key(|schema| std::cmp::Reverse(schema.id));
        schemas.insert(0, parse_schema(current_schema)?);

        let uuid = json.table_uuid.as_deref().map_or(Ok(Uuid::nil()), Uuid::parse_str);
        let metadata = Self {
            uuid: uuid.map_err(|error| Error::custom(format!("table-uuid: {error}")))?.to_string(),
            location: json.location.trim_end_matches('/').to_owned(),
            schemas,
            schema_hash: compute_hash(&(columns, &name_mapping)),
            name_mapping,
            partition_fields: match json.partition_specs {
                Some(specs) => specs.into_iter().map(|spec| (spec.spec_id, spec.fields)).collect(),
                None => [(0, json.partition_spec.unwrap_or_default())].into(),
            },
            current_snapshot_id: json.current_snapshot_id.filter(|id| *id != NO_SNAPSHOT_ID),
            snapshots: json.snapshots.unwrap_or_default(),
        };
        // Otherwise the version would pass for an empty one.
        match metadata.current_snapshot_id.filter(|id| metadata.find_snapshot(*id).is_none()) {
            Some(id) => Err(Error::custom(format!("no snapshot has current-snapshot-id {id}"))),
            None => Ok(metadata),
        }
    }

    pub fn get_current_schema(&self) -> &Schema {
        &self.schemas[0]
    }

    pub fn find_snapshot(&self, id: i64) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.snapshot_id == id)
    }
}

impl PartitionField {
    /// The id of the column whose unchanged value the partition has.
    pub fn get_identity_column_id(&self) -> Option<i32> {
        let source_id = self.source_id.or_else(|| self.source_ids.as_ref()?.first().copied());
        source_id.filter(|_| self.transform == "identity")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fields that format version 1 requires, and `changes`.
    fn parse_metadata(changes: Value) -> Result<TableMetadata, Error> {
        let mut json = json!({
            "format-version": 1,
            "location": "s3://lake/items/",
            "last-column-id": 1,
            "schema": {"type": "struct", "fields": [{"id": 1, "name": "id", "type": "long"}]},
            "partition-spec": [{"name": "id", "transform": "identity", "source-id": 1}],
            "current-snapshot-id": -1,
        });
        json.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        TableMetadata::parse_json(json)
    }

    #[test]
    fn format_version_1_needs_no_uuid_and_no_list_of_schemas_or_specs() {
        let metadata = parse_metadata(json!({})).unwrap();
        assert_eq!(metadata.uuid, super::super::lineage::NIL_UUID);
        assert_eq!((&*metadata.location, metadata.current_snapshot_id), ("s3://lake/items", None));
        assert!(metadata.get_current_schema().columns.has_field("id"));
        assert_eq!(metadata.partition_fields[&0][0].get_identity_column_id(), Some(1));
    }

    #[test]
    fn identity_partition_may_name_its_column_in_source_ids() {
        let spec = json!({"spec-id": 0, "fields": [{"transform": "identity", "source-ids": [1]}]});
        let metadata = parse_metadata(json!({"partition-specs": [spec]})).unwrap();
        assert_eq!(metadata.partition_fields[&0][0].get_identity_column_id(), Some(1));
    }

    #[test]
    fn inconsistent_or_unsupported_metadata_is_refused_with_its_field() {
        for (changes, field) in [
            (json!({"format-version": 4}), "format-version"),
            (
                json!({"format-version": 2, "schemas": [], "current-schema-id": 0}),
                "current-schema-id",
            ),
            (json!({"current-snapshot-id": 7}), "current-snapshot-id"),
            (json!({"table-uuid": "items"}), "table-uuid"),
            (json!({"snapshots": [{"snapshot-id": 7, "manifests": []}]}), "manifest-list"),
        ] {
            let error = parse_metadata(changes).err().expect(field);
            assert!(error.to_string().contains(field), "{error}");
        }
    }
}
