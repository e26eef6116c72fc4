//! Credit as a link node holds it, between borrowing from the pacer and giving it back.

use std::sync::Arc;

use format::Name;
use rpc::{Method, Peer};

use super::LinkNode;
use super::path::{Path, Taken};
use crate::LinkError;
use crate::pace::{Borrow, Enlarge, Grant, Settle, Shrink};

/// Goes back to its lender when dropped.
pub struct Credit {
    node: Arc<LinkNode>,
    lender: Peer,
    from: Name,
    grant: u64,
    pub bytes: u64,
    used_bytes: u64,
    _taken: Taken,
}

impl Credit {
    /// Tells the lender if the piece looks much larger or smaller than the grant.
    pub fn expect(&self, bytes: u64) {
        let (from, grant) = (self.from.clone(), self.grant);
        if bytes > self.bytes * 3 / 2 {
            self.tell(Enlarge { from, grant, extra_bytes: bytes - self.bytes });
        } else if bytes < self.bytes * 2 / 3 {
            self.tell(Shrink { from, grant, spare_bytes: self.bytes - bytes });
        }
    }

    pub fn spend(mut self, bytes: u64) {
        self.used_bytes = bytes;
    }

    fn tell(&self, news: impl Method) {
        let (crew, lender) = (self.node.crew.clone(), self.lender.clone());
        self.node.spawn(async move { _ = crew.call(&lender, &news).await });
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        self.tell(Settle {
            from: self.from.clone(),
            grant: self.grant,
            used_bytes: self.used_bytes,
        });
    }
}

pub async fn borrow(
    node: &Arc<LinkNode>,
    path: &Arc<Path>,
    borrow: Borrow,
) -> Result<Vec<Credit>, LinkError> {
    let (lender, grants) = node.crew.call_first(&borrow).await?;
    let credit = |Grant { id, bytes }| Credit {
        node: node.clone(),
        lender: lender.clone(),
        from: borrow.from.clone(),
        grant: id,
        bytes,
        used_bytes: 0,
        _taken: path.take(borrow.class, bytes),
    };
    Ok(grants?.into_iter().map(credit).collect())
}
