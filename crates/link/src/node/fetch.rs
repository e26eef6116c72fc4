//! Gets a set of chunks here, however many trips and other people's claims that takes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use format::{Fingerprint, Packed};
use futures::future::join_all;
use site::Holder;

use super::{Job, LinkNode};
use crate::calls::Join;
use crate::metrics::timed;
use crate::schedule::{Rank, Tier, Want};
use crate::wire::{Disk, SHORT_BYTES_MAX};
use crate::{Class, LinkError, site_for};

/// A round ends in nothing when a claim's holder fails, or another trip takes the claim first.
const FRUITLESS_ROUNDS_MAX: u32 = 8;
/// After this many, a guest asks for the claims itself. A trip of this node that was refused one
/// tells nobody who has it, so those who wait on such trips would find out only one in each round.
const FOLLOWING_ROUNDS_MAX: u32 = 2;
/// Of more than four times this many scattered chunks, only this many are looked up at first.
const SAMPLED_CHUNKS: usize = 8;

/// What a set of chunks is for.
#[derive(Clone)]
pub struct Errand {
    pub job: Arc<Job>,
    pub class: Class,
    pub tier: Tier,
    pub disk: Option<Disk>,
    /// The data that is durable once the chunks are, if the job's progress is to count it.
    pub completes_bytes: u64,
}

impl Errand {
    pub fn rank(&self) -> Rank {
        Rank { job: self.job.number, class: self.class, tier: self.tier }
    }

    pub fn basis(&self) -> Option<format::Root> {
        self.disk?.basis
    }

    /// Whether it is a short chunk of a repeat's bulk, or a convoy's page.
    pub fn is_scattered(&self, want: &Want) -> bool {
        let is_repeat = self.disk.is_some_and(|disk| disk.basis.is_some() && !disk.may_lack_basis);
        let is_short = want.bytes <= SHORT_BYTES_MAX || want.id.is_page();
        self.class == Class::Bulk && is_short && (is_repeat || want.is_convoyed)
    }
}

/// Counts the rounds since the set of chunks last shrank.
#[derive(Default)]
struct Rounds {
    left: usize,
    fruitless: u32,
}

impl Rounds {
    fn go_on(&mut self, wants: &[Want]) -> Result<bool, LinkError> {
        let has_shrunk = std::mem::replace(&mut self.left, wants.len()) != wants.len();
        self.fruitless = if has_shrunk { 0 } else { self.fruitless + 1 };
        if self.fruitless > FRUITLESS_ROUNDS_MAX {
            return Err(LinkError::Unavailable(format!(
                "every fetch of chunk {} has failed; check the link",
                wants[0].id
            )));
        }
        Ok(!wants.is_empty())
    }
}

impl LinkNode {
    /// The chunks, as soon as they are verified. They are stored in the background.
    pub(super) async fn demand(
        self: &Arc<Self>,
        job: &Arc<Job>,
        ids: &[Fingerprint],
    ) -> Result<Vec<(Fingerprint, Packed)>, LinkError> {
        let mut seen = HashSet::new();
        let mut wants =
            Vec::from_iter(ids.iter().filter(|id| seen.insert(**id)).copied().map(Want::by_id));
        let (mut got, mut rounds, mut has_failed) = (HashMap::new(), Rounds::default(), false);
        // At first it only glances at the site, which takes one call and not three in turn.
        let (mut glances, mut never_asked) = (true, HashSet::new());
        while rounds.go_on(&wants)? {
            let mut flight = self.hurry(job, wants.clone());
            if rounds.fruitless >= FOLLOWING_ROUNDS_MAX {
                (flight.wants, flight.later) = (wants.clone(), Vec::new());
            }
            let flown = async {
                let found = match glances {
                    true => flight.claim().await.map(|()| Vec::new())?,
                    false => flight.claim_unreadable().await,
                };
                flight.again.retain(|id| !never_asked.contains(id));
                flight.fly_alone().await.map(|()| [found, flight.arrived.to_vec()].concat())
            };
            let chunks = match flown.await {
                Ok(chunks) => chunks,
                // Another of the source's link nodes is tried once.
                Err(error) if std::mem::replace(&mut has_failed, true) => return Err(error),
                Err(_) => Vec::new(),
            };
            let later = flight.later.clone();
            flight.land_later();
            let (shown, given_up) = timed(Class::Demand, "others", self.meet(&later, true)).await;
            got.extend(chunks.into_iter().chain(shown));
            wants.retain(|want| !got.contains_key(&want.id));
            for want in &mut wants {
                later
                    .iter()
                    .find(|other| other.id == want.id)
                    .inspect(|other| *want = (*other).clone());
            }
            never_asked = given_up;
            glances = wants.iter().all(|want| never_asked.contains(&want.id));
            if !glances {
                // Without this look, each of a crowd would claim a stored chunk in turn to find it.
                got.extend(self.find(&Vec::from_iter(wants.iter().map(|want| want.id))).await);
                wants.retain(|want| !got.contains_key(&want.id));
            }
        }
        Ok(ids.iter().map(|id| (*id, got[id].clone())).collect())
    }

    /// Those of the chunks that the site can read.
    pub(super) async fn find(&self, ids: &[Fingerprint]) -> Vec<(Fingerprint, Packed)> {
        let found = self.site.find(ids).await.unwrap_or_default();
        found.iter().flatten().map(|chunk| (chunk.id(), chunk.pack())).collect()
    }

