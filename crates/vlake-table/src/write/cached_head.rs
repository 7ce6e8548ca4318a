//! Runs a small write on the cached head, so that it does not wait for a probe of the log.
//!
//! The commit checks the write against the latest state, as it does for any write that was slow. So only a
//! refusal and the receipt of a key, which may be a repeat, can depend on an outdated head. They wait for the probe.
//! See journal/append-request-chain.md.

use std::pin::pin;

use futures::future;
use vlake_catalog::{Receipt, Snapshot, Table};
use vlake_core::{CallTimer, Error, ErrorKind, Result};

use super::{Write, WriteGate, WriteOptions, Writer};

/// The write stays in memory for a second attempt. The upload of a larger one hides the probe's cost.
const MAX_SIZE_BYTES: usize = 256 << 10;

impl Writer {
    pub(super) async fn run_write(
        &self,
        timer: &CallTimer,
        table: &Table,
        write: Write,
        options: WriteOptions,
        gate: &dyn WriteGate,
    ) -> Result<Receipt> {
        // A file with skipped rows records its head, to tell earlier deletes from later ones.
        let is_eligible = write.get_size_bytes().is_some_and(|size| size <= MAX_SIZE_BYTES)
            && !options.skips_null_vectors;
        // The gate's limits are wider until the first generation, which may just have been published.
        let is_settled =
            |head: &Snapshot| head.get_generation().is_some() || head.get_build().is_none();
        let run_steps = |head, write, options| {
            Box::pin(self.run_steps(timer, (table, head), write, options, gate))
        };
        let Some(cached_head) =
            table.find_announced_head().filter(|head| is_eligible && is_settled(head))
        else {
            return run_steps(None, write, options).await;
        };
        let arrived_at = tokio::time::Instant::now();
        let (cached_id, cached_uuid) = (cached_head.get_id(), cached_head.get_uuid());
        // The probe starts now, so that a table which is created during the write does not get it.
        let mut probe = pin!(future::maybe_done(table.get_fresh_head()));
        let result = tokio::select! {
            biased;
            (_, never) = future::join(probe.as_mut(), future::pending()) => never,
            result = run_steps(Some(cached_head), write.clone(), options.clone()) => result,
        };
        let is_final = match &result {
            Ok(_) => options.idempotency_key.is_none(),
            Err(error) if error.kind() == ErrorKind::Overloaded => {
                options.idempotency_key.is_none()
            }
            // The outcome is unknown.
            Err(error) => error.kind() == ErrorKind::Unavailable || error.is_damage(),
        };
        if is_final {
            return result;
        }
        probe.as_mut().await;
        let head = probe.take_output().expect("the probe was awaited");
        if result.as_ref().is_ok_and(|receipt| receipt.snapshot > cached_id) {
            // The commit is this call's, or an earlier call's to a table that was dropped before this one.
            // Neither success nor a refusal is right for both.
            return match head {
                Ok(head) if head.get_uuid() == cached_uuid => result,
                Err(error) if error.is_damage() => Err(error),
                Err(error) if error.kind() != ErrorKind::TableNotFound => {
                    Err(Error::unavailable("cannot read the head after a commit")
                        .with_source(error))
                }
                _ => Err(Error::unavailable(format!(
                    "table {:?} was dropped before or during the write",
                    table.get_name()
                ))),
            };
        }
        let head = head?;
        if head.get_id() == cached_id {
            return result;
        }
        // A pause may have delayed the probe. Otherwise the node had only missed the drop.
        if head.get_uuid() != cached_uuid && table.is_created_after(&head, arrived_at).await? {
            let message = format!("table {:?} was dropped during the write", table.get_name());
            return Err(Error::new(ErrorKind::TableNotFound, message));
        }
        run_steps(Some(head), write, options).await
    }
}
