//! The server's side of the fixed newstyle handshake.

use std::io;

use bytes::{Buf, BufMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::wire::{self, answer, broken, can, option};
use crate::{Export, Exports};

const PREFERRED_BLOCK_BYTES: u32 = 4096;

/// What the two sides settled on.
pub struct Agreed<E> {
    pub export: E,
    pub structured: bool,
    pub block_status: Contexts,
}

/// What a block status tells the client.
#[derive(Clone, Copy, Default)]
pub struct Contexts {
    pub allocation: bool,
    pub bitmap: bool,
}

impl Contexts {
    pub fn any(self) -> bool {
        self.allocation || self.bitmap
    }
}

/// Returns `None` if the client leaves politely without choosing an export.
pub async fn accept<X: Exports>(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    exports: &X,
) -> io::Result<Option<Agreed<X::Export>>> {
    let mut greeting = Vec::new();
    greeting.put_u64(wire::GREETING_MAGIC);
    greeting.put_u64(wire::OPTION_MAGIC);
    greeting.put_u16(wire::FIXED_NEWSTYLE | wire::NO_ZEROES);
    stream.write_all(&greeting).await?;

    let flags = stream.read_u32().await?;
    if flags & !u32::from(wire::FIXED_NEWSTYLE | wire::NO_ZEROES) != 0 {
        return Err(broken("the client set unknown handshake flags"));
    }
    let mut talk = Talk {
        exports,
        padded: flags & u32::from(wire::NO_ZEROES) == 0,
        structured: false,
        selected: None,
        option: 0,
        out: Vec::new(),
    };
    loop {
        let mut header = [0; 16];
        stream.read_exact(&mut header).await?;
        let mut header = &header[..];
        if header.get_u64() != wire::OPTION_MAGIC {
            return Err(broken("an option has the wrong magic number"));
        }
        talk.option = header.get_u32();
        let len = header.get_u32();
        let next = if len > wire::OPTION_BYTES_MAX {
            talk.answer(answer::TOO_BIG, b"the option is too long");
            Next::Close
        } else {
            let mut data = vec![0; len as usize];
            stream.read_exact(&mut data).await?;
            talk.option(&data).unwrap_or_else(|| {
                talk.answer(answer::INVALID, b"the option is malformed or out of order");
                Next::Option
            })
        };
        stream.write_all(&std::mem::take(&mut talk.out)).await?;
        match next {
            Next::Option => {}
            Next::Close => return Ok(None),
            Next::Transmit(agreed) => return Ok(Some(agreed)),
        }
    }
}

enum Next<E> {
    Option,
    Close,
    Transmit(Agreed<E>),
}

struct Talk<'a, X> {
    exports: &'a X,
    padded: bool,
    structured: bool,
    /// The export for which the client selected block status.
    selected: Option<(Vec<u8>, Contexts)>,
    option: u32,
    out: Vec<u8>,
}