    /// Returns once the chunks are durable. Dropping the future stops whatever has not yet been
    /// asked for. What several of a job's runs want is looked up only by the first.
    pub(super) async fn bring(&self, errand: &Errand, wants: Vec<Want>) -> Result<(), LinkError> {
        let presumed = self.presumed_lacking(errand, &wants).await?;
        let (run, mut new) = errand.job.pairing.dispatcher.enter(errand, wants);
        new.retain(|id| !presumed.contains(id));
        let held = new.iter().zip(self.look_up(errand, &new).await?).filter(|(_, held)| *held);
        let later = run.finish(held.map(|(id, _)| *id)).await?;
        self.meet(&later, false).await;
        self.fetch(errand, self.lacking(errand, later).await?).await
    }

    /// As [`Self::bring`], for chunks that have just been found to be lacking.
    pub(super) async fn fetch(
        &self,
        errand: &Errand,
        mut wants: Vec<Want>,
    ) -> Result<(), LinkError> {
        let mut rounds = Rounds::default();
        while rounds.go_on(&wants)? {
            let (run, _) = errand.job.pairing.dispatcher.enter(errand, wants);
            let later = run.finish(std::iter::empty()).await?;
            timed(errand.class, "others", self.meet(&later, false)).await;
            wants = self.lacking(errand, later).await?;
        }
        Ok(())
    }

    /// The scattered chunks, if the site has none of a sample of them. The look-up that goes with each
    /// claim finds the few that it does have.
    async fn presumed_lacking(
        &self,
        errand: &Errand,
        wants: &[Want],
    ) -> Result<foldhash::HashSet<Fingerprint>, LinkError> {
        let ids = Vec::from_iter(wants.iter().filter(|it| errand.is_scattered(it)).map(|it| it.id));
        if ids.len() <= 4 * SAMPLED_CHUNKS {
            return Ok(Default::default());
        }
        let sample =
            Vec::from_iter(ids.iter().copied().step_by(ids.len().div_ceil(SAMPLED_CHUNKS)));
        let has_any = self.look_up(errand, &sample).await?.contains(&true);
        Ok(ids.into_iter().filter(|_| !has_any).collect())
    }

    /// As [`Self::lacking`], but it may keep a few scattered chunks that are here.
    pub(super) async fn likely_lacking(
        &self,
        errand: &Errand,
        mut wants: Vec<Want>,
    ) -> Result<Vec<Want>, LinkError> {
        let presumed = self.presumed_lacking(errand, &wants).await?;
        let ids = wants.iter().map(|want| want.id).filter(|id| !presumed.contains(id));
        let mut held = self.look_up(errand, &Vec::from_iter(ids)).await?.into_iter();
        wants.retain(|want| presumed.contains(&want.id) || held.next() == Some(false));
        Ok(wants)
    }

    /// Those of `wants` that are not durable here.
    pub(super) async fn lacking(
        &self,
        errand: &Errand,
        mut wants: Vec<Want>,
    ) -> Result<Vec<Want>, LinkError> {
        let ids = Vec::from_iter(wants.iter().map(|want| want.id));
        let mut held = self.look_up(errand, &ids).await?.into_iter();
        wants.retain(|_| held.next() == Some(false));
        wants.shrink_to_fit();
        Ok(wants)
    }

    async fn look_up(&self, errand: &Errand, ids: &[Fingerprint]) -> Result<Vec<bool>, LinkError> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let site = site_for(&self.site, errand.class);
        Ok(timed(errand.class, "look", site.have_confirmed(ids, errand.job.floor())).await?)
    }

    /// Waits until the trips that hold these chunks end, or if `is_urgent`, until they have the bytes.
    /// A holder that is dead or silent ends the wait too, and is passed over next time. Returns the
    /// chunks that came, and those that their holders gave up unasked.
    async fn meet(
        &self,
        wants: &[Want],
        is_urgent: bool,
    ) -> (Vec<(Fingerprint, Packed)>, HashSet<Fingerprint>) {
        let mut held: BTreeMap<&Holder, Vec<Fingerprint>> = BTreeMap::new();
        for want in wants {
            if let Some(holder) = &want.holder {
                held.entry(holder).or_default().extend(is_urgent.then_some(want.id));
            }
        }
        let join = async |(holder, urgent): (&Holder, &Vec<Fingerprint>)| {
            let join = Join { flight: holder.flight, urgent: urgent.clone() };
            match self.crew.peer(&holder.node)? {
                peer if peer.name == self.me => Some(self.flights.join(join).await),
                peer if is_urgent => self.crew.call_unless_silent(&peer, &join).await,
                peer => self.crew.call(&peer, &join).await.ok(),
            }
        };
        let joins = Vec::from_iter(held.iter().map(|(holder, urgent)| join((holder, urgent))));
        let (mut chunks, mut given_up) = (Vec::new(), HashSet::new());
        for (reply, urgent) in join_all(joins).await.into_iter().zip(held.values()) {
            match reply.unwrap_or(Some(Vec::new())) {
                Some(shown) => chunks
                    .extend(shown.into_iter().filter(|(id, packed)| packed.verify(*id).is_ok())),
                None => given_up.extend(urgent),
            }
        }
        (chunks, given_up)
    }
}
