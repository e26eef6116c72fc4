//! Clients for the simulation, and the check that what they saw is strictly serializable.
//!
//! Every write appends its own number to two records, so each answer names the whole history before
//! it. All answers must be prefixes of one list, no shorter than any answer given before the request.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use crate::{Catalog, CatalogError, Record, Txn};

#[derive(Clone, Default, PartialEq, Debug, Serialize, Deserialize)]
struct List(Vec<u32>);

impl Record for List {
    const TABLE: &'static str = "list";
}

#[derive(Default, Debug, PartialEq)]
pub struct History {
    /// The longest list that any client has been given.
    pub writes: Vec<u32>,
    pub last_tick: u64,
    pub mirrored: usize,
    pub violations: Vec<String>,
    begun: u32,
    /// Writes that were reported as not applied.
    refused: BTreeSet<u32>,
}

impl History {
    fn observe(&mut self, length_before: usize, List(seen): List) {
        if seen.len() < length_before {
            self.violations.push(format!(
                "a client saw {} writes after another saw {length_before}",
                seen.len()
            ));
        }
        if let Some(at) = seen.iter().zip(&self.writes).position(|(a, b)| a != b) {
            self.violations
                .push(format!("write {at} was {} and is now {}", self.writes[at], seen[at]));
        }
        for write in seen.into_iter().skip(self.writes.len()) {
            if self.writes.contains(&write) {
                self.violations.push(format!("{write} was applied twice"));
            }
            self.writes.push(write);
        }
        if let Some(write) = self.writes.iter().find(|write| self.refused.contains(write)) {
            self.violations.push(format!("{write} was refused and yet applied"));
        }
    }
}

/// Two round trips, by key and by prefix, that must agree.
async fn read_both(tx: &Txn, history: &RefCell<History>) -> Result<List, CatalogError> {
    let first = tx.get::<List>("a").await?;
    if tx.list::<List>("b").await?.pop().map(|(_, list)| list) != first {
        history.borrow_mut().violations.push("a transaction saw half of another".into());
    }
    Ok(first.unwrap_or_default())
}

pub async fn work(catalog: Catalog, history: Rc<RefCell<History>>, mut rng: StdRng) {
    let history = &*history;
    loop {
        let (length_before, tick_before) =
            (history.borrow().writes.len(), history.borrow().last_tick);
        match rng.random_range(0..5) {
            0 => {
                if let Ok(tick) = catalog.tick().await {
                    let history = &mut *history.borrow_mut();
                    if tick <= tick_before {
                        history
                            .violations
                            .push(format!("tick {tick} came after tick {tick_before}"));
                    }
                    history.last_tick = history.last_tick.max(tick);
                }
            }
            1 | 2 => {
                if let Ok(seen) =
                    catalog.transact(|tx| async move { read_both(&tx, history).await }).await
                {
                    history.borrow_mut().observe(length_before, seen);
                }
            }
            _ => drop(append(&catalog, history, length_before).await),
        }
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..150))).await;
    }
}

/// An errand's reads may miss others' later writes, but none that came before it, and none that it has seen.
pub async fn run_errands(catalog: Catalog, history: Rc<RefCell<History>>, mut rng: StdRng) {
    let history = &*history;
    loop {
        let (errand, mut known) = (catalog.errand(), history.borrow().writes.len());
        for _ in 0..rng.random_range(1..12) {
            let seen = match rng.random_range(0..8) {
                0 => {
                    let length_before = history.borrow().writes.len();
                    append(&errand, history, length_before).await
                }
                1 => {
                    known = history.borrow().writes.len();
                    errand.catch_up();
                    None
                }
                2 => {
                    let has_grown = |list: Option<&List>| list.is_some_and(|it| it.0.len() > known);
                    let grown =
                        tokio::time::timeout(Duration::from_secs(1), errand.wait("a", has_grown));
                    grown.await.ok().and_then(Result::ok).flatten()
                }
                _ => errand.transact(|tx| async move { read_both(&tx, history).await }).await.ok(),
            };
            if let Some(seen) = seen {
                history.borrow_mut().observe(std::mem::replace(&mut known, seen.0.len()), seen);
            }
            let pause_ms = [0, 0, 5, 300][rng.random_range(0..4)];
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        }
    }
}

async fn append(
    catalog: &Catalog,
    history: &RefCell<History>,
    length_before: usize,
) -> Option<List> {
    history.borrow_mut().begun += 1;
    let write = history.borrow().begun;
    let written = catalog.transact(|tx| async move {
        let mut list = read_both(&tx, history).await?;
        list.0.push(write);
        tx.put("a", &list);
        tx.put("b", &list);
        Ok(list)
    });
    let written = written.await;
    match &written {
        Ok(list) => history.borrow_mut().observe(length_before + 1, list.clone()),
        Err(CatalogError::Unknown) => {}
        Err(_) => drop(history.borrow_mut().refused.insert(write)),
    }
    written.ok()
}

#[derive(Serialize, Deserialize)]
struct Number(u32);

impl Record for Number {
    const TABLE: &'static str = "number";
}

/// Writes that read nothing, so that only the catalog's memory of them stops a late copy.
pub async fn overwrite(catalog: Catalog, history: Rc<RefCell<History>>, key: String) {
    let (mut confirmed, mut unknown) = (None, BTreeSet::new());
    for number in 0.. {
        match catalog.put(&key, &Number(number)).await {
            Ok(()) => confirmed = Some(number),
            Err(CatalogError::Unknown) => drop(unknown.insert(Some(number))),
            Err(_) => {}
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
        if let Ok(seen) = catalog.get(&key).await.map(|seen| seen.map(|Number(seen)| seen))
            && seen != confirmed
            && !unknown.contains(&seen)
        {
            history.borrow_mut().violations.push(format!("{seen:?} came back after {confirmed:?}"));
        }
    }
}

/// A mirror may lag behind other clients, but not behind itself.
pub async fn follow(catalog: Catalog, history: Rc<RefCell<History>>) {
    let mut mirror = catalog.mirror::<List>("").await;
    while mirror.changed().await.is_ok() {
        let (copy, history) = (mirror.borrow().clone(), &mut *history.borrow_mut());
        if copy.get("a") != copy.get("b") {
            history.violations.push("a mirror held half of a transaction".into());
        }
        let list = copy.get("a").cloned().unwrap_or_default();
        let length_before = std::mem::replace(&mut history.mirrored, list.0.len());
        history.observe(length_before, list);
    }
}
