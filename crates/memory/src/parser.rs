//! Reads the stream that QEMU sends, and refuses whatever it does not know.

use bytes::{Buf, Bytes, BytesMut};

use crate::stream::{Block, flag, section};
use crate::{Layout, Malformed, PAGE_BYTES};

const MAGIC: &[u8] = b"QEVM\0\0\0\x03";
/// Commands that the destination does without: the return path and its ping, post-copy, and the start
/// of the switch-over.
const IDLE_COMMANDS: [u16; 4] = [1, 2, 3, 11];

/// The flags of a record about a block dirty bitmap.
mod bitmap {
    pub const LAST: u8 = 0x01;
    pub const ZEROS: u8 = 0x02;
    pub const NAME: u8 = 0x04;
    pub const NODE: u8 = 0x08;
    pub const START: u8 = 0x10;
    pub const BITS: u8 = 0x40;
    pub const MORE_FLAGS: u8 = 0x80;
}

#[derive(Debug, PartialEq, Eq)]
pub enum Record {
    Layout(Layout),
    Zero(u64),
    Page(u64, Bytes),
}

#[derive(Default)]
pub struct Parser {
    state: State,
    opening: Vec<u8>,
    layout: Option<Layout>,
    block: usize,
    is_ram_ended: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Opening,
    BetweenSections,
    Ram,
    /// The sender uses a bitmap to hold QEMU back, and nobody wants its content.
    Bitmap,
    Footer,
    Devices,
}

enum Stop {
    NeedMore,
    Unknown(String),
}

/// What one step makes of the bytes that it took.
enum Taken {
    Nothing,
    Record(Record),
    /// They end with this page.
    Page(u64),
}

impl Parser {
    /// Takes the next record from the front of `buffer`. `None` if that needs more bytes.
    pub fn next(&mut self, buffer: &mut BytesMut) -> Result<Option<Record>, Malformed> {
        while self.state != State::Devices {
            let mut input = Input(buffer);
            let taken = match self.step(&mut input) {
                Ok(taken) => taken,
                Err(Stop::NeedMore) => break,
                Err(Stop::Unknown(what)) => return Err(Malformed(format!("QEMU sent {what}"))),
            };
            let length = buffer.len() - input.0.len();
            let page = if matches!(taken, Taken::Page(_)) { PAGE_BYTES } else { 0 };
            buffer.advance(length - page);
            match taken {
                Taken::Nothing => {}
                Taken::Record(record) => return Ok(Some(record)),
                Taken::Page(number) => {
                    return Ok(Some(Record::Page(number, buffer.split_to(page).freeze())));
                }
            }
        }
        Ok(None)
    }

    /// Whether every page has been read. The rest of the stream is the state of the devices.
    pub fn is_at_devices(&self) -> bool {
        self.state == State::Devices
    }

    /// Changes nothing unless all the bytes that it needs are there.
    fn step(&mut self, input: &mut Input) -> Result<Taken, Stop> {
        let whole = input.0;
        match self.state {
            State::Opening => {
                if input.take(MAGIC.len())? != MAGIC || input.u8()? != section::CONFIGURATION {
                    return Err(Stop::Unknown("an unknown kind of stream".into()));
                }
                let machine_bytes = input.u32()?;
                input.take(machine_bytes as usize)?;
                self.opening = input.since(whole).to_vec();
                self.state = State::BetweenSections;
            }
            State::BetweenSections => return self.begin_section(input),
            State::Ram => return self.page(input),
            State::Bitmap => self.skip_bitmap(input)?,
            State::Footer => {
                if input.take(5)?[0] != section::FOOTER {
                    return Err(Stop::Unknown("a section without its footer".into()));
                }
                self.state = State::BetweenSections;
            }
            State::Devices => {}
        }
        Ok(Taken::Nothing)
    }

    fn begin_section(&mut self, input: &mut Input) -> Result<Taken, Stop> {
        let whole = input.0;
        match input.u8()? {
            section::COMMAND => {
                let (command, length) = (input.u16()?, input.u16()?);
                input.take(length.into())?;
                if !IDLE_COMMANDS.contains(&command) {
                    return Err(Stop::Unknown(format!("the command {command}")));
                }
            }
            section::START => {
                let (section, name) = (input.u32()?, input.name()?);
                input.take(8)?;
                match name {
                    b"dirty-bitmap" => self.state = State::Bitmap,
                    b"ram" if self.layout.is_none() => {
                        let blocks = block_list(input)?;
                        let opening = [&self.opening, input.since(whole)].concat().into();
                        let layout = self.layout.insert(Layout { opening, section, blocks });
                        return Ok(Taken::Record(Record::Layout(layout.clone())));
                    }
                    _ => return Err(Stop::Unknown(format!("a section {}", name.escape_ascii()))),
                }
            }
            kind @ (section::PART | section::END) => {
                let id = input.u32()?;
                let is_ram = self.layout.as_ref().is_some_and(|layout| layout.section == id);
                self.is_ram_ended |= is_ram && kind == section::END;
                self.state = if is_ram { State::Ram } else { State::Bitmap };
            }
            section::FULL if self.is_ram_ended => {
                (input.0, self.state) = (whole, State::Devices);
            }
            kind => return Err(Stop::Unknown(format!("a section of kind {kind}"))),
        }
        Ok(Taken::Nothing)
    }

