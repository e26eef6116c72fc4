//! Collection's catalog records.

use catalog::{CatalogError, Record};
use serde::{Deserialize, Serialize};
use site::Site;
use utoipa::ToSchema;

use crate::rules::History;

pub const KEY: &str = "current";

impl Record for History {
    const TABLE: &str = "collection.v1";
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
#[schema(as = CollectionReport)]
pub struct Report {
    pub generation: u64,
    /// Packed bytes deleted, counting every copy.
    pub bytes_freed: u64,
    /// Copies deleted.
    pub chunks_freed: u64,
    /// Distinct map pages walked.
    pub pages_marked: u64,
    /// The open hold that kept this cycle from freeing more, if any.
    pub blocked_by: Option<String>,
    /// Nodes that sat the sweep out, and anything else that an operator should know.
    pub warnings: Vec<String>,
}

/// How collection has been going.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
#[schema(as = CollectionStatus)]
pub struct Status {
    /// The last cycle that ran to its end.
    pub last: Option<Report>,
    #[schema(value_type = Option<String>)]
    pub last_at: Option<jiff::Timestamp>,
    /// Why the newest cycle failed, if it did.
    pub error: Option<String>,
}

impl Record for Status {
    const TABLE: &str = "collection-status.v1";
}

pub async fn status(site: &Site) -> Result<Status, CatalogError> {
    Ok(site.catalog().get(KEY).await?.unwrap_or_default())
}
