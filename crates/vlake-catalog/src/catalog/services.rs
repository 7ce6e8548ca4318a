//! Routes each call of a peer to the table that it names.

use std::future::ready;

use vlake_cluster::Cluster;
use vlake_core::SlowStorePolicy;

use crate::commit::forwarding::forward::COMMIT;
use crate::commit::open_writes::LIST_OPEN_WRITES;
use crate::commit::waiters::CONFIRM;
use crate::commit::write_permit::{ADMIT, RELEASE};
use crate::reader::entry_locks::EXPECT_PUT;
use crate::reader::peers::{ANNOUNCE, PROBE};
use crate::{Catalog, Table};

pub(super) fn register_services(cluster: &Cluster, catalog: &Catalog) {
    let get_catalog = catalog.create_weak_accessor();
    let find_table = {
        let get_catalog = get_catalog.clone();
        move |name: &str| get_catalog().map(|catalog| catalog.find_open_table(name))
    };

    let find = find_table.clone();
    cluster.register(&EXPECT_PUT, move |(name, id)| {
        ready(find(&name).map(|table| table.iter().for_each(|table| table.expect_put(id))))
    });
    let find = find_table.clone();
    cluster.register(&CONFIRM, move |(name, id, numbers)| {
        let confirm = |table: Table| table.committer.waiters.confirm_entry(id, numbers);
        ready(find(&name).map(|table| table.map(confirm).unwrap_or_default()))
    });
    let find = find_table.clone();
    cluster.register(&LIST_OPEN_WRITES, move |name: String| {
        let list_writes = |table: Table| table.committer.open_writes.list_writes();
        ready(find(&name).map(|table| table.map(list_writes).unwrap_or_default()))
    });
    cluster.register(&RELEASE, move |(name, id, is_link_full)| {
        let table = find_table(&name);
        async move {
            if let Some(table) = table? {
                table.committer.window.lock().release_permit(id, is_link_full);
            }
            Ok(())
        }
    });

    let get = get_catalog.clone();
    cluster.register(&COMMIT, move |(name, submission, deadline, claim_entry)| {
        let catalog = get();
        async move {
            let catalog = catalog?;
            let commit = deadline.run_operation("forwarded commit", async {
                let table = catalog.open_log(&name).await?;
                table.commit_for_peer(submission, deadline, claim_entry).await
            });
            SlowStorePolicy::new(&catalog.inner.objects.environment, false).attach(commit).await
        }
    });
    let get = get_catalog.clone();
    cluster.register(&ADMIT, move |(name, id, size_bytes, max_wait)| {
        let catalog = get();
        async move {
            let table = catalog?.open_log(&name).await?;
            Ok(table.grant_permit(id, size_bytes, max_wait).await)
        }
    });
    let get = get_catalog.clone();
    cluster.register(&ANNOUNCE, move |(name, update, writer)| {
        let table = get().map(|catalog| catalog.insert_table(&name));
        async move { table?.apply_announcement(update, writer).await }
    });
    cluster.register(&PROBE, move |(name, known)| {
        let catalog = get_catalog();
        async move {
            let table = catalog?.open_log(&name).await?;
            table.refresh_head().await?;
            Ok(table.create_update(known))
        }
    });
}
