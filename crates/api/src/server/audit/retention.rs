//! How long entries are kept, and what bounds their number.
//!
//! No request can push out an entry that a project's credential made in the last week. Such
//! credentials are held to a rate instead: once they pass it, their requests are refused until
//! they are under it again. Each role counts apart, so that an admin can revoke a runaway operator.
//!
//! The site's own credentials have no rate. No request can push out their [`Deeds`] of the last week.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use catalog::{Catalog, CatalogError, Priority, Record, Txn};
use flock::PlanIntake;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::server::Api;
use crate::{AuditEntry, Code, Problem, Role};

/// The log is trimmed to this, unless more are too young to go.
const ENTRIES_MAX: usize = 50_000;
/// The same for the flocks that plans have taken on.
const PLANS_FLOCKS_MAX: usize = 20_000;
const KEPT_AT_LEAST: SignedDuration = SignedDuration::from_hours(7 * 24);
const DAY: SignedDuration = SignedDuration::from_hours(24);
/// For the credentials of one role in one project.
const ENTRIES_PER_DAY_MAX: usize = 10_000;
/// A node trims after it has added this many entries.
const ENTRIES_PER_TRIM: usize = 500;
/// Of identical deeds, this many of the first are kept, and as many of the last.
const REPEATS_KEPT: usize = 100;
/// Ends the details of an entry after which identical ones were dropped, before their number.
const DROPPED: &str = " repeats_dropped=";

/// The credentials of one role, in one project or of the whole site.
#[derive(PartialEq, Eq, Hash)]
struct Author {
    project: Option<String>,
    role: Role,
}

/// One author's keys and times, oldest first.
type Entries = Vec<(String, Timestamp)>;

/// An author that has passed its rate. Keyed by [`Author::key`].
#[derive(Serialize, Deserialize)]
struct Refused {
    until: Timestamp,
}

impl Record for Refused {
    const TABLE: &'static str = "audit_refused";
}

impl Author {
    fn of(entry: &AuditEntry) -> Self {
        Self { project: entry.credential_project.clone(), role: entry.role }
    }

    /// `None` for the site's own credentials, which are never refused.
    fn key(&self) -> Option<String> {
        Some(format!("{}/{}", self.project.as_ref()?, self.role))
    }
}

/// The keys of what the site's credentials may have done, by what was done. A refusal is no
/// deed, and repeats of one are merged, so a flood of either adds few.
#[derive(Default)]
struct Deeds(HashMap<blake3::Hash, Vec<String>>);

impl Deeds {
    /// Takes entries oldest first.
    fn note(&mut self, key: &str, entry: &AuditEntry, now: Timestamp) {
        let may_have_acted = match entry.outcome.as_deref() {
            Some("ok") => true,
            Some("invalid" | "unauthorized" | "forbidden" | "not_found") => false,
            // A job can fail halfway.
            _ => entry.role.covers(Role::Backup),
        };
        // These only go on with what another entry began, each under an id of its own.
        let is_sequel =
            ["/v1/imports/", "/v1/exports/"].iter().any(|it| entry.path.starts_with(it))
                && !entry.path.ends_with("/commit");
        let is_young = now <= entry.at + KEPT_AT_LEAST;
        if entry.credential_project.is_none() && is_young && may_have_acted && !is_sequel {
            let AuditEntry { credential, address, project, path, outcome, .. } = entry;
            let deed = (credential, address, project, path, split_dropped(entry).0, outcome);
            self.0.entry(blake3::hash(&crate::to_postcard(&deed))).or_default().push(key.into());
        }
    }

    /// Takes the deeds that must stay out of `surplus`. Returns the entries that stand for the rest, and
    /// for how many.
    fn spare(self, surplus: &mut HashSet<String>) -> Vec<(String, usize)> {
        let mut merged = Vec::new();
        for keys in self.0.into_values() {
            let (first, rest) = keys.split_at(keys.len().min(REPEATS_KEPT));
            let (middle, last) = rest.split_at(rest.len().saturating_sub(REPEATS_KEPT));
            first.iter().chain(last).for_each(|key| _ = surplus.remove(key));
            let count = middle.iter().filter(|key| surplus.contains(*key)).count();
            merged.extend(first.last().filter(|_| count > 0).map(|key| (key.clone(), count)));
        }
        merged
    }
}