impl<X: Exports> Talk<'_, X> {
    /// Answers one option, or returns `None` for a malformed one.
    fn option(&mut self, data: &[u8]) -> Option<Next<X::Export>> {
        match self.option {
            option::EXPORT_NAME => return Some(self.export_name(data)),
            option::INFO | option::GO => return self.info(data),
            option::ABORT => {
                self.answer(answer::ACK, &[]);
                return Some(Next::Close);
            }
            option::LIST | option::STRUCTURED_REPLY if !data.is_empty() => return None,
            option::LIST => {
                for name in self.exports.names() {
                    let mut entry = Vec::new();
                    wire::put_string(&mut entry, name.as_bytes());
                    self.answer(answer::SERVER, &entry);
                }
            }
            option::STRUCTURED_REPLY => self.structured = true,
            option::LIST_META_CONTEXT | option::SET_META_CONTEXT => self.meta_context(data)?,
            _ => {
                self.answer(answer::UNSUPPORTED, &[]);
                return Some(Next::Option);
            }
        }
        self.answer(answer::ACK, &[]);
        Some(Next::Option)
    }

    /// The old way to choose an export, which has no means of refusing but to hang up.
    fn export_name(&mut self, name: &[u8]) -> Next<X::Export> {
        let Ok(export) = self.open(name) else { return Next::Close };
        self.out.put_u64(export.size());
        self.out.put_u16(transmission_flags(&export));
        if self.padded {
            self.out.put_bytes(0, 124);
        }
        self.transmit(name, export)
    }

    fn info(&mut self, mut data: &[u8]) -> Option<Next<X::Export>> {
        let name = take_string(&mut data)?;
        if usize::from(data.try_get_u16().ok()?) * 2 != data.len() {
            return None;
        }
        let export = match self.open(name) {
            Ok(export) => export,
            Err(why) => {
                self.answer(answer::UNKNOWN, why.as_bytes());
                return Some(Next::Option);
            }
        };
        let mut info = Vec::new();
        info.put_u16(wire::INFO_EXPORT);
        info.put_u64(export.size());
        info.put_u16(transmission_flags(&export));
        self.answer(answer::INFO, &info);
        info.clear();
        info.put_u16(wire::INFO_BLOCK_SIZE);
        for bytes in [1, PREFERRED_BLOCK_BYTES, wire::PAYLOAD_BYTES_MAX] {
            info.put_u32(bytes);
        }
        self.answer(answer::INFO, &info);
        self.answer(answer::ACK, &[]);
        Some(if self.option == option::GO { self.transmit(name, export) } else { Next::Option })
    }

    fn meta_context(&mut self, mut data: &[u8]) -> Option<()> {
        let selecting = self.option == option::SET_META_CONTEXT;
        if selecting {
            self.selected = None;
        }
        let name = take_string(&mut data)?;
        let queries = data.try_get_u32().ok()?;
        let queries = (0..queries).map(|_| take_string(&mut data)).collect::<Option<Vec<_>>>()?;
        if !data.is_empty() || (selecting && !self.structured) {
            return None;
        }
        let bitmap = self.exports.bitmap().map(|name| format!("{}{name}", wire::BITMAP));
        let mut offer = |id: u32, context: &[u8]| {
            // A list may also ask for a whole namespace, or for everything.
            let lists = |query: &&[u8]| query.ends_with(b":") && context.starts_with(query);
            let is_wanted = queries.contains(&context)
                || (!selecting && (queries.is_empty() || queries.iter().any(lists)));
            if is_wanted {
                let id = if selecting { id } else { 0 };
                self.answer(answer::META_CONTEXT, &[&id.to_be_bytes(), context].concat());
            }
            is_wanted
        };
        let contexts = Contexts {
            allocation: offer(wire::ALLOCATION_ID, wire::ALLOCATION),
            bitmap: bitmap.is_some_and(|context| offer(wire::BITMAP_ID, context.as_bytes())),
        };
        if selecting {
            self.selected = Some((name.to_vec(), contexts));
        }
        Some(())
    }

    fn open(&self, name: &[u8]) -> Result<X::Export, String> {
        self.exports.open(str::from_utf8(name).map_err(|_| "the export name is not UTF-8")?)
    }

    fn transmit(&mut self, name: &[u8], mut export: X::Export) -> Next<X::Export> {
        if export.connected().is_err() {
            self.out.clear();
            return Next::Close;
        }
        let selected = self.selected.take().filter(|(export, _)| export == name);
        let block_status = selected.map(|(_, contexts)| contexts).unwrap_or_default();
        Next::Transmit(Agreed { export, structured: self.structured, block_status })
    }

    fn answer(&mut self, kind: u32, data: &[u8]) {
        self.out.put_u64(wire::OPTION_REPLY_MAGIC);
        self.out.put_u32(self.option);
        self.out.put_u32(kind);
        wire::put_string(&mut self.out, data);
    }
}

fn take_string<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = data.try_get_u32().ok()?;
    data.split_off(..len as usize)
}

fn transmission_flags(export: &impl Export) -> u16 {
    let changes =
        if export.read_only() { can::ONLY_READ } else { can::FUA | can::TRIM | can::WRITE_ZEROES };
    can::HAS_FLAGS | can::FLUSH | can::MULTI_CONN | changes
}
