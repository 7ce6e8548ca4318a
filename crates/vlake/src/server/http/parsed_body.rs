//! Reserves the memory of what a handler parses from a JSON body, before it is parsed.

use bytes::Bytes;
use vlake_core::{Deadline, Error, ErrorKind, Priority, Result};

use super::Services;
use super::body::{
    CallKind, RESERVATION_TIMEOUT, RequestBody, ReservedContent, SMALL_BODY_SIZE_BYTES,
    reserve_memory,
};
use super::json_size::estimate_parsed_bytes;

impl RequestBody {
    /// A body without a reservation counts as a part of its connection. The limit on the number of searches
    /// bounds the small ones, and the decoding of rows has its own budget.
    pub fn needs_parsing_memory(&self, kind: CallKind) -> bool {
        let is_small_search = kind == CallKind::Search && self.is_small();
        self.reservation.is_some() && kind != CallKind::Rows && !is_small_search
    }

    fn is_small(&self) -> bool {
        self.content.len() <= SMALL_BODY_SIZE_BYTES
    }

    /// Replaces the reservation, which follows from the body's size, by one that follows from its content.
    ///
    /// What exceeds the budget of bodies comes from that of decoding. A handler that held some of that and needed
    /// more would wait for itself. So it ends with the content, except for a delete, which decodes nothing.
    pub async fn reserve_parsing_memory<F: Future<Output = bool>>(
        mut self,
        services: &Services,
        call: &str,
        is_committed: impl Fn() -> F,
    ) -> Result<Self> {
        let (content, job_call) = (self.content.clone(), call.to_owned());
        let estimate = move || estimate_parsed_bytes(&content, &job_call);
        let parsed_bytes = match self.is_small() {
            true => estimate(),
            false => services.compute.run(Priority::Foreground, estimate).await,
        }?;
        let peak_bytes = CallKind::Rows.estimate_memory_bytes(self.content.len()) + parsed_bytes;
        // A large body is freed once it is parsed.
        let held_bytes = if self.is_small() { peak_bytes } else { parsed_bytes };

        let Some(mut reservation) = self.reservation.take().and_then(|it| it.take()) else {
            return Ok(self);
        };
        let (_, decoding_budget) = services.node.get_write_resources();
        let capacity_bytes = reservation.get_capacity_bytes();
        let max_peak_bytes = capacity_bytes + decoding_budget.get_capacity_bytes();
        let is_delete = call == "delete";
        check_memory(peak_bytes, max_peak_bytes)?;
        check_memory(held_bytes, if is_delete { max_peak_bytes } else { capacity_bytes })?;

        reserve_memory(&mut reservation, peak_bytes, &is_committed).await?;
        reservation.shrink_to(peak_bytes);
        self.reservation = Some(reservation.into());
        if peak_bytes > capacity_bytes {
            let deadline = Deadline::expire_after(RESERVATION_TIMEOUT);
            let size_bytes = peak_bytes - capacity_bytes;
            let _reservation =
                decoding_budget.reserve_until(deadline, size_bytes, "the body").await?;
            if held_bytes > capacity_bytes {
                self.excess_reservation = Some(_reservation);
            } else {
                let content = ReservedContent { content: self.content, _reservation };
                self.content = Bytes::from_owner(content);
            }
        }
        Ok(self)
    }
}

fn check_memory(size_bytes: usize, max_size_bytes: usize) -> Result<()> {
    if size_bytes <= max_size_bytes {
        return Ok(());
    }
    let message = format!(
        "the values of the body need {size_bytes} bytes of memory, and this node's --memory-limit \
         leaves {max_size_bytes} for them: send fewer in one request"
    );
    Err(Error::new(ErrorKind::TooLarge, message))
}
