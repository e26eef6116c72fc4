//! Disks behind an NBD server.

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::Source;
use crate::Error;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// A server that has stopped must not hold the import, and so collection, for ever.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// How much of the disk one question about holes covers.
const WINDOW_BYTES: u64 = 1 << 30;

pub(super) struct Remote {
    name: String,
    client: nbd::Client,
    runtime: Handle,
    /// The range that the server was last asked about, and the data in it.
    window: Mutex<(Range<u64>, Vec<Range<u64>>)>,
}

impl Remote {
    pub async fn connect(uri: &str) -> Result<Self, Error> {
        let connect = async {
            let client = tokio::time::timeout(CONNECT_TIMEOUT, nbd::Client::connect(uri)).await?;
            client.map_err(io::Error::other)
        };
        Ok(Self::new(uri.into(), connect.await.map_err(Error::reading(uri))?))
    }

    pub fn new(name: String, client: nbd::Client) -> Self {
        Self { name, client, runtime: Handle::current(), window: Mutex::default() }
    }

    fn ask<T>(&self, request: impl Future<Output = Result<T, nbd::ClientError>>) -> io::Result<T> {
        let answer =
            self.runtime.block_on(async { tokio::time::timeout(ANSWER_TIMEOUT, request).await });
        let silent =
            |_| io::Error::other(format!("its server gave no answer in {ANSWER_TIMEOUT:?}"));
        answer.map_err(silent)?.map_err(io::Error::other)
    }
}

impl Source for Remote {
    fn name(&self) -> String {
        self.name.clone()
    }

    fn size(&self) -> u64 {
        self.client.size()
    }

    fn next_data(&self, mut offset: u64) -> io::Result<Option<Range<u64>>> {
        let (asked, data) = &mut *self.window.lock();
        while offset < self.size() {
            if !asked.contains(&offset) {
                let length = WINDOW_BYTES.min(self.size() - offset);
                let extents = self.ask(self.client.block_status(offset, length));
                data.clear();
                let mut start = offset;
                for extent in extents? {
                    let end = start + u64::from(extent.len);
                    data.extend((!extent.zero).then_some(start..end));
                    start = end;
                }
                *asked = offset..start;
            }
            match data.get(data.partition_point(|range| range.end <= offset)) {
                Some(range) => return Ok(Some(range.start.max(offset)..range.end)),
                None => offset = asked.end,
            }
        }
        Ok(None)
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let read = self.client.read(range.start, (range.end - range.start) as usize);
        self.ask(read)
    }
}
