//! The server's answer to a block status: one part for each context that the client has selected.

use bytes::BufMut;

use crate::handshake::Contexts;
use crate::wire::{self, Request, Status, command, part};
use crate::{Errno, Export, Extent, Stretch};

const EXTENTS_MAX: usize = 16 << 10;

/// Each context's id and extents.
pub struct Answer(Vec<(u32, Vec<Status>)>);

pub async fn ask(
    export: &impl Export,
    request: Request,
    contexts: Contexts,
) -> Result<Answer, Errno> {
    let Request { offset, len, flags, .. } = request;
    let mut parts = Vec::new();
    if contexts.allocation {
        let status = |Extent { len, zero }| Status {
            len,
            state: if zero { wire::STATE_HOLE | wire::STATE_ZERO } else { 0 },
        };
        let extents = export.block_status(offset, len).await?;
        parts.push((wire::ALLOCATION_ID, Vec::from_iter(extents.into_iter().map(status))));
    }
    if contexts.bitmap {
        let status = |Stretch { len, changed }| Status {
            len,
            state: if changed { wire::STATE_DIRTY } else { 0 },
        };
        let stretches = export.changes(offset, len).await?;
        parts.push((wire::BITMAP_ID, Vec::from_iter(stretches.into_iter().map(status))));
    }
    for (_, extents) in &mut parts {
        extents.retain(|extent| extent.len > 0);
        extents.truncate(if flags & command::FLAG_ONE_EXTENT == 0 { EXTENTS_MAX } else { 1 });
        let total: u64 = extents.iter().map(|extent| u64::from(extent.len)).sum();
        if total == 0 || total > u64::from(len) {
            return Err(Errno::IO);
        }
    }
    Ok(Answer(parts))
}

impl Answer {
    pub fn encode(&self, cookie: u64, out: &mut impl BufMut) {
        for (number, (context, extents)) in (1..).zip(&self.0) {
            out.put_u32(wire::STRUCTURED_REPLY_MAGIC);
            out.put_u16(if number == self.0.len() { part::FLAG_DONE } else { 0 });
            out.put_u16(part::BLOCK_STATUS);
            out.put_u64(cookie);
            out.put_u32(4 + 8 * extents.len() as u32);
            out.put_u32(*context);
            for extent in extents {
                out.put_u32(extent.len);
                out.put_u32(extent.state);
            }
        }
    }
}
