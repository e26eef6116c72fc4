//! An export's chunks, in any order.
//!
//! Leave to read a chunk comes with the page that names it. So each read [walks](Walk) down from a root,
//! through pages that are mostly cached, and nothing need be remembered of the whole map.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use api::wire::{ExportBegun, GRANTS_MAX, Grant, Granted, Mac};
use api::{Client, ClientError, Empty, ExportRequest};
use async_trait::async_trait;
use format::{Chunk, Fingerprint, Name, Page};
use futures::future::try_join_all;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;
use tree::{ChunkSource, ReadError};

use crate::{Error, blocking};

/// Of up to 128 KiB each.
const CHUNKS_MAX: usize = 1024;
/// A leaf describes 4 MiB, and takes about 20 KiB here.
const PAGES_MAX: usize = 4096;
const REQUESTS_MAX: usize = 24;

/// An open export.
#[derive(Clone)]
pub struct Held {
    client: Client,
    pub begun: Arc<ExportBegun>,
}

impl Held {
    pub async fn begin(
        client: &Client,
        flock: &Name,
        snapshot: Option<Name>,
    ) -> Result<Self, Error> {
        let which = &ExportRequest { snapshot, partial: false, request_id: None };
        let begun: ExportBegun =
            client.change(&format!("/v1/flocks/{flock}/export"), which).await?;
        Ok(Self { client: client.clone(), begun: Arc::new(begun) })
    }

    pub async fn read(&self, grants: &[Grant]) -> Result<Vec<Granted>, ClientError> {
        let path = format!("/v1/exports/{}/read", self.begun.id);
        self.client.bulk(&path, &grants, grants.len()).await
    }

    /// The site drops an export that nobody ends, so this may fail.
    pub async fn end(&self) {
        let path = format!("/v1/exports/{}/end", self.begun.id);
        _ = self.client.post::<Empty>(&path, &Empty {}).await;
    }
}

/// A verified chunk or page.
struct Opened {
    chunk: Chunk,
    page: Option<Arc<Page>>,
    children: Leave,
}

/// Leave to read some chunks through one of the exports.
struct Leave {
    export: usize,
    macs: HashMap<Fingerprint, Mac>,
}

pub struct Reader {
    exports: Vec<Held>,
    tops: Vec<Leave>,
    chunks: Cache<Fingerprint, Arc<Opened>>,
    pages: Cache<Fingerprint, Arc<Opened>>,
    requests: Semaphore,
}

impl Reader {
    pub fn new(exports: &[Held]) -> Self {
        let tops = exports.iter().enumerate().map(|(export, held)| Leave {
            export,
            macs: held.begun.grants.iter().map(|grant| (grant.id, grant.mac)).collect(),
        });
        Self {
            exports: exports.to_vec(),
            tops: tops.collect(),
            chunks: Cache::new(CHUNKS_MAX),
            pages: Cache::new(PAGES_MAX),
            requests: Semaphore::new(REQUESTS_MAX),
        }
    }

    pub fn walk(&self) -> Walk<'_> {
        Walk { reader: self, passed: Mutex::default() }
    }

    fn cache(&self, id: Fingerprint) -> &Cache<Fingerprint, Arc<Opened>> {
        if id.is_page() { &self.pages } else { &self.chunks }
    }

    async fn fetch(&self, export: usize, grants: &[Grant]) -> Result<Vec<Opened>, ReadError> {
        let _turn = self.requests.acquire().await;
        let granted = self.exports[export].read(grants).await;
        let granted = granted.map_err(|error| ReadError::Unavailable(error.to_string()))?;
        let ids = Vec::from_iter(grants.iter().map(|grant| grant.id));
        let open = move |(id, Granted { packed, children }): (Fingerprint, Granted)| {
            let chunk = packed.open(id).map_err(|_| ReadError::Malformed(id))?;
            let page = id.is_page().then(|| Page::decode(&chunk)).transpose()?.map(Arc::new);
            let macs = page.iter().flat_map(|page| page.children()).zip(children).collect();
            Ok(Opened { chunk, page, children: Leave { export, macs } })
        };
        blocking(move || ids.into_iter().zip(granted).map(open).collect()).await
    }
}

/// A source for one read, which has what the roots and the pages that it has read lead to.
pub struct Walk<'a> {
    reader: &'a Reader,
    passed: Mutex<Vec<Arc<Opened>>>,
}

impl Walk<'_> {
    fn grant(&self, id: Fingerprint) -> Result<(usize, Grant), ReadError> {
        let passed = self.passed.lock();
        let mut leaves = passed.iter().map(|page| &page.children).chain(&self.reader.tops);
        let found = leaves.find_map(|it| Some((it.export, Grant { id, mac: *it.macs.get(&id)? })));
        found.ok_or(ReadError::Malformed(id))
    }

    async fn open(&self, ids: &[Fingerprint]) -> Result<Vec<Arc<Opened>>, ReadError> {
        let reader = self.reader;
        let (mut found, mut wanted) = (HashMap::new(), vec![Vec::new(); reader.exports.len()]);
        for &id in ids {
            if let Entry::Vacant(entry) = found.entry(id)
                && entry.insert(reader.cache(id).get(&id)).is_none()
            {
                let (export, grant) = self.grant(id)?;
                wanted[export].push(grant);
            }
        }
        let mut fetches = Vec::new();
        for (export, grants) in wanted.iter().enumerate() {
            fetches.extend(grants.chunks(GRANTS_MAX).map(|some| reader.fetch(export, some)));
        }
        for opened in try_join_all(fetches).await?.into_iter().flatten().map(Arc::new) {
            let id = opened.chunk.id();
            reader.cache(id).insert(id, opened.clone());
            found.insert(id, Some(opened));
        }
        let pages = found.values().flatten().filter(|it| it.page.is_some());
        self.passed.lock().extend(pages.cloned());
        Ok(ids.iter().map(|id| found[id].clone().expect("the site answers every grant")).collect())
    }
}

#[async_trait]
impl ChunkSource for Walk<'_> {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        Ok(self.open(ids).await?.iter().map(|it| it.chunk.clone()).collect())
    }

    async fn pages(&self, ids: &[Fingerprint]) -> Result<Vec<Arc<Page>>, ReadError> {
        let page = |it: &Arc<Opened>| it.page.clone().ok_or(ReadError::Malformed(it.chunk.id()));
        self.open(ids).await?.iter().map(page).collect()
    }
}
