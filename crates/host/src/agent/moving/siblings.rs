//! Lets a page that several guests of a flock have cross once, whichever hosts they are on.
//!
//! At the source, one host notes where each new page is being sent. At the destination, each host
//! keeps the pages that it got whole, and gives them to the others. Both forget, which costs only bytes.

use std::time::Duration;

use bytes::Bytes;
use memory::Likeness;
use quick_cache::sync::Cache;
use rpc::Method;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// 1 GiB.
const PAGES_MAX: usize = 1 << 18;
/// A page was claimed before any reference to it was made, but may be overtaken on the link.
const OVERTAKEN_WAIT: Duration = Duration::from_secs(5);

/// Says that these pages are about to be sent to host number `holder`. Answers, for each, where one
/// like it was sent before.
#[derive(Serialize, Deserialize)]
pub struct Claim {
    pub job: String,
    pub holder: u16,
    pub keys: Vec<u64>,
}

impl Method for Claim {
    const NAME: &str = "host.move.claim.v1";
    type Reply = Vec<Option<u16>>;
}

#[derive(Serialize, Deserialize)]
pub struct Share {
    pub job: String,
    pub keys: Vec<u64>,
}

impl Method for Share {
    const NAME: &str = "host.move.share.v1";
    type Reply = Vec<Option<Bytes>>;
}

/// One job's, on one host. Pages go by [`memory::key`].
pub struct Siblings {
    /// What this host has sent.
    pub sent: Likeness,
    holders: Cache<u64, u16>,
    pages: Cache<u64, Bytes>,
    /// Outlasts `pages`, so that nobody waits for a page that has come and gone.
    came: Cache<u64, ()>,
    added: Notify,
}

impl Default for Siblings {
    fn default() -> Self {
        let (holders, pages) = (Cache::new(PAGES_MAX), Cache::new(PAGES_MAX));
        let (sent, added) = Default::default();
        Self { sent, holders, pages, came: Cache::new(4 * PAGES_MAX), added }
    }
}

impl Siblings {
    pub fn claim(&self, holder: u16, keys: &[u64]) -> Vec<Option<u16>> {
        let claim = |key: &u64| {
            let earlier = self.holders.get(key);
            if earlier.is_none() {
                self.holders.insert(*key, holder);
            }
            earlier
        };
        keys.iter().map(claim).collect()
    }

    pub fn keep<'a>(&self, pages: impl Iterator<Item = &'a Bytes>) {
        for page in pages {
            let key = memory::key(page);
            self.pages.insert(key, page.clone());
            self.came.insert(key, ());
        }
        self.added.notify_waiters();
    }

    pub async fn share(&self, keys: &[u64]) -> Vec<Option<Bytes>> {
        let (deadline, mut found) = (Instant::now() + OVERTAKEN_WAIT, Vec::new());
        for key in keys {
            found.push(loop {
                let (added, has_come) = (self.added.notified(), self.came.contains_key(key));
                let page = self.pages.get(key);
                if page.is_some() || has_come || timeout_at(deadline, added).await.is_err() {
                    break page;
                }
            });
        }
        found
    }
}
