//! The last check: every confirmed write is in some state of its flock.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use format::Name;
use tokio::time::{sleep, timeout};

use super::ledger::FlockName;
use super::operator::Operator;
use super::{FLOCKS, guests};
use crate::datacenter::Datacenter;
use crate::machine::Services;
use crate::scenarios::name;

const READ_TIME_MAX: Duration = Duration::from_secs(20);
/// A site may still be saving the writes of a flock that it has just given up.
const TRIES: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_secs(15);

/// The present state of a flock, or one of its snapshots.
type State = (Name, Option<Name>);

pub async fn find_writes(operator: &Operator<'_>) -> Result<()> {
    for flock in FLOCKS {
        let mut found = BTreeSet::new();
        let missing = |found: &_| operator.ledger.borrow().missing(flock, found);
        let mut unread = BTreeSet::new();
        for attempt in 0..TRIES {
            if missing(&found).is_empty() {
                break;
            }
            sleep(if attempt == 0 { Duration::ZERO } else { RETRY_PAUSE }).await;
            unread.clear();
            for site in operator.sites.iter().filter(|site| site.is_up()) {
                let Some(states) = at(site, |services| states(services, flock)).await else {
                    unread.insert(site.name);
                    continue;
                };
                for state in states {
                    let before = missing(&found).len();
                    if before == 0 {
                        break;
                    }
                    match at(site, |services| read(services, state.clone())).await {
                        Some(write) => _ = found.insert(write),
                        None => _ = unread.insert(site.name),
                    }
                    if missing(&found).len() < before
                        && state.1.is_some_and(|it| it.starts_with("fenced-"))
                    {
                        operator.stage.note("writes found in fenced snapshots", site.name);
                    }
                }
            }
        }
        // A flock that was still arriving from a lost site cannot be exported.
        for site in
            unread.into_iter().filter(|_| operator.has_stranded && !missing(&found).is_empty())
        {
            operator.stage.note("sites that could not be read", site);
            operator.ledger.borrow_mut().forfeit(flock, site);
        }
        let missing = missing(&found);
        if let Some((first, site)) = missing.first() {
            bail!(
                "lost writes: {} of {flock}, from number {first}, which {site} confirmed",
                missing.len()
            );
        }
    }
    Ok(())
}

async fn at<T: 'static, F: Future<Output = Result<T>> + 'static>(
    site: &Datacenter,
    work: impl FnOnce(Services) -> F,
) -> Option<T> {
    let done = timeout(READ_TIME_MAX, site.front().run(work(site.front().services()?))).await;
    done.ok()??.inspect_err(|error| println!("    unread at {}: {error:#}", site.name)).ok()
}

/// Newest first. A promotion may have set some aside as a flock `NAME-aside-…`.
async fn states(Services { flocks, .. }: Services, flock: FlockName) -> Result<Vec<State>> {
    let mut states = Vec::new();
    for listed in flocks.list(None).await?.flocks.iter().filter(|it| it.name.starts_with(flock)) {
        let shown = flocks.show(&name("p"), &name(&listed.name), None).await?;
        let present = (shown.state != flock::FlockState::Copy).then_some(None);
        let snapshots = shown.snapshots.iter().rev().map(|it| Some(name(&it.name)));
        states.extend(present.into_iter().chain(snapshots).map(|it| (name(&listed.name), it)));
    }
    Ok(states)
}

async fn read(Services { site, flocks, .. }: Services, (flock, snapshot): State) -> Result<usize> {
    let export = flocks.export_begin(&name("p"), &flock, snapshot.as_ref()).await?;
    let disk = tree::read_blob(&site, export.description.vms[0].disks[0].root).await;
    flocks.export_end(&name("p"), &export.id).await?;
    guests::write_in(&disk?)
}
