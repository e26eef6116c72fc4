//! What a server serves.

use bytes::Bytes;

/// The disks behind one socket.
pub trait Exports: Sync {
    type Export: Export;

    fn names(&self) -> Vec<String>;

    /// The export lives as long as the connection and its unfinished writes.
    /// An error is shown to the client.
    fn open(&self, name: &str) -> Result<Self::Export, String>;

    /// The name under which [`Export::changes`] are offered, as a `qemu:dirty-bitmap:` context.
    fn bitmap(&self) -> Option<&str> {
        None
    }
}

/// One disk. Ranges arrive checked: never empty, never past the end, at any alignment.
///
/// Each call is polled on the connection's own task, so it must leave long computations to
/// another. Any is dropped if the client hangs up, but for changes sent before a disconnect request.
///
/// The defaults suit a disk that takes no writes. One that does must also implement `flush`.
pub trait Export: Send + Sync + 'static {
    fn size(&self) -> u64;

    /// If so, `write` and `zero` are never called.
    fn read_only(&self) -> bool {
        false
    }

    /// The client is about to be told that it may send requests. Others only ask about the export.
    /// An error closes the connection.
    fn connected(&mut self) -> std::io::Result<()> {
        Ok(())
    }

    /// The client has asked to disconnect, so it is not one that has merely lost its connection.
    fn disconnected(&self) {}

    /// Pieces that add up to `len`.
    fn read(&self, offset: u64, len: u32)
    -> impl Future<Output = Result<Vec<Piece>, Errno>> + Send;

    /// `data` owns an allocation of exactly its own size, so keeping it pins nothing else.
    fn write(
        &self,
        _offset: u64,
        _data: Bytes,
        _fua: bool,
    ) -> impl Future<Output = Result<(), Errno>> + Send {
        async { Err(Errno::IO) }
    }

    /// Serves both TRIM and WRITE_ZEROES.
    fn zero(
        &self,
        _offset: u64,
        _len: u32,
        _fua: bool,
    ) -> impl Future<Output = Result<(), Errno>> + Send {
        async { Err(Errno::IO) }
    }

    /// Whether there is room to write all of the disk. Only then may a client ask for zeros that take room.
    fn has_room(&self) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// Must cover every change acknowledged on any connection to this disk.
    fn flush(&self) -> impl Future<Output = Result<(), Errno>> + Send {
        async { Ok(()) }
    }

    /// Consecutive extents from `offset`. They may stop short of `len`.
    fn block_status(
        &self,
        _offset: u64,
        len: u32,
    ) -> impl Future<Output = Result<Vec<Extent>, Errno>> + Send {
        async move { Ok(vec![Extent { len, zero: false }]) }
    }

    /// As [`Self::block_status`], for the [bitmap](Exports::bitmap).
    fn changes(
        &self,
        _offset: u64,
        len: u32,
    ) -> impl Future<Output = Result<Vec<Stretch>, Errno>> + Send {
        async move { Ok(vec![Stretch { len, changed: true }]) }
    }
}

/// A run of bytes that either are certainly as they were, or may have changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub len: u32,
    pub changed: bool,
}

/// Part of the answer to a read.
#[derive(Clone, Debug)]
pub enum Piece {
    Data(Bytes),
    Zeros(u32),
}

impl Piece {
    pub(crate) fn len(&self) -> u64 {
        match self {
            Self::Data(bytes) => bytes.len() as u64,
            Self::Zeros(len) => u64::from(*len),
        }
    }
}

/// A run of bytes that either certainly reads as zeros, or may hold data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub len: u32,
    pub zero: bool,
}

/// An error as the protocol numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Errno(pub u32);

impl Errno {
    pub const PERMISSION: Self = Self(1);
    pub const IO: Self = Self(5);
    pub const INVALID: Self = Self(22);
    pub const NO_SPACE: Self = Self(28);
    pub const OVERFLOW: Self = Self(75);
    pub const UNSUPPORTED: Self = Self(95);
}

impl std::fmt::Display for Errno {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        // The protocol borrows Linux's numbers.
        std::io::Error::from_raw_os_error(self.0 as i32).fmt(f)
    }
}
