//! Where to dial the nodes whose host names fail.
//!
//! The node's folder has a copy of the list, since it must reach the catalog before it can read it there.

use std::collections::BTreeMap;

use catalog::{Catalog, Node, reach};

use crate::Folder;

/// Gives the endpoint the saved list at once, and then keeps both up to date.
pub(crate) fn follow(folder: Folder, catalog: Catalog) {
    let mut known = folder.last_addresses().unwrap_or_default();
    catalog.endpoint().set_last_addresses(known.clone());
    tokio::spawn(async move {
        let mut members = catalog.members_loaded().await;
        loop {
            // A restored record may lack what its node had published.
            let entry = |node: &Node| {
                let address = node.fitness.last_address.as_ref().or(known.get(&node.name))?;
                reach::has_host_name(&node.peer()).then(|| (node.name.clone(), address.clone()))
            };
            let now = BTreeMap::from_iter(members.borrow_and_update().nodes().filter_map(entry));
            if now != known {
                known = now;
                catalog.endpoint().set_last_addresses(known.clone());
                if let Err(error) = folder.save_last_addresses(&known) {
                    tracing::warn!("cannot record the nodes' addresses: {error:#}");
                }
            }
            if members.changed().await.is_err() {
                return;
            }
        }
    });
}
