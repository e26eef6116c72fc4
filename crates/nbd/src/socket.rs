//! A Unix socket that listens for room to write only while it lacks some.
//!
//! Tokio's always listens, so its process is woken whenever the other end has read something. With
//! one request at a time that doubles the wake-ups.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::io::{Errno, writev};
use rustix::net::{Shutdown, shutdown, sockopt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{UnixStream, unix::pipe};

/// Lets a guest's usual reads leave in one call. The kernel may grant less.
const SEND_BUFFER_BYTES: usize = 256 << 10;

/// It poses as the ends of a pipe, which are the streams of Tokio's that listen for only one thing.
pub struct Socket {
    reader: pipe::Receiver,
    /// Present from a write that found no room until one that is taken whole.
    writer: Option<pipe::Sender>,
}

impl Socket {
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)?;
        let reader = pipe::Receiver::from_owned_fd_unchecked(stream.into_std()?.into())?;
        Ok(Self { reader, writer: None })
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reader).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Self { reader, writer } = self.get_mut();
        let waiting = match writer {
            Some(waiting) => waiting,
            None => match writev(&*reader, slices) {
                Err(Errno::AGAIN) => {
                    let second = reader.as_fd().try_clone_to_owned()?;
                    writer.insert(pipe::Sender::from_owned_fd_unchecked(second)?)
                }
                written => return Poll::Ready(Ok(written?)),
            },
        };
        let count = ready!(Pin::new(waiting).poll_write_vectored(cx, slices))?;
        writer.take_if(|_| count == slices.iter().map(|slice| slice.len()).sum::<usize>());
        Poll::Ready(Ok(count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(shutdown(&self.reader, Shutdown::Write)?))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn pair() -> (Socket, Socket) {
        let (near, far) = UnixStream::pair().unwrap();
        (Socket::new(near).unwrap(), Socket::new(far).unwrap())
    }

    #[tokio::test]
    async fn writes_wait_for_room_and_then_stop_listening() {
        let (mut near, mut far) = pair();
        let sent = Vec::from_iter((0..8 << 20).map(|at: u32| (at % 251) as u8));
        for _ in 0..3 {
            let mut heard = vec![0; sent.len()];
            tokio::try_join!(near.write_all(&sent), far.read_exact(&mut heard)).unwrap();
            assert!(heard == sent && near.writer.is_none());
        }
        drop(near);
        assert_eq!(far.read(&mut [0]).await.unwrap(), 0);
    }

    #[tokio::test]
    async fn a_write_that_waits_for_room_fails_when_the_other_end_leaves() {
        let (mut near, far) = pair();
        let sent = vec![0; 8 << 20];
        let (written, ()) = tokio::join!(biased; near.write_all(&sent), async { drop(far) });
        assert!(written.is_err());
    }
}
