//! UDP across the link. Each sender gets a socket of its own at the far side, as behind a NAT.
//!
//! Datagrams that were sent in one call cross in one, or this relay would be slower than the link.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::{Emulator, Route, Side};

const BATCH_BYTES_MAX: usize = 64 << 10;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Longer than QUIC lets a connection be silent.
const IDLE_MAX: Duration = Duration::from_secs(60);

/// Datagrams end to end, and the length of each but the last.
type Batch = (Vec<u8>, usize);
/// Batches on their way, with their times of arrival. The link's queue bounds them.
type Flying = mpsc::UnboundedSender<(Instant, Batch)>;

pub(super) struct Socket(UdpSocket, UdpSocketState);

pub(super) fn bind(address: SocketAddr) -> io::Result<Arc<Socket>> {
    let socket = std::net::UdpSocket::bind(address)?;
    let state = UdpSocketState::new((&socket).into())?;
    state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
    Ok(Arc::new(Socket(UdpSocket::from_std(socket)?, state)))
}

impl Socket {
    async fn receive(&self, buffer: &mut [u8]) -> io::Result<(SocketAddr, Batch)> {
        let mut meta = [RecvMeta::default()];
        let receive = || self.1.recv((&self.0).into(), &mut [IoSliceMut::new(buffer)], &mut meta);
        self.0.async_io(Interest::READABLE, receive).await?;
        let [RecvMeta { addr, len, stride, .. }] = meta;
        Ok((addr, (buffer[..len].to_vec(), stride)))
    }

    async fn send(&self, destination: SocketAddr, (contents, stride): &Batch) -> io::Result<()> {
        let segment_size = Some(*stride).filter(|stride| *stride < contents.len());
        let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        self.0.async_io(Interest::WRITABLE, || self.1.send((&self.0).into(), &transmit)).await
    }
}

impl Emulator {
    pub(super) async fn relay_datagrams(self, near: Arc<Socket>, route: Route) -> io::Result<()> {
        let (mut senders, mut buffer) = (HashMap::<_, Flying>::new(), vec![0; BATCH_BYTES_MAX]);
        loop {
            let (sender, batch) = near.receive(&mut buffer).await?;
            if senders.get(&sender).is_none_or(Flying::is_closed) {
                senders.retain(|_, flying| !flying.is_closed());
                let far = bind(SocketAddr::new(route.target.ip(), 0))?;
                senders.insert(sender, self.deliver(route.to, far.clone(), route.target));
                let back = self.deliver(route.to.other(), near.clone(), sender);
                tokio::spawn(self.clone().relay_replies(far, back, route.to));
            }
            self.launch(route.to, batch, &senders[&sender]);
        }
    }

    async fn relay_replies(self, far: Arc<Socket>, back: Flying, from: Side) {
        let mut buffer = vec![0; BATCH_BYTES_MAX];
        while let Ok(Ok((_, batch))) = timeout(IDLE_MAX, far.receive(&mut buffer)).await {
            self.launch(from.other(), batch, &back);
        }
    }

    fn launch(&self, to: Side, batch: Batch, flying: &Flying) {
        if let Some(due) = self.pipe(to).offer(batch.0.len()) {
            _ = flying.send((due, batch));
        }
    }

    fn deliver(&self, side: Side, socket: Arc<Socket>, to: SocketAddr) -> Flying {
        let ((flying, mut arriving), this): ((Flying, _), _) =
            (mpsc::unbounded_channel(), self.clone());
        tokio::spawn(async move {
            while let Ok(Some((due, batch))) = timeout(IDLE_MAX, arriving.recv()).await {
                this.pipe(side).arrival(due).await;
                _ = socket.send(to, &batch).await;
            }
        });
        flying
    }
}
