//! Synthetic images as read-only NBD exports named `0`, `1` and so on.

use std::io;
use std::path::Path;
use std::sync::Arc;

use nbd::{Errno, Extent, Piece};
use tokio::net::UnixListener;
use tokio::task::{JoinSet, spawn_blocking};

use crate::synthetic::Image;

/// Serves until the result is dropped.
pub fn start(socket: &Path, images: Vec<Arc<Image>>) -> io::Result<JoinSet<()>> {
    let (listener, images) = (UnixListener::bind(socket)?, Arc::new(Images(images)));
    let mut server = JoinSet::new();
    server.spawn(async move {
        let mut clients = JoinSet::new();
        while let Ok((stream, _)) = listener.accept().await {
            let images = images.clone();
            clients.spawn(async move { nbd::serve(stream, &*images).await });
        }
    });
    Ok(server)
}

struct Images(Vec<Arc<Image>>);

impl nbd::Exports for Images {
    type Export = Export;

    fn names(&self) -> Vec<String> {
        (0..self.0.len()).map(|number| number.to_string()).collect()
    }

    fn open(&self, name: &str) -> Result<Export, String> {
        let image = name.parse().ok().and_then(|number: usize| self.0.get(number));
        image.cloned().map(Export).ok_or_else(|| format!("there is no image {name}"))
    }
}

struct Export(Arc<Image>);

impl nbd::Export for Export {
    fn size(&self) -> u64 {
        self.0.size()
    }

    async fn read(&self, offset: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        let image = self.0.clone();
        let bytes = spawn_blocking(move || image.read(offset..offset + u64::from(len))).await;
        Ok(vec![Piece::Data(bytes.map_err(|_| Errno::IO)?.into())])
    }

    async fn block_status(&self, offset: u64, len: u32) -> Result<Vec<Extent>, Errno> {
        Ok(vec![match self.0.data_bytes().saturating_sub(offset) {
            0 => Extent { len, zero: true },
            data => Extent { len: data.min(len.into()) as u32, zero: false },
        }])
    }
}
