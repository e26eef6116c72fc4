//! Asking a listed site that this one was never paired with which flocks it has taken, through sites that are.
//!
//! A partner cannot answer for it, since that may have been cut off from it or restored. Two sites that plain
//! unpairings have parted need not ask each other, since neither takes the other's flocks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::Txn;
use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::inquiry;
use super::terms::{self, TERMS_PER_CALL};
use crate::census::Gap;
use crate::handover::Term;
use crate::pairing::acquaintance;
use crate::{Error, Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(10);
const PARTED_TIMEOUT: Duration = Duration::from_secs(2);

/// By lineage.
type Terms = BTreeMap<String, Term>;

/// Site `to` answers with those of its own terms that are later than these. The answer is `None` if every site on the way
/// is sure that no pairing leads there.
#[derive(Serialize, Deserialize)]
struct LaterTerms {
    to: Name,
    passed: BTreeSet<Name>,
    terms: Terms,
}

rpc::method!(LaterTerms, "flock.later-terms.v1" -> Result<Option<Terms>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, question: LaterTerms| async move {
        flocks.caller(&call).await?;
        if question.to != flocks.name {
            return pass_on(&flocks, question).await;
        }
        terms::require_recovered(&flocks, &question.terms).await?;
        let own = terms::known(&flocks).await?.into_iter().map(|(lineage, it)| (lineage, it.1));
        let later = own.filter(|(id, term)| question.terms.get(id).is_some_and(|it| it < term));
        Ok(Some(later.collect()))
    });
}

async fn pass_on(flocks: &Flocks, mut question: LaterTerms) -> Result<Option<Terms>> {
    question.passed.insert(flocks.name.clone());
    let paired = flocks.catalog().list::<PairedSite>("").await?;
    let mut next = Vec::from_iter(paired.iter().map(|(_, site)| &site.name));
    let is_last = next.contains(&&question.to);
    next.retain(
        |site| if is_last { **site == question.to } else { !question.passed.contains(*site) },
    );
    let asks = next.into_iter().map(|site| Box::pin(flocks.ask(site, &question, TIMEOUT)));
    let (mut answers, mut outcome) = (FuturesUnordered::from_iter(Vec::from_iter(asks)), Ok(None));
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(Some(_)) => return answer,
            Ok(None) => {}
            Err(_) => outcome = answer,
        }
    }
    // The way there may have been lost, or forgotten in a restore.
    let may_have_lost_way = |tx: Txn| async move {
        let (met, paired) = tokio::join!(acquaintance::all(&tx), inquiry::sites::<PairedSite>(&tx));
        let (met, paired) = (met?, paired?);
        Ok(met
            .iter()
            .any(|it| it.is_given_up || (it.gap != Gap::None && !paired.contains(&it.site))))
    };
    match flocks.transact(may_have_lost_way).await? {
        true => outcome.and(Err(Error::Unreachable(question.to.to_string()))),
        false => outcome,
    }
}

/// Whether `site` is known to be joined to this one by no pairings, and so would not ask it after an outage.
pub async fn is_parted(flocks: &Flocks, site: &Name) -> bool {
    let question = LaterTerms { to: site.clone(), passed: BTreeSet::new(), terms: Terms::new() };
    matches!(timeout(PARTED_TIMEOUT, pass_on(flocks, question)).await, Ok(Ok(None)))
}

/// Fences the flocks that `site` knows to have been taken from this one.
pub async fn compare(flocks: &Flocks, site: &Name) -> Result<()> {
    let mut own = terms::known(flocks).await?;
    own.retain(|_, (_, term)| term.home == flocks.name);
    let all = Vec::from_iter(own.iter().map(|(lineage, it)| (lineage.clone(), it.1.clone())));
    for some in all.chunks(TERMS_PER_CALL) {
        let terms = some.iter().cloned().collect();
        let question = LaterTerms { to: site.clone(), passed: BTreeSet::new(), terms };
        for (lineage, term) in pass_on(flocks, question).await?.unwrap_or_default() {
            if let Some((Some(key), _)) = own.get(&lineage) {
                Box::pin(flocks.learn(key, &lineage, &term)).await?;
            }
        }
    }
    Ok(())
}
