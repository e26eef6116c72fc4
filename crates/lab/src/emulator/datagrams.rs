//! UDP across the link. Each sender gets a socket of its own at the far side, as behind a NAT.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::pipe::until;
use super::{Emulator, Route, Side};

const DATAGRAM_BYTES_MAX: usize = 1500;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Longer than QUIC lets a connection be silent.
const IDLE_MAX: Duration = Duration::from_secs(60);

/// Datagrams on their way, with their times of arrival. The link's queue bounds them.
type Flying = mpsc::UnboundedSender<(Instant, Vec<u8>)>;

pub(super) fn bind(address: SocketAddr) -> io::Result<Arc<UdpSocket>> {
    let socket = std::net::UdpSocket::bind(address)?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
    socket.set_nonblocking(true)?;
    Ok(Arc::new(UdpSocket::from_std(socket)?))
}

impl Emulator {
    pub(super) async fn relay_datagrams(
        self,
        near: Arc<UdpSocket>,
        route: Route,
    ) -> io::Result<()> {
        let (mut senders, mut buffer) = (HashMap::<_, Flying>::new(), [0; DATAGRAM_BYTES_MAX]);
        loop {
            let (length, sender) = near.recv_from(&mut buffer).await?;
            if senders.get(&sender).is_none_or(Flying::is_closed) {
                senders.retain(|_, flying| !flying.is_closed());
                let far = bind(SocketAddr::new(route.target.ip(), 0))?;
                senders.insert(sender, deliver(far.clone(), route.target));
                tokio::spawn(self.clone().relay_replies(
                    far,
                    deliver(near.clone(), sender),
                    route.to,
                ));
            }
            self.launch(route.to, &buffer[..length], &senders[&sender]);
        }
    }

    async fn relay_replies(self, far: Arc<UdpSocket>, back: Flying, from: Side) {
        let mut buffer = [0; DATAGRAM_BYTES_MAX];
        while let Ok(Ok(length)) = timeout(IDLE_MAX, far.recv(&mut buffer)).await {
            self.launch(from.other(), &buffer[..length], &back);
        }
    }

    fn launch(&self, to: Side, bytes: &[u8], flying: &Flying) {
        if let Some(due) = self.pipe(to).offer(bytes.len()) {
            _ = flying.send((due, bytes.to_vec()));
        }
    }
}

fn deliver(socket: Arc<UdpSocket>, to: SocketAddr) -> Flying {
    let (flying, mut arriving): (Flying, _) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok(Some((due, bytes))) = timeout(IDLE_MAX, arriving.recv()).await {
            until(due).await;
            _ = socket.send_to(&bytes, to).await;
        }
    });
    flying
}
