//! Tells holders which writes all of them have, so that they need not offer those to each other.
//!
//! A write returns on two copies. Its last answers are awaited here, and the news rides in whatever
//! call next goes to each holder. If it is late or lost, the holders make their offers.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;

use super::ballot::Vote;
use super::remote::{Outcome, Remote, Replied};
use crate::wire::{RoundId, Version};

/// While it waits, queues cannot shed the round's third copies.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// A round whose every holder has said yes, or has yet to reply.
pub(super) struct Unopposed {
    pub id: RoundId,
    pub version: Version,
    pub holders: Vec<Arc<Remote>>,
    pub replies_due: usize,
}

impl Unopposed {
    pub fn follow(self, mut replies: mpsc::UnboundedReceiver<(usize, Replied)>) {
        let is_yes = |outcome: &Outcome| matches!(outcome, Outcome::Voted(Vote::Yes));
        tokio::spawn(tokio::time::timeout(WAIT_MAX, async move {
            for _ in 0..self.replies_due {
                let Some((_, Ok((version, outcomes)))) = replies.recv().await else { return };
                if version != self.version || !outcomes.iter().all(is_yes) {
                    return;
                }
            }
            self.holders.iter().for_each(|holder| holder.report_copied(self.id));
        }));
    }
}
