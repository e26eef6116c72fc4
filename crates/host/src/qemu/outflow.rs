//! The stream in which QEMU sends a guest's memory.
//!
//! QEMU looks for written pages again and again until its socket is full, and an idle guest's passes
//! are a few bytes each. With the usual buffer it would keep a processor busy for hundreds of passes
//! after each round. So the agent keeps QEMU's end too, and narrows it. See `journal/live-pause.md`.

use std::io;
use std::os::fd::OwnedFd;

use bytes::BytesMut;
use rustix::net::sockopt::set_socket_send_buffer_size;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::watch;

const OPEN_BYTES: usize = 2 << 20;

pub struct Outflow {
    ours: UnixStream,
    /// While this is kept, the stream cannot end.
    qemus: Option<OwnedFd>,
    read_bytes: watch::Sender<usize>,
}

impl Outflow {
    /// Also returns the end to give to QEMU.
    pub(super) fn new() -> io::Result<(Self, OwnedFd)> {
        let (ours, qemus) = UnixStream::pair()?;
        let qemus = OwnedFd::from(qemus.into_std()?);
        let read_bytes = watch::Sender::new(0);
        Ok((Self { ours, qemus: Some(qemus.try_clone()?), read_bytes }, qemus))
    }

    pub(super) async fn answer(&mut self, message: &[u8]) -> io::Result<()> {
        self.ours.write_all(message).await
    }

    /// Survives cancellation.
    pub async fn read(&mut self, buffer: &mut BytesMut) -> io::Result<usize> {
        let bytes = self.ours.read_buf(buffer).await?;
        self.read_bytes.send_modify(|total| *total += bytes);
        Ok(bytes)
    }

    /// Follows how much has been read in all.
    pub fn read_bytes(&self) -> watch::Receiver<usize> {
        self.read_bytes.subscribe()
    }

    /// Lets QEMU run ahead of its reader.
    pub fn open(&self) -> io::Result<()> {
        self.resize(OPEN_BYTES)
    }

    /// As [`Self::open`], and lets the stream end.
    pub fn open_for_good(&mut self) -> io::Result<()> {
        self.open().map(|()| self.qemus = None)
    }

    /// Has QEMU wait after a few more writes. Returns the bytes that it has written and are unread.
    pub fn narrow(&self) -> io::Result<usize> {
        self.resize(0)?;
        Ok(rustix::io::ioctl_fionread(&self.ours)? as usize)
    }

    fn resize(&self, bytes: usize) -> io::Result<()> {
        Ok(self.qemus.iter().try_for_each(|end| set_socket_send_buffer_size(end, bytes))?)
    }
}
