//! Writes batches into the QEMU that takes a guest over.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};

use bytes::Bytes;
use futures::future::try_join_all;
use memory::{Batch, Loader, Receipt, multifd};
use parking_lot::Mutex;
use rustix::net::sockopt::set_socket_send_buffer_size;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;

const BUFFER_BYTES: usize = 1 << 20;

/// Batches come in any order, and more than once.
pub struct Feed {
    /// The main stream, and then each further channel.
    sockets: tokio::sync::Mutex<Vec<UnixStream>>,
    /// What it holds is bounded by what the source lets be in flight.
    loader: Mutex<Loader>,
    receipts: Mutex<BTreeMap<u64, Receipt>>,
}

impl Feed {
    pub async fn open(mut sockets: Vec<UnixStream>, guest: uuid::Uuid) -> io::Result<Self> {
        for (channel, socket) in (0..).zip(&mut sockets[1..]) {
            socket.write_all(&multifd::greeting(channel, guest.into_bytes())).await?;
        }
        for socket in &sockets {
            let _only_costs_wake_ups = set_socket_send_buffer_size(socket, BUFFER_BYTES);
        }
        let loader = Loader::new(sockets.len() - 1).into();
        Ok(Self { sockets: sockets.into(), loader, receipts: Mutex::default() })
    }

    /// Returns the receipt of the batch's first coming, since that is the one that is loaded.
    pub async fn take(&self, number: u64, batch: Batch, receipt: Receipt) -> io::Result<Receipt> {
        let add = || {
            self.loader.lock().add(number, batch);
            receipt
        };
        let receipt = self.receipts.lock().entry(number).or_insert_with(add).clone();
        let mut sockets = self.sockets.lock().await;
        let pull = || self.loader.lock().pull().map_err(io::Error::other);
        while let Some(streams) = pull()? {
            let writes =
                sockets.iter_mut().zip(&streams).map(|(socket, pieces)| write(socket, pieces));
            try_join_all(Vec::from_iter(writes)).await?;
        }
        Ok(receipt)
    }
}

async fn write(socket: &mut UnixStream, pieces: &[Bytes]) -> io::Result<()> {
    let mut slices = Vec::from_iter(pieces.iter().map(|piece| IoSlice::new(piece)));
    let mut left = &mut slices[..];
    while !left.is_empty() {
        let written = socket.write_vectored(left).await?;
        IoSlice::advance_slices(&mut left, written);
    }
    Ok(())
}
