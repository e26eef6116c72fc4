//! A whole catalog as one JSON document: a backup, or a new site's first records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use serde::ser::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::json;
use serde_json::value::RawValue;

use crate::protocol::Page;
use crate::record::{decode, path};
use crate::server::packed::Packed;
use crate::{CatalogError, Record};

/// Read and write it with `serde_json`. Each record keeps its exact text.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dump {
    format: Format,
    revision: u64,
    /// When it was taken, for the operator to read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    taken_us: Option<u64>,
    tables: BTreeMap<String, BTreeMap<String, Value>>,
}

fn clock_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

#[derive(Clone, Debug)]
struct Value(Packed);

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let plain = self.0.plain();
        serde_json::from_slice::<&RawValue>(&plain).map_err(S::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text: Box<str> = Box::<RawValue>::deserialize(deserializer)?.into();
        Ok(Self(Packed::new(text.into_boxed_bytes().into())))
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
enum Format {
    #[default]
    #[serde(rename = "flockshift-catalog-1")]
    One,
}

impl Dump {
    pub fn new() -> Self {
        Self::default()
    }

    /// Rises with every change to the catalog, so the newest of several backups has the highest.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// How many records there are in all tables.
    pub fn records(&self) -> usize {
        self.tables.values().map(BTreeMap::len).sum()
    }

    pub fn get<R: Record>(&self, key: &str) -> Result<Option<R>, CatalogError> {
        let value = self.tables.get(R::TABLE).and_then(|table| table.get(key));
        value.map(|value| decode(&path::<R>(key), &value.0.plain())).transpose()
    }

    pub fn list<R: Record>(&self) -> Result<Vec<(String, R)>, CatalogError> {
        let rows = self.tables.get(R::TABLE).into_iter().flatten();
        rows.map(|(key, value)| Ok((key.clone(), decode(&path::<R>(key), &value.0.plain())?)))
            .collect()
    }

    /// Panics if the record's type has no JSON form.
    pub fn put<R: Record>(&mut self, key: &str, record: &R) {
        let value = serde_json::to_vec(record).expect("a record has a JSON form");
        let value = Value(Packed::new(value.into()));
        self.tables.entry(R::TABLE.to_owned()).or_default().insert(key.to_owned(), value);
    }

    pub fn delete<R: Record>(&mut self, key: &str) {
        if let Some(table) = self.tables.get_mut(R::TABLE) {
            table.remove(key);
        }
    }

    /// The keys, by table, of the records that only one of the two has, or that differ.
    pub fn differences(&self, other: &Self) -> BTreeMap<String, BTreeSet<String>> {
        let mut found = BTreeMap::<String, BTreeSet<String>>::new();
        for (one, other) in [(self, other), (other, self)] {
            for (table, rows) in &one.tables {
                let theirs = |key| other.tables.get(table)?.get(key).map(|value| value.0.plain());
                for (key, _) in rows.iter().filter(|(key, it)| theirs(*key) != Some(it.0.plain())) {
                    found.entry(table.clone()).or_default().insert(key.clone());
                }
            }
        }
        found
    }

    pub(crate) fn of_rows(revision: u64, rows: impl Iterator<Item = (Arc<str>, Packed)>) -> Self {
        let mut dump = Self { revision, taken_us: Some(clock_us()), ..Self::default() };
        for (path, value) in rows {
            let (table, key) = path.split_once('/').unwrap_or((&path, ""));
            dump.tables.entry(table.into()).or_default().insert(key.into(), Value(value));
        }
        dump
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = (String, Packed)> {
        self.tables.iter().flat_map(|(table, rows)| {
            rows.iter().map(move |(key, value)| (format!("{table}/{key}"), value.0.clone()))
        })
    }
}

/// Turns the pages of a list of every row into the text of a [`Dump`].
#[derive(Default)]
pub(crate) struct Text {
    has_begun: bool,
    table: Option<String>,
}

impl Text {
    /// The text is whole only after the last page, so one that was cut short cannot be restored.
    pub fn of(&mut self, page: &Page) -> Bytes {
        let mut text = Vec::new();
        if !std::mem::replace(&mut self.has_begun, true) {
            let (format, revision, now) = (json!(Format::One), page.revision, clock_us());
            let head = format!(r#""format":{format},"revision":{revision},"taken_us":{now}"#);
            text.extend(format!(r#"{{{head},"tables":{{"#).bytes());
        }
        for (path, row) in &page.rows {
            let (table, key) = path.split_once('/').unwrap_or((path, ""));
            let lead = match self.table.replace(table.into()) {
                Some(last) if last == table => ",".into(),
                Some(_) => format!("}},{}:{{", json!(table)),
                None => format!("{}:{{", json!(table)),
            };
            text.extend(format!("{lead}{}:", json!(key)).bytes());
            text.extend_from_slice(&row.value);
        }
        if !page.more {
            text.extend_from_slice(if self.table.is_some() { b"}}}" } else { b"}}" });
        }
        text.into()
    }
}
