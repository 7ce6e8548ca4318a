//! Orders the creations and drops of a copied store, which can reserve nothing while its log of aliases is
//! inactive, against the changes of aliases after that log's activation.
//!
//! Such a call stores its intent as an object, and then reads the activation. A change of an alias reads the
//! activation, and then lists those objects. So either the call finds the log active and reserves its name, or
//! the change finds its intent. See journal/bugs/aliases/alias-and-table-share-a-name-in-a-copy.md.

use vlake_core::envelope::Format;
use vlake_core::{Deadline, ErrorKind, Result};

use crate::reader::activation::ACTIVATION_DIRECTORY;
use crate::state::aliases::LifecycleIntent;
use crate::state::paths::validate_table_name;
use crate::{Catalog, Operation};

const FORMAT: Format = Format { name: "intent record", magic: *b"VLIR", version: 1 };

fn format_record_directory(name: &str) -> String {
    format!("{ACTIVATION_DIRECTORY}/_intents/{name}")
}

impl Catalog {
    /// Returns the record's path.
    pub(super) async fn record_intent(
        &self,
        name: &str,
        intent: &LifecycleIntent,
    ) -> Result<String> {
        let id = self.inner.objects.environment.generate_id();
        let path = format!("{}/{id:032x}", format_record_directory(name));
        self.get_store().put(&path, FORMAT.encode_tagged(intent)).await.map(|()| path)
    }

    /// Completes the recorded creations of `name`, and prevents its recorded drops.
    pub(super) async fn settle_recorded_intents(
        &self,
        name: &str,
        deadline: Deadline,
    ) -> Result<()> {
        for (path, intent) in self.read_recorded_intents(name).await? {
            match intent {
                LifecycleIntent::Drop => self.fence_drops(name, deadline).await?,
                intent => self.complete_intent(name, Some(&intent)).await?,
            }
            self.get_store().delete(&path).await?;
        }
        Ok(())
    }

    pub(super) async fn complete_recorded_creations(&self, name: &str) -> Result<()> {
        for (_, intent) in self.read_recorded_intents(name).await? {
            self.complete_intent(name, Some(&intent)).await?;
        }
        Ok(())
    }

    /// With their paths.
    async fn read_recorded_intents(&self, name: &str) -> Result<Vec<(String, LifecycleIntent)>> {
        let (store, mut intents) = (self.get_store(), Vec::new());
        if validate_table_name(name).is_err() {
            return Ok(intents);
        }
        for record in store.list_all(&format_record_directory(name)).await? {
            let Some(content) = store.get_or_confirm_absence(&record.path).await? else { continue };
            let intent =
                FORMAT.decode_tagged(&content).map_err(|it| it.with_context(&record.path))?;
            intents.push((record.path, intent));
        }
        Ok(intents)
    }

    async fn fence_drops(&self, name: &str, deadline: Deadline) -> Result<()> {
        let fence = async {
            let table = self.open_log(name).await?;
            let head = table.get_fresh_head().await?;
            table.commit_with_deadline(&head, Operation::FenceDrops, None, deadline).await
        };
        match fence.await {
            Err(error) if error.kind() != ErrorKind::TableNotFound => Err(error),
            _ => Ok(()),
        }
    }
}
