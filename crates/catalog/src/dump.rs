//! A whole catalog as one JSON document: a backup, or a new site's first records.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::record::{decode, path};
use crate::{CatalogError, Record};

/// Read and write it with `serde_json`. Each record keeps its exact text.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dump {
    format: Format,
    revision: u64,
    tables: BTreeMap<String, BTreeMap<String, Box<RawValue>>>,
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
        value.map(|value| decode(&path::<R>(key), value.get().as_bytes())).transpose()
    }

    pub fn list<R: Record>(&self) -> Result<Vec<(String, R)>, CatalogError> {
        let rows = self.tables.get(R::TABLE).into_iter().flatten();
        rows.map(|(key, value)| Ok((key.clone(), decode(&path::<R>(key), value.get().as_bytes())?)))
            .collect()
    }

    /// Panics if the record's type has no JSON form.
    pub fn put<R: Record>(&mut self, key: &str, record: &R) {
        let value = serde_json::value::to_raw_value(record).expect("a record has a JSON form");
        self.tables.entry(R::TABLE.to_owned()).or_default().insert(key.to_owned(), value);
    }

    pub fn delete<R: Record>(&mut self, key: &str) {
        if let Some(table) = self.tables.get_mut(R::TABLE) {
            table.remove(key);
        }
    }

    pub(crate) fn from_rows(
        revision: u64,
        rows: Vec<(String, Bytes)>,
    ) -> Result<Self, CatalogError> {
        let mut dump = Self { revision, ..Self::default() };
        for (path, value) in rows {
            let malformed = |cause: String| CatalogError::Malformed { key: path.clone(), cause };
            let (table, key) =
                path.split_once('/').ok_or_else(|| malformed("it has no table".into()))?;
            let value =
                serde_json::from_slice(&value).map_err(|error| malformed(error.to_string()))?;
            dump.tables.entry(table.to_owned()).or_default().insert(key.to_owned(), value);
        }
        Ok(dump)
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = (String, Bytes)> {
        self.tables.iter().flat_map(|(table, rows)| {
            rows.iter()
                .map(move |(key, value)| (format!("{table}/{key}"), value.get().to_owned().into()))
        })
    }
}
