//! Keeps this node's release in its catalog record, where it can be read while the node is down.

use std::time::Duration;

use catalog::{Catalog, CatalogError, Node, Txn};
use format::Name;
use rpc::Release;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// It keeps watch, since a node of 0.5.0 drops the field from any record that it changes.
pub async fn publish(catalog: Catalog, me: Name) {
    let (mut members, me) = (catalog.members(), &me);
    let record = |tx: Txn| async move {
        if let Some(node) = tx.get::<Node>(me).await?.filter(Node::is_behind) {
            tx.put(me, &Node { release: Release::CURRENT.number(), ..node });
        }
        Ok::<_, CatalogError>(())
    };
    while members.wait_for(|members| members.get(me).is_some_and(Node::is_behind)).await.is_ok() {
        if let Err(error) = catalog.transact(record).await {
            tracing::debug!(%error, "cannot record this node's release yet");
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
