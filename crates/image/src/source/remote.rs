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

pub(crate) struct Remote {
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
        self.runtime.block_on(unless_silent(request))?.map_err(io::Error::other)
    }
}

/// Counts only the seconds in which this process runs, so that its own pause is not held against the server.
async fn unless_silent<T>(answer: impl Future<Output = T>) -> io::Result<T> {
    let mut answer = std::pin::pin!(answer);
    for _ in 0..ANSWER_TIMEOUT.as_secs() {
        if let Ok(answer) = tokio::time::timeout(Duration::from_secs(1), &mut answer).await {
            return Ok(answer);
        }
    }
    Err(io::Error::other(format!("its server gave no answer in {ANSWER_TIMEOUT:?}")))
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

    fn hides_writes(&self) -> bool {
        true
    }

    fn forget_cache(&self) -> io::Result<()> {
        *self.window.lock() = Default::default();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_client_is_not_the_servers_silence() {
        let answer_after_pause = async {
            advance(10 * ANSWER_TIMEOUT).await;
            sleep(Duration::from_secs(5)).await;
        };
        unless_silent(answer_after_pause).await.unwrap();
        unless_silent(sleep(2 * ANSWER_TIMEOUT)).await.unwrap_err();
    }
}
