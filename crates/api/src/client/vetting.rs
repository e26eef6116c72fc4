//! Keeps the token from a machine that has the key of the site's authority and is not its node.
//!
//! The client first asks the site's other API nodes about the machine's key. If none answers it goes
//! on, since a site that was rebuilt from a backup has nothing more to show either.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rpc::KeyId;
use tokio::time::{Instant, timeout_at};

use super::channel::Anchor;

/// A request's header that asks about a key, and the reply's that answers with one of the words below.
pub(crate) const KEY_HEADER: &str = "flockshift-key";
pub(crate) const ENROLLED: &str = "enrolled";
pub(crate) const STRANGER: &str = "stranger";
pub(crate) const REMOVED: &str = "removed";

const WITNESSES_MAX: usize = 4;
/// How long witnesses have, besides twice the time that the machine itself took to answer.
const WAIT: Duration = Duration::from_millis(1500);
/// The same for a key that has passed before, or a dead node would slow every command.
const WAIT_IF_KNOWN: Duration = Duration::from_millis(100);

pub(super) struct Vetting {
    pub anchor: Anchor,
    listed: Vec<String>,
    /// The key that last passed at each URL, in this process or an earlier one.
    known: Mutex<BTreeMap<String, KeyId>>,
    file: Option<PathBuf>,
}

impl Vetting {
    pub fn new(anchor: Anchor, urls: &[String], file: Option<PathBuf>) -> Self {
        let read = |file| serde_json::from_slice(&std::fs::read(file).ok()?).ok();
        let known = Mutex::new(file.as_ref().and_then(read).unwrap_or_default());
        let listed = urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        Self { anchor, listed, known, file }
    }

    /// Fails if another of the site's nodes disowns `key`, which `took` that long to answer at `url`.
    pub async fn check(&self, url: &str, key: &KeyId, took: Duration) -> Result<(), String> {
        let known = self.known.lock().clone();
        let is_known = |key: &KeyId| known.values().any(|it| it == key);
        let mut others = self.listed.clone();
        others.shuffle(&mut rand::rng());
        others.retain(|other| other != url);
        if is_known(key) {
            others.truncate(WITNESSES_MAX);
        }
        let unlisted = known.keys().filter(|it| *it != url && !self.listed.contains(it));
        others.extend(unlisted.filter(|_| !is_known(key)).cloned());

        let until = Instant::now() + 2 * took + if is_known(key) { WAIT_IF_KNOWN } else { WAIT };
        let mut answers = FuturesUnordered::from_iter(others.iter().map(|it| self.ask(it, key)));
        while let Ok(Some(answer)) = timeout_at(until, answers.next()).await {
            let Some((other, witness, word)) = answer else { continue };
            // An impostor calls every real node a stranger.
            if word == REMOVED || word == STRANGER && (is_known(&witness) || !is_known(key)) {
                return Err(format!(
                    "{other} says that this is no node of the site; take the wrong one out of `urls`"
                ));
            } else if word == ENROLLED && is_known(&witness) && witness != *key {
                break;
            }
        }
        if known.get(url) != Some(key) {
            // A client that cannot write beside its configuration asks all the listed nodes each time.
            let _or_not = self.remember(url, key);
        }
        Ok(())
    }

    /// The key of whoever answers at `url`, and its word on `key`.
    async fn ask<'a>(&self, url: &'a str, key: &KeyId) -> Option<(&'a str, KeyId, String)> {
        let channel = self.anchor.channel();
        let request = channel.http.get(format!("{url}/v1/whoami")).header(KEY_HEADER, &key.0);
        let word = request.send().await.ok()?.headers().get(KEY_HEADER)?.to_str().ok()?.to_owned();
        Some((url, channel.key()?.clone(), word))
    }

    fn remember(&self, url: &str, key: &KeyId) -> Option<()> {
        let mut known = self.known.lock();
        known.insert(url.to_owned(), key.clone());
        let path = std::path::absolute(self.file.as_ref()?).ok()?;
        let mut file = tempfile::NamedTempFile::new_in(path.parent()?).ok()?;
        file.write_all(&serde_json::to_vec_pretty(&*known).ok()?).ok()?;
        file.persist(path).ok().map(drop)
    }
}