    fn page(&mut self, input: &mut Input) -> Result<Taken, Stop> {
        let word = input.u64()?;
        let (index, flags) = (word / PAGE_BYTES as u64, word % PAGE_BYTES as u64);
        let kind = flags & !flag::SAME_BLOCK;
        match kind {
            flag::LAST => self.state = State::Footer,
            flag::MULTIFD_FLUSH => {}
            flag::ZERO | flag::PAGE => {
                let blocks = self.layout.as_ref().map_or(&[][..], |layout| &layout.blocks);
                if flags == kind {
                    let name = input.name()?;
                    let found = blocks.iter().position(|block| block.name == name);
                    self.block = found.unwrap_or(usize::MAX);
                }
                let number = blocks
                    .get(self.block)
                    .and_then(|block| block.pages.clone().nth(index as usize))
                    .ok_or_else(|| Stop::Unknown("a page outside the guest's memory".into()))?;
                return match kind {
                    flag::PAGE => input.take(PAGE_BYTES).map(|_| Taken::Page(number)),
                    _ if input.u8()? == 0 => Ok(Taken::Record(Record::Zero(number))),
                    _ => Err(Stop::Unknown("a filled page".into())),
                };
            }
            _ => return Err(Stop::Unknown(format!("a page with the flags {flags:#x}"))),
        }
        Ok(Taken::Nothing)
    }

    fn skip_bitmap(&mut self, input: &mut Input) -> Result<(), Stop> {
        let flags = input.u8()?;
        let has = |flag| flags & flag != 0;
        if has(bitmap::MORE_FLAGS) || (has(bitmap::BITS) && !has(bitmap::ZEROS)) {
            return Err(Stop::Unknown("a dirty bitmap that is in use".into()));
        }
        for _ in [bitmap::NODE, bitmap::NAME].into_iter().filter(|flag| has(*flag)) {
            input.name()?;
        }
        input.take(if has(bitmap::START) { 5 } else { 0 })?;
        input.take(if has(bitmap::BITS) { 12 } else { 0 })?;
        if has(bitmap::LAST) {
            self.state = State::Footer;
        }
        Ok(())
    }
}

/// Reads to the end of the section that starts the RAM.
fn block_list(input: &mut Input) -> Result<Vec<Block>, Stop> {
    let unknown = || Stop::Unknown("an unknown list of memory blocks".into());
    let total = input.u64()?;
    if total % PAGE_BYTES as u64 != flag::BLOCK_LIST {
        return Err(unknown());
    }
    let (mut blocks, mut start) = (Vec::new(), 0);
    while start < total / PAGE_BYTES as u64 {
        let name = input.name()?.to_vec();
        let end = start + input.u64()?.div_ceil(PAGE_BYTES as u64);
        blocks.push(Block { name, pages: start..end });
        start = end;
    }
    let mut word = input.u64()?;
    if word == flag::MULTIFD_FLUSH {
        word = input.u64()?;
    }
    if word != flag::LAST || input.take(5)?[0] != section::FOOTER {
        return Err(unknown());
    }
    Ok(blocks)
}

struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn take(&mut self, length: usize) -> Result<&'a [u8], Stop> {
        self.0.split_off(..length).ok_or(Stop::NeedMore)
    }

    fn since(&self, earlier: &'a [u8]) -> &'a [u8] {
        &earlier[..earlier.len() - self.0.len()]
    }

    fn u8(&mut self) -> Result<u8, Stop> {
        Ok(self.take(1)?[0])
    }

    fn u16(&mut self) -> Result<u16, Stop> {
        Ok(self.take(2)?.get_u16())
    }

    fn u32(&mut self) -> Result<u32, Stop> {
        Ok(self.take(4)?.get_u32())
    }

    fn u64(&mut self) -> Result<u64, Stop> {
        Ok(self.take(8)?.get_u64())
    }

    fn name(&mut self) -> Result<&'a [u8], Stop> {
        let length = self.u8()?;
        self.take(length.into())
    }
}
