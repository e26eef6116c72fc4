//! The client's side of the handshake.

use std::io;

use bytes::{Buf, BufMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::wire::{self, answer, broken, option};

const ANSWERS_MAX: usize = 16;

#[derive(Clone, Copy)]
pub struct Terms {
    pub size: u64,
    pub flags: u16,
    pub payload_bytes_max: u32,
    pub block_status: bool,
}

pub async fn open(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    export: &str,
    context: &[u8],
) -> io::Result<Terms> {
    if stream.read_u64().await? != wire::GREETING_MAGIC
        || stream.read_u64().await? != wire::OPTION_MAGIC
        || stream.read_u16().await? & wire::FIXED_NEWSTYLE == 0
    {
        return Err(broken("this is not a fixed newstyle NBD server"));
    }
    stream.write_u32(wire::FIXED_NEWSTYLE.into()).await?;

    let mut name = Vec::new();
    wire::put_string(&mut name, export.as_bytes());
    let mut block_status = false;
    if ask(stream, option::STRUCTURED_REPLY, &[]).await?.is_ok() {
        let mut query = name.clone();
        query.put_u32(1);
        wire::put_string(&mut query, context);
        let contexts = ask(stream, option::SET_META_CONTEXT, &query).await?;
        block_status = contexts.is_ok_and(|contexts| !contexts.is_empty());
    }

    name.put_u16(1);
    name.put_u16(wire::INFO_BLOCK_SIZE);
    let infos = ask(stream, option::GO, &name).await?.map_err(io::Error::other)?;
    let mut export = None;
    let mut payload_bytes_max = wire::PAYLOAD_BYTES_MAX;
    for info in &infos {
        let mut info = &info[..];
        match info.try_get_u16()? {
            wire::INFO_EXPORT => export = Some((info.try_get_u64()?, info.try_get_u16()?)),
            wire::INFO_BLOCK_SIZE => {
                let _minimum_and_preferred = info.try_get_u64()?;
                payload_bytes_max = info.try_get_u32()?.clamp(1, wire::PAYLOAD_BYTES_MAX);
            }
            _ => {}
        }
    }
    let (size, flags) =
        export.ok_or_else(|| broken("the server did not give the export's size"))?;
    Ok(Terms { size, flags, payload_bytes_max, block_status })
}

/// Sends an option, and returns the answers before its acknowledgement, or the server's refusal.
async fn ask(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    option: u32,
    data: &[u8],
) -> io::Result<Result<Vec<Vec<u8>>, String>> {
    let mut message = Vec::new();
    message.put_u64(wire::OPTION_MAGIC);
    message.put_u32(option);
    wire::put_string(&mut message, data);
    stream.write_all(&message).await?;

    let mut answers = Vec::new();
    while answers.len() < ANSWERS_MAX {
        let mut header = [0; 20];
        stream.read_exact(&mut header).await?;
        let mut header = &header[..];
        let (magic, to, kind, len) =
            (header.get_u64(), header.get_u32(), header.get_u32(), header.get_u32());
        if magic != wire::OPTION_REPLY_MAGIC || to != option || len > wire::OPTION_BYTES_MAX {
            break;
        }
        let mut data = vec![0; len as usize];
        stream.read_exact(&mut data).await?;
        if kind == answer::ACK {
            return Ok(Ok(answers));
        } else if kind & answer::ERROR == 0 {
            answers.push(data);
        } else if !data.is_empty() {
            return Ok(Err(String::from_utf8_lossy(&data).into()));
        } else if kind == answer::UNKNOWN {
            return Ok(Err("the server has no such export".into()));
        } else {
            return Ok(Err(format!("the server refused, with error {}", kind & !answer::ERROR)));
        }
    }
    Err(broken("the server's handshake is malformed"))
}