/// The entry's own details, and the number of dropped repeats that it stands for.
fn split_dropped(entry: &AuditEntry) -> (&str, usize) {
    let split = entry.details.rsplit_once(DROPPED);
    split
        .and_then(|(own, count)| Some((own, count.parse::<u32>().ok()? as usize)))
        .unwrap_or((&entry.details, 0))
}

/// Adds an entry, unless its author has passed its rate.
pub async fn append(api: &Api, key: &str, entry: &AuditEntry) -> Result<(), Problem> {
    if let Some(author) = Author::of(entry).key()
        && let Some(Refused { until }) = api.site.catalog().get(&author).await?
        && entry.at < until
    {
        return Err(Code::Conflict.because(format!(
            "this project's {} credentials have asked for {ENTRIES_PER_DAY_MAX} changes in a day, \
             and the audit log takes no more from them until {until:.0}; stop what repeats them, \
             and use a credential of another role meanwhile",
            entry.role
        )));
    }
    Ok(api.audit.add(key, entry).await?)
}

/// Trims as entries are `written`, apart from any request, so that no client can prevent it by hanging up.
pub async fn keep_trimmed(catalog: Catalog, mut written: watch::Receiver<usize>) {
    let catalog = catalog.with_priority(Priority::Background);
    // By chance, so that a node that restarts often still does its part.
    let mut due = rand::random_range(1..=ENTRIES_PER_TRIM);
    while let Ok(count) = written.wait_for(|count| *count >= due).await.map(|count| *count) {
        due = count + ENTRIES_PER_TRIM;
        if let Err(error) = catalog.transact(trim).await {
            tracing::warn!(%error, "could not trim the audit log");
        }
    }
}

async fn trim(tx: Txn) -> Result<(), CatalogError> {
    let mut authors = HashMap::<Author, Entries>::new();
    let (mut deeds, now) = (Deeds::default(), Timestamp::now());
    let sort = |key: String, entry: AuditEntry| {
        authors.entry(Author::of(&entry)).or_default().push((key.clone(), entry.at));
        deeds.note(&key, &entry, now);
        ControlFlow::Continue(())
    };
    tx.scan("", sort).await?;
    for (author, entries) in &authors {
        if let Some((key, until)) = author.key().zip(refused_until(entries, now)) {
            tx.put(&key, &Refused { until });
        }
    }
    let mut surplus = HashSet::from_iter(surplus(Vec::from_iter(authors), ENTRIES_MAX, now));
    for (key, count) in deeds.spare(&mut surplus) {
        if let Some(entry) = tx.get::<AuditEntry>(&key).await? {
            let (own, earlier) = split_dropped(&entry);
            let details = format!("{own}{DROPPED}{}", earlier + count);
            tx.put(&key, &AuditEntry { details, ..entry });
        }
    }
    surplus.iter().for_each(|key| tx.delete::<AuditEntry>(key));
    trim_plans(&tx, now).await
}

async fn trim_plans(tx: &Txn, now: Timestamp) -> Result<(), CatalogError> {
    let mut all = Vec::new();
    let count = |key, it: PlanIntake| {
        all.push((it.at, key, it.deeds.iter().map(|(_, flocks)| flocks.len()).sum::<usize>()));
        ControlFlow::Continue(())
    };
    tx.scan("", count).await?;
    all.sort_unstable();
    let mut newer = 0;
    for (at, key, flocks) in all.into_iter().rev() {
        if newer >= PLANS_FLOCKS_MAX && at + KEPT_AT_LEAST < now {
            tx.delete::<PlanIntake>(&key);
        }
        newer += flocks;
    }
    Ok(())
}

/// When the entries of the last day will be under the limit again, if they are not now.
fn refused_until(entries: &Entries, now: Timestamp) -> Option<Timestamp> {
    let (_, at) = entries.iter().nth_back(ENTRIES_PER_DAY_MAX - 1)?;
    Some(*at + DAY).filter(|until| *until > now)
}

