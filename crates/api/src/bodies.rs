//! The JSON bodies of routes that concern the site itself.

use std::num::NonZeroUsize;

use format::Name;
use jiff::Timestamp;
use rpc::Peer;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Credential, Role};

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Empty {}

/// Picks one of a flock's snapshots.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// By default, the flock's present state.
    #[schema(value_type = Option<String>)]
    #[param(value_type = Option<String>)]
    pub snapshot: Option<Name>,
}

/// Which state of a flock to export.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportRequest {
    /// By default, the flock's present state.
    #[schema(value_type = Option<String>)]
    pub snapshot: Option<Name>,
    /// Accepts a state with holes, which its maps show as zeros.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub partial: bool,
    /// A repeat exports the snapshot that the first request took of a running flock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
}

/// Where a site's API is served.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Urls {
    pub urls: Vec<String>,
    /// Changes each time that the site's catalog is restored.
    #[serde(default)]
    pub epoch: u64,
    /// The least time that has passed since then.
    #[serde(default)]
    pub restored_ms_ago: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct GcRequest {
    /// From `/v1/urls`. The request fails if the site has been restored since, so it is safe to repeat.
    #[serde(default)]
    pub epoch: Option<u64>,
    /// Lets go of the other histories of the site that `status` names. It takes an admin.
    #[serde(default)]
    pub dismiss_forks: bool,
    #[serde(default)]
    pub request_id: Option<String>,
}

/// What other sites and new nodes need to know about a site.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SiteInfo {
    #[schema(value_type = String)]
    pub name: Name,
    pub ca_pem: String,
    /// Each link node's `name`, and the `address` at which other sites reach it.
    #[schema(value_type = Vec<Object>)]
    pub link_nodes: Vec<Peer>,
    /// The hashes of its nodes' keys, by the nodes' names. No other key speaks for it.
    #[serde(default)]
    #[schema(value_type = Option<Object>)]
    pub keys: Option<catalog::keys::NodeKeys>,
    /// The other sites in its list. A request to pair must pass them on unchanged.
    #[serde(default)]
    #[schema(value_type = Object)]
    pub sites: flock::Sites,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub site: String,
    #[serde(flatten)]
    pub health: site::Health,
    #[serde(flatten)]
    pub setbacks: flock::Setbacks,
    pub link: LinkStatus,
    pub collection: collect::Status,
    #[serde(default)]
    pub imports: Vec<flock::OpenImport>,
}

impl Status {
    /// For a site with a storage node that has under 15% of its space free, as in packaging/alerts.yml.
    pub fn space_warning(&self) -> Option<String> {
        let free = |node: &&site::NodeHealth| node.free_bytes as f64 / node.capacity_bytes as f64;
        let stores = self.health.nodes.iter().filter(|node| node.capacity_bytes > 0);
        let fullest =
            stores.min_by(|a, b| free(a).total_cmp(&free(b))).filter(|it| free(it) < 0.15)?;
        let (name, percent) = (&fullest.name, 100. * (1. - free(&fullest)));
        Some(format!(
            "space is running out, and {name} is {percent:.0}% full; prune snapshots and run `gc`, or \
             join storage nodes"
        ))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LinkStatus {
    pub paired: Vec<Pair>,
    /// The latest round trip to a paired site, if any answers.
    pub round_trip_ms: Option<f64>,
    /// Counted since the link nodes started.
    pub classes: Vec<ClassUse>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClassUse {
    /// `demand`, `boot` or `bulk`.
    pub class: String,
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

/// Another site that this one trusts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Pair {
    pub site: String,
    /// The most that bulk traffic from there to here may use.
    pub cap_bits_per_s: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PairRequest {
    /// What the other site answers to `GET /v1/site`.
    pub site: SiteInfo,
    /// Accepts a CA that differs from the one on record for that name.
    #[serde(default)]
    pub replace: bool,
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UnpairRequest {
    /// The other site is gone for good, so it is not asked, and flocks that need it are stranded.
    #[serde(default)]
    pub force: bool,
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResumeRequest {
    /// Required. No other site has failed this one over.
    #[serde(default)]
    pub force: bool,
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CapRequest {
    /// With none, the cap is lifted.
    pub bits_per_s: Option<u64>,
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LimitsRequest {
    pub moves: Option<u32>,
    pub copies: Option<u32>,
    pub request_id: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeAction {
    /// Moves its data to other nodes.
    Drain,
    /// Lets it be down for a while without its data being moved.
    Maintain,
    /// Ends maintenance or a drain.
    Activate,
    /// Forgets it, once it holds no data.
    Remove,
    /// Forgets it even though it holds data, which is then copied from other nodes.
    ForceRemove,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeRequest {
    pub action: NodeAction,
    pub request_id: Option<String>,
}

/// Creates a credential in the request's project, or with none for the whole site.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CredentialRequest {
    #[schema(value_type = String)]
    pub name: Name,
    pub role: Role,
    /// By default it never expires.
    pub valid_for_s: Option<u32>,
    /// At least 32 random characters. With the same one, a repeat is harmless. By default the site
    /// makes one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// A repeat by the same caller gets the token that the site made the first time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewCredential {
    #[serde(flatten)]
    pub credential: Credential,
    /// Only if the site made it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CredentialList {
    pub credentials: Vec<Credential>,
    /// Absent on the last page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<String>,
}

/// The body of a change that needs nothing but its path.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Once {
    pub request_id: Option<String>,
}

/// One request in the audit log.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    #[schema(value_type = String, format = DateTime)]
    pub at: Timestamp,
    /// The credential's name.
    pub credential: String,
    pub role: Role,
    /// The project that the credential is limited to.
    pub credential_project: Option<String>,
    /// The client's, or its proxy's.
    pub address: String,
    /// The project that the request worked in.
    pub project: Option<String>,
    pub path: String,
    /// The names, numbers and flags of the request, and the job or snapshot that it made.
    pub details: String,
    /// `ok` or a failure's code. `null` while it runs, and for good if its client or node went away.
    pub outcome: Option<String>,
}

/// Give one of the two.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct BackupForm {
    /// The public half of a `backup_key`, which the backup is encrypted to.
    pub key: Option<String>,
    /// Send it unencrypted, with the key of the site's authority in the clear.
    #[serde(default)]
    #[param(required = false)]
    pub plain: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AuditSearch {
    /// Only entries that have each of these words, or parts of words.
    pub text: Option<String>,
    /// Only those of the credential with this name.
    pub credential: Option<String>,
    #[param(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
    /// The most to return. By default 100.
    #[param(value_type = Option<usize>, minimum = 1)]
    pub limit: Option<NonZeroUsize>,
    /// The `next` of the page before, which held later entries.
    pub before: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditLog {
    /// Oldest first.
    pub entries: Vec<AuditEntry>,
    /// Absent if no earlier entry matches.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<String>,
}
