//! Asking the storage nodes to vouch, and no more of them than it takes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rpc::Peer;
use tokio::time::timeout;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::roster::Vouchers;
use super::witness::{Refusal, Vouch};
use crate::Catalog;

/// Its own connection, so that no chunk delays a commit.
pub(super) const LANE: u8 = 34;
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// After this much silence, twice as many nodes are asked.
const PATIENCE: Duration = Duration::from_millis(10);

/// The nodes to ask, in order. Those that sufficed last time come first.
#[derive(Default)]
pub struct Panel {
    peers: Vec<Peer>,
    sufficed: usize,
}

impl Panel {
    /// This node first, and the others in an order of its own, which mixes racks and spreads the load.
    pub fn new(catalog: &Catalog, peers: impl IntoIterator<Item = Peer>) -> Self {
        let me = catalog.endpoint().name();
        let (mut peers, seed) =
            (Vec::from_iter(BTreeSet::from_iter(peers)), xxh3_64(me.as_bytes()));
        peers.sort_by_key(|peer| (peer.name != *me, xxh3_64_with_seed(peer.name.as_bytes(), seed)));
        Self { peers, sufficed: 0 }
    }

    /// Whether enough of the `vouchers` vouch from now on.
    pub async fn ask(&mut self, catalog: &Catalog, vouchers: &Vouchers) -> bool {
        let request = Vouch { epoch: vouchers.roster.version.epoch, roster: None, seating: None };
        self.round(catalog, &request, |keys| vouchers.accept(keys)).await
    }

    /// As [`Self::ask`], and each first stores the new roster.
    pub async fn hand_out(&mut self, catalog: &Catalog, vouchers: &Vouchers) -> bool {
        self.round(catalog, &Vouch::storing(&vouchers.roster), |keys| vouchers.accept(keys)).await
    }

    /// Whether those that vouch, each with its key, come to be `enough`.
    pub(super) async fn round(
        &mut self,
        catalog: &Catalog,
        request: &Vouch,
        enough: impl Fn(&BTreeMap<Name, u64>) -> bool,
    ) -> bool {
        let (mut keys, mut willing) = (BTreeMap::new(), Vec::new());
        {
            let peers = &self.peers;
            let ask = async |at: usize| (at, catalog.ask_to_vouch(&peers[at], request).await);
            let (mut unasked, mut calls) = ((0..peers.len()).map(&ask), FuturesUnordered::new());
            calls.extend(unasked.by_ref().take(self.sufficed));
            while !((keys.len() >= self.sufficed || unasked.len() == 0) && enough(&keys)) {
                match timeout(PATIENCE, calls.next()).await {
                    Ok(Some((at, Some(key)))) => {
                        keys.insert(peers[at].name.clone(), key);
                        willing.push(at);
                    }
                    Ok(None) if unasked.len() == 0 => return false,
                    Ok(_) => calls.extend(unasked.next()),
                    Err(_) => {
                        let asked = peers.len() - unasked.len();
                        calls.extend(unasked.by_ref().take(asked));
                    }
                }
            }
        }
        willing.sort_unstable();
        willing.iter().enumerate().for_each(|(place, &at)| self.peers.swap(place, at));
        self.sufficed = keys.len();
        true
    }
}

impl Catalog {
    pub(crate) async fn ask_to_vouch(&self, peer: &Peer, request: &Vouch) -> Option<u64> {
        let answer = if peer.name == *self.endpoint().name() {
            self.vouch(request).await
        } else {
            self.endpoint().call_on(LANE, peer, request, CALL_TIMEOUT).await.ok()?
        };
        if let Err(Refusal::HasPromised(later)) = answer
            && self.may_follow(peer, later).await
        {
            self.note_restore(later);
        }
        answer.ok()
    }
}