/// The oldest keys of those who have the most, so that a flood drops nobody else's.
fn surplus(mut authors: Vec<(Author, Entries)>, mut room: usize, now: Timestamp) -> Vec<String> {
    authors.sort_by_key(|(_, entries)| entries.len());
    let mut dropped = Vec::new();
    for (authors_left, (author, mut entries)) in (1..=authors.len()).rev().zip(authors) {
        let share = entries.len().min(room / authors_left);
        room -= share;
        entries.truncate(entries.len() - share);
        entries.retain(|(_, at)| author.project.is_none() || *at + KEPT_AT_LEAST < now);
        dropped.extend(entries.into_iter().map(|(key, _)| key));
    }
    dropped
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn hour(number: i64) -> Timestamp {
        Timestamp::UNIX_EPOCH + SignedDuration::from_hours(number)
    }

    /// One entry in each of these hours, with the hour as its key.
    fn hourly(project: Option<&str>, hours: Range<i64>) -> (Author, Entries) {
        let author = Author { project: project.map(Into::into), role: Role::Operator };
        (author, hours.map(|number| (number.to_string(), hour(number))).collect())
    }

    fn dropped(authors: Vec<(Author, Entries)>, room: usize, now: i64) -> Vec<i64> {
        surplus(authors, room, hour(now)).iter().map(|key| key.parse().unwrap()).collect()
    }

    #[test]
    fn a_flood_drops_only_its_own_oldest_entries() {
        let authors = || Vec::from([0..100, 200..202, 300..310].map(|at| hourly(Some("a"), at)));
        assert_eq!(dropped(authors(), 112, 1000), [0; 0]);
        assert_eq!(dropped(authors(), 30, 1000), Vec::from_iter(0..82));
        assert_eq!(dropped(authors(), 12, 1000), Vec::from_iter((300..305).chain(0..95)));
    }

    #[test]
    fn a_project_cannot_push_out_its_last_week() {
        let week = 7 * 24;
        let project = vec![hourly(Some("acme"), 0..200)];
        assert_eq!(dropped(project, 10, 200), Vec::from_iter(0..200 - week));
        assert_eq!(dropped(vec![hourly(None, 0..200)], 10, 200), Vec::from_iter(0..190));
    }

    #[test]
    fn a_flood_of_repeats_or_refusals_neither_hides_a_deed_nor_adds_any() {
        let (mut deeds, mut all) = (Deeds::default(), HashSet::new());
        let mut note = |key: String, at, flock: &str, details: &str, outcome: &str| {
            let entry = serde_json::json!({
                "at": hour(at), "credential": "ops", "role": "operator", "address": "",
                "path": format!("/v1/flocks/{flock}/remove"), "details": details, "outcome": outcome,
            });
            deeds.note(&key, &serde_json::from_value(entry).unwrap(), hour(200));
            all.insert(key);
        };
        note("old".into(), 1, "shop", "", "ok");
        for number in 0..1000 {
            let (flock, details, outcome) = match number {
                500 => ("shop", "", "ok"),
                501 => ("decoy", "snapshot=monday", "ok"),
                502 => ("decoy", "", "failed"),
                _ => ("decoy", "", "ok"),
            };
            note(number.to_string(), 199, flock, details, outcome);
            note(format!("refused {number}"), 199, &number.to_string(), "", "not_found");
        }
        let mut surplus = all.clone();
        assert_eq!(deeds.spare(&mut surplus), [("99".into(), 797)]);
        let kept = (0..100).chain(500..503).chain(900..1000).map(|number| number.to_string());
        assert_eq!(&all - &surplus, kept.collect());
    }

    #[test]
    fn a_refusal_lasts_until_the_flood_is_a_day_old() {
        let mut entries = vec![(String::new(), hour(5)); ENTRIES_PER_DAY_MAX - 1];
        assert_eq!(refused_until(&entries, hour(6)), None);
        entries.push((String::new(), hour(6)));
        assert_eq!(refused_until(&entries, hour(6)), Some(hour(29)));
        assert_eq!(refused_until(&entries, hour(29)), None);
    }
}
