//! Bounds the memory that JSON bodies take once they are parsed, which can be a hundred times their length.
//!
//! A node parses one large body at a time, off the threads that answer requests, and projects take turns.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use format::Name;
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::auth::Caller;
use super::turns::SMALL_BODY_BYTES;
use crate::{Code, Problem};

/// The commit of a flock with the most disks counts for about 160 MiB.
const PARSED_BYTES_MAX: usize = 192 << 20;

#[derive(Default)]
pub struct Parsing {
    node: Arc<Mutex<()>>,
    /// Only the first of a project's bodies waits for the node.
    projects: parking_lot::Mutex<HashMap<Option<Name>, Arc<Mutex<()>>>>,
}

/// Keep it for as long as any `Value` of the body.
pub struct Turn {
    _locks: Option<[OwnedMutexGuard<()>; 2]>,
}

impl Parsing {
    pub async fn run<T: Send + 'static>(
        &self,
        caller: Option<&Caller>,
        body: Bytes,
        parse: impl FnOnce(&[u8]) -> T + Send + 'static,
    ) -> Result<(T, Turn), Problem> {
        if body.len() <= SMALL_BODY_BYTES {
            return Ok((parse(&body), Turn { _locks: None }));
        }
        let project = caller.and_then(|caller| caller.credential.project.clone());
        let own = self.projects.lock().entry(project).or_default().clone();
        let turn =
            Turn { _locks: Some([own.lock_owned().await, self.node.clone().lock_owned().await]) };
        let parse = move || match parsed_bytes(&body) <= PARSED_BYTES_MAX {
            true => Ok((parse(&body), turn)),
            false => {
                Err(Code::Invalid.because("the body has too many values; send less at a time"))
            }
        };
        rpc::joined(rpc::spawn_blocking(parse)).await
    }
}

/// About what a `serde_json::Value` of this text takes, apart from its strings.
fn parsed_bytes(json: &[u8]) -> usize {
    let (mut bytes, mut is_in_string, mut is_escaped) = (0, false, false);
    for byte in json {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'"' => is_in_string = !is_in_string,
            b'\\' => is_escaped = is_in_string,
            _ if is_in_string => {}
            // Serde takes a list for a struct too.
            b'{' | b'[' => bytes += 700,
            b',' => bytes += 64,
            _ => {}
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    use format::{Fingerprint, PageRef, Root};
    use serde_json::json;

    use super::*;
    use crate::wire::Receipt;

    #[test]
    fn only_what_lies_outside_strings_counts() {
        assert_eq!(parsed_bytes(br#"["[{,\"[{,\\",{}]"#), parsed_bytes(b"[0,{}]"));
    }

    #[test]
    fn the_commit_of_the_most_disks_is_within_the_bound() {
        let page = PageRef { page: Fingerprint::from_bytes([1; 32]), blocks: 1 };
        let image = flock::Image { root: Root::new(1, Some(page)), profile: None };
        let disk = host::DiskSpec { name: Name::new("d").unwrap(), size: 1 };
        let one = json!([disk, image, Receipt { page, level: 1, mac: [0; 16] }]).to_string();
        assert!(1024 * 26 * parsed_bytes(one.as_bytes()) < PARSED_BYTES_MAX);
    }
}
