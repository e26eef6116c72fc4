//! Matching replies to requests. A read succeeds only if its parts cover it exactly, so a faulty
//! server cannot pass off a gap as zeros.

use std::io;
use std::ops::Range;

use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::oneshot;

use super::Shared;
use crate::Errno;
use crate::wire::{self, Request, Status, broken, command, part};

#[derive(Default)]
pub struct Reply {
    pub data: Vec<u8>,
    pub extents: Vec<Status>,
}

pub struct Pending {
    request: Request,
    reply: Reply,
    filled: Vec<Range<usize>>,
    error: Option<Errno>,
    done: oneshot::Sender<Result<Reply, Errno>>,
}

/// Runs until the connection fails.
pub async fn receive(mut reader: impl AsyncRead + Unpin, shared: &Shared) -> io::Result<()> {
    let take = |cookie| {
        let pending = shared.pending.lock().as_mut().ok().and_then(|all| all.remove(&cookie));
        pending.ok_or_else(|| broken("a reply answers no request"))
    };
    loop {
        match reader.read_u32().await? {
            wire::SIMPLE_REPLY_MAGIC => {
                let errno = reader.read_u32().await?;
                let mut pending = take(reader.read_u64().await?)?;
                let Request { command, offset, len, .. } = pending.request;
                if errno != 0 {
                    pending.error = Some(Errno(errno));
                } else if command == command::READ {
                    reader.read_exact(pending.fill(offset, len)?).await?;
                }
                pending.finish()?;
            }
            wire::STRUCTURED_REPLY_MAGIC => {
                let (flags, kind) = (reader.read_u16().await?, reader.read_u16().await?);
                let mut pending = take(reader.read_u64().await?)?;
                let len = reader.read_u32().await?;
                pending.read_part(&mut reader, kind, len).await?;
                if flags & part::FLAG_DONE != 0 {
                    pending.finish()?;
                } else if let Ok(all) = &mut *shared.pending.lock() {
                    all.insert(pending.request.cookie, pending);
                }
            }
            _ => return Err(broken("a reply has the wrong magic number")),
        }
    }
}

impl Pending {
    pub fn new(request: Request, done: oneshot::Sender<Result<Reply, Errno>>) -> Self {
        Self { request, reply: Reply::default(), filled: Vec::new(), error: None, done }
    }

    async fn read_part(
        &mut self,
        reader: &mut (impl AsyncRead + Unpin),
        kind: u16,
        len: u32,
    ) -> io::Result<()> {
        match (kind, len) {
            (part::NONE, 0) => {}
            (part::DATA, 9..) => {
                let offset = reader.read_u64().await?;
                reader.read_exact(self.fill(offset, len - 8)?).await?;
            }
            (part::HOLE, 12) => {
                self.fill(reader.read_u64().await?, reader.read_u32().await?)?;
            }
            (part::BLOCK_STATUS, 12..=wire::PAYLOAD_BYTES_MAX)
                if len % 8 == 4 && self.reply.extents.is_empty() =>
            {
                let _context = reader.read_u32().await?;
                for _ in 0..len / 8 {
                    let (len, state) = (reader.read_u32().await?, reader.read_u32().await?);
                    self.reply.extents.push(Status { len, state });
                }
            }
            (part::IS_ERROR.., 6..=wire::OPTION_BYTES_MAX) => {
                self.error = Some(Errno(reader.read_u32().await?));
                reader.read_exact(&mut vec![0; len as usize - 4]).await?;
            }
            _ => return Err(broken("a reply has a malformed part")),
        }
        Ok(())
    }

    /// The zeroed place for one part of a read.
    fn fill(&mut self, offset: u64, len: u32) -> io::Result<&mut [u8]> {
        let whole = self.request.len;
        let start = offset
            .checked_sub(self.request.offset)
            .filter(|start| len > 0 && start.saturating_add(len.into()) <= whole.into())
            .filter(|_| self.request.command == command::READ && self.filled.len() < whole as usize)
            .ok_or_else(|| broken("a reply lies outside its read"))? as usize;
        if self.reply.data.is_empty() {
            self.reply.data = vec![0; whole as usize];
        }
        let range = start..start + len as usize;
        self.filled.push(range.clone());
        Ok(&mut self.reply.data[range])
    }

    fn finish(mut self) -> io::Result<()> {
        self.filled.sort_by_key(|range| range.start);
        let whole = match self.request.command {
            command::READ => {
                let join = |end, range: &Range<usize>| (range.start == end).then_some(range.end);
                self.filled.iter().try_fold(0, join) == Some(self.request.len as usize)
            }
            command::BLOCK_STATUS => self.reply.extents.first().is_some_and(|first| first.len > 0),
            _ => true,
        };
        if !whole && self.error.is_none() {
            return Err(broken("a reply does not cover its request"));
        }
        let _caller_left = self.done.send(self.error.map_or(Ok(self.reply), Err));
        Ok(())
    }
}
