//! Writes on a node whose cached head is outdated, because it has missed the latest announcements.

use vlake_catalog::{Catalog, CatalogOptions, IdempotencyKey, Operation};
use vlake_cluster::Role;
use vlake_core::{Environment, ErrorKind, RowId};
use vlake_storage::LatencyProfile;
use vlake_table::Write;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn repeated_key_of_a_dropped_table_is_not_acknowledged() {
    let node = TestNode::start(&[Role::Ingest]).await;
    let (environment, options) = (Environment::for_test(7), CatalogOptions::default());
    // A catalog without a cluster announces nothing.
    let catalog = Catalog::new(environment, node.store.0.clone(), None, options);
    let table = catalog.open_table(TABLE).await.unwrap();
    let (head, ids) = (table.get_cached_head().unwrap(), vec![RowId::Int64(1)]);
    let content_hash = Write::Delete { ids: ids.clone() }.compute_hash();
    let key = IdempotencyKey { key: "key".into(), content_hash };
    let operation = Operation::Delete { ids: ids.clone().into() };
    table.commit_with_key(&head, operation, Some(&key)).await.unwrap();
    catalog.drop_table(TABLE, None).await.unwrap();
    catalog.create_table(TABLE, head.get_settings().clone(), None).await.unwrap();

    node.store.0.set_latency(Some(LatencyProfile::S3));
    let delete = async || node.node.delete(TABLE, ids.clone(), Some(key.key.clone())).await;
    assert_eq!(delete().await.unwrap_err().kind(), ErrorKind::Unavailable);
    assert_eq!(delete().await.unwrap_err().kind(), ErrorKind::IdempotencyKeyReused);
}
