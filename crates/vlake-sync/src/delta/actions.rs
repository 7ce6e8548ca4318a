//! Extracts the `add` actions from the batches of the kernel's two kinds of scan.

use std::collections::HashMap;
use std::sync::LazyLock;

use delta_kernel::KernelResult;
use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::engine_data::{
    FilteredEngineData, FilteredRowVisitor, GetData, RowIndexIterator, TypedGetData,
};
use delta_kernel::expressions::ColumnName;
use delta_kernel::schema::{DataType, MapType};

/// Where a kind of batch has the fields of an action.
pub(super) type ActionColumns = LazyLock<Vec<ColumnName>>;

pub(super) static SCAN_COLUMNS: ActionColumns =
    LazyLock::new(|| list_columns("", "fileConstantValues."));
pub(super) static COMMIT_COLUMNS: ActionColumns = LazyLock::new(|| list_columns("add.", "add."));

static COLUMN_TYPES: LazyLock<[DataType; 9]> = LazyLock::new(|| {
    let map = MapType::new(DataType::STRING, DataType::STRING, true).into();
    let (string, integer, long) = (DataType::STRING, DataType::INTEGER, DataType::LONG);
    [
        string.clone(),
        long.clone(),
        map,
        string.clone(),
        string,
        integer.clone(),
        integer,
        long.clone(),
        long,
    ]
});

pub(super) struct AddAction {
    /// A URI reference, usually relative to the table.
    pub path: String,
    pub size_bytes: i64,
    pub modification_time: i64,
    /// Without the nulls.
    pub partition_values: HashMap<String, String>,
    pub deletion_vector: Option<DeletionVectorDescriptor>,
}

pub(super) fn extract_actions(
    batch: &FilteredEngineData,
    columns: &'static ActionColumns,
) -> KernelResult<Vec<AddAction>> {
    let mut visitor = ActionVisitor { columns, actions: Vec::new() };
    visitor.visit_rows_of(batch)?;
    Ok(visitor.actions)
}

fn list_columns(prefix: &str, partition_prefix: &str) -> Vec<ColumnName> {
    let vector_names = ["storageType", "pathOrInlineDv", "offset", "sizeInBytes", "cardinality"];
    [format!("{prefix}path"), format!("{prefix}size"), format!("{partition_prefix}partitionValues")]
        .into_iter()
        .chain(vector_names.map(|name| format!("{prefix}deletionVector.{name}")))
        .chain([format!("{prefix}modificationTime")])
        .map(|name| ColumnName::new(name.split('.')))
        .collect()
}

struct ActionVisitor {
    columns: &'static [ColumnName],
    actions: Vec<AddAction>,
}

impl FilteredRowVisitor for ActionVisitor {
    fn selected_column_names_and_types(&self) -> (&'static [ColumnName], &'static [DataType]) {
        (self.columns, &*COLUMN_TYPES)
    }

    fn visit_filtered<'a>(
        &mut self,
        getters: &[&'a dyn GetData<'a>],
        rows: RowIndexIterator<'_>,
    ) -> KernelResult<()> {
        for row in rows {
            let Some(path) = getters[0].get_opt(row, "path")? else { continue };
            let storage_type: Option<&str> = getters[3].get_opt(row, "storageType")?;
            let read_descriptor = |storage_type: &str| {
                let path_or_content: String = getters[4].get(row, "pathOrInlineDv")?;
                DeletionVectorDescriptor::try_new(
                    storage_type.parse()?,
                    path_or_content,
                    getters[5].get_opt(row, "offset")?,
                    getters[6].get(row, "sizeInBytes")?,
                    getters[7].get(row, "cardinality")?,
                )
            };
            self.actions.push(AddAction {
                path,
                size_bytes: getters[1].get(row, "size")?,
                modification_time: getters[8].get_opt(row, "modificationTime")?.unwrap_or(0),
                partition_values: getters[2].get_opt(row, "partitionValues")?.unwrap_or_default(),
                deletion_vector: storage_type.map(read_descriptor).transpose()?,
            });
        }
        Ok(())
    }
}
