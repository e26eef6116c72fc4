//! The bodies of imports and exports. Those that carry chunks are postcard, the rest JSON.
//!
//! A fingerprint alone grants nothing. Each one that a client passes back comes with a [`Mac`]
//! that the site issued for that import or export, which any API node can check.

use bytes::Bytes;
use flock::{Addition, Committed, Description};
use format::{Fingerprint, Name, Packed, PageRef, Root};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Problem;

/// The most spans in one [`Spans`].
pub const SPANS_MAX: usize = 4;
/// The most branches in one request.
pub const BRANCHES_MAX: usize = 64;
/// The most grants in one read.
pub const GRANTS_MAX: usize = 256;

pub type Mac = [u8; 16];

/// The answer to starting an import.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ImportBegun {
    /// The id of the import, which now takes data.
    Open(String),
    /// An import with the same request id has already been committed.
    Done(Committed),
}

/// The site's word that this import has stored a page and everything below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub page: PageRef,
    pub level: u8,
    pub mac: Mac,
}

/// A disk or a file that has been uploaded whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uploaded {
    pub size: u64,
    pub top: Option<Receipt>,
}

impl Uploaded {
    pub fn root(&self) -> Root {
        Root::new(self.size, self.top.map(|top| top.page))
    }
}

/// Spans of one disk. A span is sent first without chunks, then again with those it needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spans {
    /// The VM and the disk, so that an update can keep what has not changed.
    pub disk: Option<(Name, Name)>,
    pub spans: Vec<Span>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    pub number: u64,
    /// The encoded leaf page, and its fingerprint.
    pub leaf: (Fingerprint, Bytes),
    pub chunks: Vec<(Fingerprint, Packed)>,
    /// For chunks that the site has confirmed earlier in this import, and need not look up again.
    pub vouchers: Vec<Voucher>,
}

/// The site's word that this import may rely on the chunk of the extent at this position.
pub type Voucher = (u16, Mac);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpanReply {
    pub outcome: Outcome,
    pub vouchers: Vec<Voucher>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Stored(Receipt),
    /// Send the span again with the chunks of these extents as well.
    Needs(Vec<u16>),
}

/// A branch to be made over pages of one level, by slot.
pub type NewBranch = Vec<(u8, Receipt)>;

/// Ends an import.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Commit {
    #[schema(value_type = Object)]
    pub description: Description,
    /// One for the top page of each root in the description.
    #[schema(value_type = Vec<Object>)]
    pub receipts: Vec<Receipt>,
    /// For an update: the description has only what is added to the flock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub addition: Option<Addition>,
}

/// Permission to read one chunk or page during an export.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub id: Fingerprint,
    pub mac: Mac,
}

/// A chunk, or a page with a MAC for each of its children.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Granted {
    pub packed: Packed,
    pub children: Vec<Mac>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExportBegun {
    pub id: String,
    pub snapshot: String,
    #[schema(value_type = Object)]
    pub description: Description,
    /// One for the top page of each root in the description.
    #[schema(value_type = Vec<Object>)]
    pub grants: Vec<Grant>,
}

/// Every root in a description, repeated ones too: two roots may share a top page and differ in size.
pub fn roots(description: &Description) -> impl Iterator<Item = Root> {
    let disks = description.images().flat_map(|(_, _, image)| [Some(image.root), image.profile]);
    disks.flatten().chain(description.vms.iter().flat_map(|vm| vm.spec.blobs()))
}

/// Whether a commit may hold this. Only the roots' sizes matter, so a client can ask first.
pub fn check(description: &Description, addition: Option<Addition>) -> Result<(), Problem> {
    let mut alone = description.clone();
    // An addition may start after VMs that only the flock has.
    alone.vms.iter_mut().filter(|_| addition.is_some()).for_each(|vm| vm.spec.after.clear());
    alone.check()?;
    alone.check_runnable()?;
    // A move checks again, with the name of the site that it leaves.
    Ok(alone.check_size("a-long-site-name").map(drop)?)
}
