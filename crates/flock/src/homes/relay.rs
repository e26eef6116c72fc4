//! Asking a listed site that this one was never paired with which flocks it has taken, through sites that are.
//!
//! A partner cannot answer for it, since that may have been cut off from it or restored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use format::Name;
use futures::future::select_ok;
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use super::terms::{self, TERMS_PER_CALL};
use crate::handover::Term;
use crate::{Error, Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(10);

/// By lineage.
type Terms = BTreeMap<String, Term>;

/// Site `to` answers with those of its own terms that are later than these.
#[derive(Serialize, Deserialize)]
struct LaterTerms {
    to: Name,
    passed: BTreeSet<Name>,
    terms: Terms,
}

rpc::method!(LaterTerms, "flock.later-terms.v1" -> Result<Terms>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, question: LaterTerms| async move {
        flocks.caller(&call).await?;
        if question.to != flocks.name {
            return pass_on(&flocks, question).await;
        }
        terms::require_recovered(&flocks, &question.terms).await?;
        let own = terms::known(&flocks).await?.into_iter().map(|(lineage, it)| (lineage, it.1));
        Ok(own.filter(|(id, term)| question.terms.get(id).is_some_and(|it| it < term)).collect())
    });
}

async fn pass_on(flocks: &Flocks, mut question: LaterTerms) -> Result<Terms> {
    question.passed.insert(flocks.name.clone());
    let paired = flocks.catalog().list::<PairedSite>("").await?;
    let mut next = Vec::from_iter(paired.iter().map(|(_, site)| &site.name));
    let is_last = next.contains(&&question.to);
    next.retain(
        |site| if is_last { **site == question.to } else { !question.passed.contains(*site) },
    );
    if next.is_empty() {
        return Err(Error::Unreachable(question.to.to_string()));
    }
    let asks = next.into_iter().map(|site| Box::pin(flocks.ask(site, &question, TIMEOUT)));
    Ok(select_ok(Vec::from_iter(asks)).await?.0)
}

/// Fences the flocks that `site` knows to have been taken from this one.
pub async fn compare(flocks: &Flocks, site: &Name) -> Result<()> {
    let mut own = terms::known(flocks).await?;
    own.retain(|_, (_, term)| term.home == flocks.name);
    let all = Vec::from_iter(own.iter().map(|(lineage, it)| (lineage.clone(), it.1.clone())));
    for some in all.chunks(TERMS_PER_CALL) {
        let terms = some.iter().cloned().collect();
        let question = LaterTerms { to: site.clone(), passed: BTreeSet::new(), terms };
        for (lineage, term) in pass_on(flocks, question).await? {
            if let Some((Some(key), _)) = own.get(&lineage) {
                Box::pin(flocks.learn(key, &lineage, &term)).await?;
            }
        }
    }
    Ok(())
}
