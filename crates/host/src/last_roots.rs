//! Ending a flock's launches with one commit, however many hosts it has.
//!
//! Each host stores its disks' last roots and hands them in. Whatever goes wrong from there on, a host detaches
//! by itself or its disks are fenced, as in any [release](Hosts::release). See journal/commits-of-a-move.md.

use std::time::Duration;

use disk::{LastRoot, Receipt};
use format::Name;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::client::{SHORT_PATIENCE, by_host};
use crate::record::VmId;
use crate::{Assignment, HostError, Hosts};

/// Hosts that hand in within this time of the first share its commit. A later one holds up none of them.
const GATHER_TIME: Duration = Duration::from_millis(250);

/// As [`End`](crate::wire::End), but the disks wait for a [`Settle`].
#[derive(Serialize, Deserialize)]
pub(crate) struct HandIn(pub Vec<VmId>);

rpc::method!(HandIn, "host.hand_in.v1" -> Vec<Ending>);

#[derive(Serialize, Deserialize)]
pub enum Ending {
    Stored(Vec<LastRoot>),
    Over { is_detached: bool },
}

/// Answers, for each, whether its disks were detached. One without a receipt tries that by itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct Settle(pub Vec<(VmId, Vec<Receipt>)>);

rpc::method!(Settle, "host.settle.v1" -> Vec<bool>);

/// One host's answer.
struct Share<'a> {
    host: Name,
    stored: Vec<(&'a Assignment, Vec<LastRoot>)>,
    undetached: Vec<&'a Assignment>,
}

impl Hosts {
    /// As [`Self::release`], for assignments that the caller has just withdrawn.
    #[rpc::boxed]
    pub async fn release_together(&self, vms: &[Assignment]) -> Result<(), HostError> {
        let hosts = by_host(vms, |vm| vm.host.clone());
        // One host's disks share commits anyway.
        if hosts.len() < 2 {
            return self.release(vms).await;
        }
        let count = hosts.len();
        let asked = FuturesUnordered::new();
        hosts.into_iter().for_each(|(host, vms)| asked.push(self.hand_in(host, vms)));
        let batches = stream::unfold(asked, |mut asked| async move {
            let mut batch = vec![asked.next().await?];
            let gather = async {
                while let Some(share) = asked.next().await {
                    batch.push(share);
                }
            };
            _ = tokio::time::timeout(GATHER_TIME, gather).await;
            Some((batch, asked))
        });
        let ending =
            batches.map(|batch| self.settle(batch).boxed()).buffer_unordered(count).concat();
        // Not before the calls, or hosts would hear from the catalog first and detach by themselves.
        let (undetached, attachments) = tokio::join!(ending.boxed(), self.withdraw(vms));
        self.fence_all(undetached, &attachments?).await
    }

    async fn hand_in<'a>(&self, host: Name, vms: Vec<&'a Assignment>) -> Share<'a> {
        let request = HandIn(vms.iter().map(|vm| vm.id()).collect());
        let answer = self.call(&host, &request, SHORT_PATIENCE).await.unwrap_or_default();
        let mut endings = answer.into_iter();
        let mut share = Share { host, stored: Vec::new(), undetached: Vec::new() };
        for vm in vms {
            match endings.next() {
                Some(Ending::Stored(roots)) => share.stored.push((vm, roots)),
                Some(Ending::Over { is_detached: true }) => {}
                _ => share.undetached.push(vm),
            }
        }
        share
    }

    /// Returns the VMs whose disks may still be attached.
    async fn settle<'a>(&self, batch: Vec<Share<'a>>) -> Vec<&'a Assignment> {
        let mut roots = Vec::new();
        for share in &batch {
            share.stored.iter().for_each(|(_, own)| roots.extend_from_slice(own));
        }
        let committed = disk::commit_last_roots(self.site.catalog(), &roots).await;
        let (mut receipts, mut calls) = (committed.unwrap_or_default().into_iter(), Vec::new());
        for Share { host, stored, mut undetached } in batch {
            let mut request = Settle(Vec::new());
            for (vm, roots) in &stored {
                request.0.push((vm.id(), receipts.by_ref().take(roots.len()).flatten().collect()));
            }
            calls.push(async move {
                if !stored.is_empty() {
                    let answer = self.call(&host, &request, SHORT_PATIENCE).await;
                    let mut are_detached = answer.unwrap_or_default().into_iter();
                    for (vm, _) in stored {
                        undetached.extend((are_detached.next() != Some(true)).then_some(vm));
                    }
                }
                undetached
            });
        }
        join_all(calls).await.concat()
    }
}
