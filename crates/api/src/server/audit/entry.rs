//! What an entry keeps of a request and its reply: only the words listed here, so never a secret.

use flock::PartnerDeletion;
use format::Name;
use percent_encoding::percent_decode_str;
use serde_json::Value;

use crate::{AuditEntry, AuditSearch, Role};

/// Of an entry's path, and of its details.
const TEXT_CHARS_MAX: usize = 320;
/// The only text that is kept of a request or its reply. Numbers and flags are kept too.
const NAMES: [&str; 18] = [
    "action",
    "addition",
    "as",
    "bridge",
    "change",
    "disk",
    "from",
    "mac_prefix",
    "match",
    "name",
    "project",
    "role",
    "snapshot",
    "to",
    "until",
    "vm",
    "vms",
    "when",
];
const REPLY_NAMES: [&str; 4] = ["code", "flock", "job", "snapshot"];

/// Decoded, so that a search finds a name however the request spelled it.
pub fn path(encoded: &str) -> String {
    clipped(&percent_decode_str(encoded).decode_utf8_lossy())
}

pub fn details(request: &Value) -> String {
    clipped(&words(request).join(" "))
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
            Value::Array(items) if is_name => {
                all.extend(
                    items.iter().filter_map(|item| Some(format!("{key}={}", item.as_str()?))),
                );
            }
            Value::String(text) if is_name => all.push(format!("{key}={text}")),
            Value::Number(number) => all.push(format!("{key}={number}")),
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
        let PartnerDeletion { at, site, flock, keep, count, first, last } = deletion;
        let rules = words(&serde_json::json!(keep)).into_iter().filter(|it| !it.ends_with("=0"));
        let rules = String::from_iter(rules.map(|rule| format!(" keep_{rule}")));
        Self {
            at,
            credential: format!("(site {site})"),
            role: Role::Operator,
            credential_project: None,
            address: site.to_string(),
            project: Some(flock.project.to_string()),
            path: format!("/v1/flocks/{flock}/prune"),
            details: format!("deleted={count} first={first} last={last}{rules}"),
            outcome: Some("ok".into()),
        }
    }
}

impl AuditEntry {
    /// An error's text is not kept, since it may quote the request.
    pub(super) fn conclude(&mut self, is_ok: bool, reply: &Value) {
        let [code, made @ ..] = REPLY_NAMES.map(|key| Some((key, reply[key].as_str()?)));
        let failure = code.map_or("failed", |(_, code)| code);
        self.outcome = Some(if is_ok { "ok" } else { failure }.into());
        for (key, name) in made.into_iter().flatten() {
            let word = format!("{key}={name}");
            if self.path.split('/').all(|part| part != name) && !self.details.contains(&word) {
                self.details = clipped(format!("{} {word}", self.details).trim_start());
            }
        }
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
}
