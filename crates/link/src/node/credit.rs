//! Credit as a link node holds it, between borrowing from the pacer and giving it back.

use std::sync::Arc;

use format::Name;
use rpc::{Method, Peer};

use super::LinkNode;
use crate::LinkError;
use crate::pace::{Borrow, Enlarge, Grant, Settle};

/// Goes back to its lender when dropped.
pub struct Credit {
    node: Arc<LinkNode>,
    lender: Peer,
    from: Name,
    grant: u64,
    pub bytes: u64,
    used_bytes: u64,
}

impl Credit {
    /// Tells the lender if the piece looks much larger than the grant.
    pub fn expect(&self, bytes: u64) {
        if bytes > self.bytes * 3 / 2 {
            self.tell(Enlarge {
                from: self.from.clone(),
                grant: self.grant,
                extra_bytes: bytes - self.bytes,
            });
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

pub async fn borrow(node: &Arc<LinkNode>, borrow: Borrow) -> Result<Vec<Credit>, LinkError> {
    let (lender, grants) = node.crew.call_first(&borrow).await?;
    let credit = |Grant { id, bytes }| Credit {
        node: node.clone(),
        lender: lender.clone(),
        from: borrow.from.clone(),
        grant: id,
        bytes,
        used_bytes: 0,
    };
    Ok(grants?.into_iter().map(credit).collect())
}
