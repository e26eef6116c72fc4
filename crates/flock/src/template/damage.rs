//! After a [`Loss`]: fetching what templates lack, and naming those that stay damaged, since each stops collection.

use std::collections::HashSet;
use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};
use site::{Loss, Trouble};
use tokio::time::sleep;

use super::{Template, Templates};
use crate::repair::mend::{self, Need};
use crate::{Error, Flocks, Result};

const REST_MIN: Duration = Duration::from_secs(2);
const REST_MAX: Duration = Duration::from_secs(60);

/// The templates that the last look found to lack chunks, each with its date of publication.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Damaged(Vec<(String, jiff::Timestamp)>);

impl Record for Damaged {
    const TABLE: &str = "template_damage";
}

const KEY: &str = "site";

pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut losses, mut templates) =
        tokio::join!(catalog.mirror::<Loss>(""), catalog.mirror::<Template>(""));
    let mut rest = REST_MIN;
    loop {
        let floor = losses.borrow_and_update().get(Loss::KEY).map_or(0, |loss| loss.floor);
        let mut unsure = (**templates.borrow_and_update()).clone();
        unsure.retain(|_, template| template.whole_at < floor);
        if !unsure.is_empty()
            && mend::is_mine(&flocks)
            && let Err(error) = Box::pin(look_at(&flocks, unsure.iter().collect())).await
        {
            tracing::warn!(%error, "could not look for damaged templates; trying again");
        }
        tokio::select! {
            Ok(()) = losses.changed() => rest = REST_MIN,
            Ok(()) = templates.changed() => {}
            () = sleep(rest), if !unsure.is_empty() => rest = REST_MAX.min(2 * rest),
            else => return,
        }
    }
}

async fn look_at(flocks: &Flocks, unsure: Vec<(&String, &Template)>) -> Result<()> {
    let (mut damaged, mut outcome) = (Damaged::default(), Ok(()));
    for (name, template) in unsure {
        let roots = || std::future::ready(Ok(template.roots()));
        let need = Need { roots, source: None, tried: &mut HashSet::new() };
        outcome = outcome.and(Box::pin(mend::supply(flocks, need)).await.map(drop));
        match Templates(flocks).load_whole(&Name::new(name)?).await {
            Err(Error::Conflict(_)) => damaged.0.push((name.clone(), template.published)),
            whole => outcome = outcome.and(whole.map(drop)),
        }
    }
    let damaged = &damaged;
    let record = |tx: Txn| async move {
        if tx.get::<Damaged>(KEY).await?.unwrap_or_default() != *damaged {
            tx.put(KEY, damaged);
        }
        Ok(())
    };
    flocks.transact(record).await.and(outcome)
}

/// For `status`.
pub async fn problems(flocks: &Flocks) -> Result<Vec<Trouble>> {
    let read = |tx: Txn| async move {
        let mut problems = Vec::new();
        for (name, published) in tx.get::<Damaged>(KEY).await?.unwrap_or_default().0 {
            let (template, loss) = tokio::try_join!(tx.get::<Template>(&name), Loss::read(&tx))?;
            if template.is_some_and(|it| it.published == published && it.whole_at < loss.floor) {
                let text = format!(
                    "template {name} is damaged, so it cannot be launched and may stop `gc`; bring back \
                     any storage node that is down, or run `template rm {} {name}`",
                    flocks.name
                );
                problems.push(Trouble::of("damaged template", &name, text));
            }
        }
        Ok(problems)
    };
    flocks.transact(read).await
}
