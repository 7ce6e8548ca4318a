# An abandoned bulk write becomes visible without an index (open)

- **Found by** the model that [ordered abandoned writes before later ones](pending-upsert-commits-after-503.md), as a cost of that fix.
- **Symptom.** A client disconnects while its large write waits for the index. The next write makes all those rows visible, and searches scan them exactly until they are indexed.
- **Cause.** An abandoned write must take effect before any write that begins later, and that one must not wait for a rebuild.
- **No fix was tried.** Discarding the write would break its resumption with its key, and keeping it pending needs tombstones out of order.
- **Test.** `abandoned_bulk_write_is_indexed_before_it_is_visible` in `vlake-sim`, an expected failure.
