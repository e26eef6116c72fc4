//! Large records that have been parsed lately. A copy of one costs a fraction of parsing it again.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;

/// A smaller record is parsed about as fast as it is found.
const JSON_BYTES_MIN: usize = 2 << 10;
/// Of JSON. The older of two generations goes when the newer has this much.
const GENERATION_BYTES: usize = 4 << 20;

/// For [`Record::from_json`](crate::Record::from_json). Records are found by their bytes, so none is ever stale.
pub struct Parsed<R>(Mutex<Generations<R>>);

/// By the hash of the JSON.
type Generation<R> = BTreeMap<u64, Arc<(Box<[u8]>, R)>>;

struct Generations<R> {
    newer: Generation<R>,
    newer_bytes: usize,
    older: Generation<R>,
}

impl<R: Clone + DeserializeOwned> Parsed<R> {
    #[expect(clippy::new_without_default, reason = "it is only ever a static")]
    pub const fn new() -> Self {
        Self(Mutex::new(Generations {
            newer: BTreeMap::new(),
            newer_bytes: 0,
            older: BTreeMap::new(),
        }))
    }

    pub fn get(&self, json: &[u8]) -> serde_json::Result<R> {
        if !(JSON_BYTES_MIN..GENERATION_BYTES).contains(&json.len()) {
            return serde_json::from_slice(json);
        }
        let hash = xxhash_rust::xxh3::xxh3_64(json);
        let found = {
            let all = self.0.lock();
            all.newer.get(&hash).or(all.older.get(&hash)).cloned()
        };
        if let Some(found) = found.filter(|found| *found.0 == *json) {
            return Ok(found.1.clone());
        }
        let record: R = serde_json::from_slice(json)?;
        let entry = Arc::new((json.into(), record.clone()));
        let _freed_outside_the_lock = self.0.lock().insert(hash, entry);
        Ok(record)
    }
}

impl<R> Generations<R> {
    fn insert(&mut self, hash: u64, entry: Arc<(Box<[u8]>, R)>) -> Generation<R> {
        self.newer_bytes += entry.0.len();
        self.newer.insert(hash, entry);
        if self.newer_bytes < GENERATION_BYTES {
            return Generation::new();
        }
        self.newer_bytes = 0;
        std::mem::replace(&mut self.older, std::mem::take(&mut self.newer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_text_gives_its_own_record_and_old_ones_go() {
        let parsed = Parsed::<String>::new();
        let text = |number: usize| format!("{number:>60000}");
        for number in (0..300).flat_map(|number| [number, number / 2, number]) {
            assert_eq!(parsed.get(format!("{:?}", text(number)).as_bytes()).unwrap(), text(number));
        }
        let all = parsed.0.lock();
        assert!((all.newer.len() + all.older.len()) * 60000 < 2 * GENERATION_BYTES + 60000);
    }
}
