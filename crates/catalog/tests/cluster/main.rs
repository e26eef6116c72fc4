//! Whole catalogs on real sockets and disks.

mod backup;
mod epochs;
mod faults;
mod members;
mod transactions;

use std::time::Duration;

use catalog::{Catalog, CatalogError, Record};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Count(u64);

impl Record for Count {
    const TABLE: &'static str = "count";
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Text(String);

impl Record for Text {
    const TABLE: &'static str = "text";
}

async fn increment(catalog: &Catalog, key: &str) -> Result<u64, CatalogError> {
    catalog
        .transact(|tx| async move {
            let next = tx.get::<Count>(key).await?.map_or(1, |count| count.0 + 1);
            tx.put(key, &Count(next));
            Ok(next)
        })
        .await
}

async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("it happens within a minute")
}
