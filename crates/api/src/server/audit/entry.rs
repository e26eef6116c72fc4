//! What an entry keeps of a request and its reply: only the words listed here, so never a secret.

use std::collections::{BTreeSet, HashMap, HashSet};

use flock::{PartnerDeletion, Restart, RestartDeed};
use format::Name;
use percent_encoding::percent_decode_str;
use serde_json::Value;

use crate::{AuditEntry, AuditSearch, Role};

/// Of an entry's path, and of each word of its details.
const TEXT_CHARS_MAX: usize = 320;
/// Of the words that are kept of a request, and of those of its reply.
const WORDS_BYTES_MAX: usize = 1536;
/// The only text that is kept of a request or its reply. Numbers and flags are kept too.
const NAMES: &[&str] = &[
    "action",
    "addition",
    "as",
    "at",
    "before",
    "bridge",
    "by",
    "change",
    "disk",
    "flock",
    "from",
    "mac_prefix",
    "match",
    "name",
    "priority",
    "project",
    "role",
    "snapshot",
    "template",
    "to",
    "until",
    "vm",
    "vms",
    "when",
];
const REPLY_NAMES: [&str; 6] = ["flock", "job", "snapshot", "saved_as", "set_aside_as", "removed"];

/// Decoded, so that a search finds a name however the request spelled it.
pub fn path(encoded: &str) -> String {
    clipped(&percent_decode_str(encoded).decode_utf8_lossy())
}

pub fn details(request: &Value) -> String {
    fitted(words(request))
}

/// Drops what does not fit and says how much, starting with the words whose key takes the most room. So a
/// long list or name crowds out no flag.
fn fitted(words: Vec<String>) -> String {
    let words = Vec::from_iter(words.iter().map(|word| clipped(word)));
    let mut by_key = HashMap::<_, usize>::new();
    let mut ranks = Vec::from_iter(words.iter().enumerate().map(|(place, word)| {
        let taken = by_key.entry(word.split('=').next()).or_default();
        *taken += word.len();
        (*taken, place)
    }));
    ranks.sort_unstable();
    let mut bytes = 0;
    let kept = ranks.into_iter().map(|(_, place)| place).take_while(|place| {
        bytes += words[*place].len() + 1;
        bytes <= WORDS_BYTES_MAX
    });
    let kept = BTreeSet::from_iter(kept);
    let more = (kept.len() < words.len()).then(|| format!("more={}", words.len() - kept.len()));
    Vec::from_iter(kept.iter().map(|place| &*words[*place]).chain(more.as_deref())).join(" ")
}

/// A word for the name, or for each of a list of them.
fn names(key: &str, value: &Value) -> Vec<String> {
    let items = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
    let mut seen = HashSet::new();
    let distinct = items.iter().filter_map(Value::as_str).filter(|name| seen.insert(*name));
    distinct.map(|name| format!("{key}={name}")).collect()
}

/// The safe part of a request, as `key=value`. What describes VMs is left out whole.
fn words(request: &Value) -> Vec<String> {
    let mut all = Vec::new();
    for (key, value) in request.as_object().into_iter().flatten() {
        let is_name = NAMES.contains(&key.as_str());
        match value {
            Value::Object(_) if key == "quota" => {
                let lifted = value.as_object().into_iter().flatten().filter(|(_, to)| to.is_null());
                all.extend(
                    words(value).into_iter().chain(lifted.map(|(key, _)| format!("{key}=none"))),
                );
            }
            Value::Object(_) if !matches!(key.as_str(), "description" | "plan") => {
                all.push(key.clone());
                all.extend(words(value));
            }
            Value::Array(steps) if key == "steps" => all.extend(steps.iter().flat_map(words)),
            Value::Array(_) | Value::String(_) if is_name => all.extend(names(key, value)),
            Value::Number(number) => all.push(format!("{key}={number}")),
            Value::Null if key == "restart_after_s" => all.push(format!("{key}=site")),
            Value::Bool(true) => all.push(key.clone()),
            _ => {}
        }
    }
    all
}

/// Short, and safe to print on an admin's terminal.
fn clipped(text: &str) -> String {
    let plain =
        |char: char| if Name::may_hold(char) || matches!(char, ' '..='~') { char } else { '?' };
    text.chars().take(TEXT_CHARS_MAX).map(plain).collect()
}

impl From<PartnerDeletion> for AuditEntry {
    fn from(deletion: PartnerDeletion) -> Self {
        let PartnerDeletion { at, began, site, flock, keep, count, first, last } = deletion;
        let rules = words(&serde_json::json!(keep)).into_iter().filter(|it| !it.ends_with("=0"));
        let rules = String::from_iter(rules.map(|rule| format!(" keep_{rule}")));
        let began = String::from_iter(began.map(|time| format!(" began={time:.0}")));
        Self {
            at,
            credential: format!("(site {site})"),
            role: Role::Operator,
            credential_project: None,
            address: site.to_string(),
            project: Some(flock.project.to_string()),
            path: format!("/v1/flocks/{flock}/prune"),
            details: format!("deleted={count} first={first} last={last}{rules}{began}"),
            outcome: Some("ok".into()),
        }
    }
}

impl From<Restart> for AuditEntry {
    fn from(Restart { at, flock, job, deed, vms, silence_s, .. }: Restart) -> Self {
        let hosts = BTreeSet::from_iter(vms.values()).into_iter().map(|it| format!("host={it}"));
        let words = vms.keys().map(|vm| format!("vm={vm}")).chain(hosts);
        let cause = silence_s.map_or("relaunch".into(), |seconds| format!("silence_s={seconds}"));
        let outcome = match deed {
            RestartDeed::Restarted => "ok",
            RestartDeed::LeftOff => "left_off",
            RestartDeed::GivenUp => "given_up",
        };
        Self {
            at,
            credential: "(restart)".into(),
            role: Role::Operator,
            credential_project: None,
            address: "local".into(),
            project: Some(flock.project.to_string()),
            path: format!("/v1/flocks/{flock}/restart"),
            details: format!("{} {cause} job={job}", fitted(words.collect())),
            outcome: Some(outcome.into()),
        }
    }
}

impl AuditEntry {
    /// An error's text is not kept, since it may quote the request.
    pub(super) fn conclude(&mut self, is_ok: bool, reply: &Value) {
        let failure = reply["code"].as_str().unwrap_or("failed");
        // A dry run that finds faults is still answered in full.
        let success = if reply["ready"] == false { "not_ready" } else { "ok" };
        self.outcome = Some(if is_ok { success } else { failure }.into());
        // A plan's job has its kind in place of a flock.
        let keys = REPLY_NAMES.iter().filter(|key| **key != "flock" || reply["plan"].is_null());
        let keys = keys.filter(|key| self.path.split('/').all(|part| reply[**key] != part));
        let mut made = Vec::from_iter(keys.flat_map(|key| names(key, &reply[*key])));
        let is_known = |word: &str| self.details.split(' ').any(|known| known == word);
        made.retain(|word| !is_known(&word.replacen("removed=", "snapshot=", 1)));
        self.details = format!("{} {}", self.details, fitted(made)).trim().into();
    }

    pub(super) fn matches(&self, search: &AuditSearch) -> bool {
        let outcome = self.outcome.as_deref().unwrap_or("unknown");
        let project = self.project.as_deref().unwrap_or_default();
        let texts = [&self.credential, &self.address, project, &self.path, &self.details, outcome];
        let mut wanted = search.text.iter().flat_map(|text| text.split_whitespace());
        wanted.all(|word| texts.iter().any(|text| text.contains(word)))
            && search.credential.as_ref().is_none_or(|name| *name == self.credential)
            && search.since.is_none_or(|since| self.at >= since)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_names_numbers_and_flags_are_kept() {
        let request = json!({
            "name": "ops\u{1b}[2J", "token": "secret", "request_id": "secret", "force": true,
            "live": false, "description": { "name": "secret" }, "receipts": [{ "name": "secret" }],
            "change": { "set_vm": { "vm": "db", "cpus": 4, "cmdline": "secret" } },
            "quota": { "jobs": null },
        });
        let mut kept = Vec::from_iter(words(&request).iter().map(|word| clipped(word)));
        kept.sort();
        let expected =
            ["change", "cpus=4", "force", "jobs=none", "name=ops?[2J", "set_vm", "vm=db"];
        assert_eq!(kept, expected);
    }

    #[test]
    fn a_long_list_is_kept_or_counted_and_crowds_out_nothing_else() {
        let stop = |count| {
            let vms = Vec::from_iter((0..count).map(|number| format!("application-{number}")));
            details(&json!({ "match": "*".repeat(5000), "vms": vms, "when": "ready" }))
        };
        assert!(stop(50).ends_with(" vms=application-49 when=ready"));
        let long = stop(1000);
        let (kept, more) = long.split_once(" when=ready more=").unwrap();
        assert_eq!(kept.split(' ').count() + more.parse::<usize>().unwrap(), 1001);
        assert!(kept.len() < WORDS_BYTES_MAX);
    }

    #[test]
    fn a_prune_names_what_it_has_deleted() {
        let entry = json!({
            "at": "2027-01-01T00:00:00Z", "credential": "ops", "role": "operator", "address": "",
            "path": "/v1/flocks/shop/prune", "details": "keep_last=1",
        });
        let mut entry: AuditEntry = serde_json::from_value(entry).unwrap();
        entry.conclude(true, &json!({ "flock": "shop", "removed": ["a", "b"], "kept": ["c"] }));
        assert_eq!(entry.details, "keep_last=1 removed=a removed=b");
    }
}
