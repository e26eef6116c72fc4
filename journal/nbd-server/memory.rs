//! Serves 1 GiB of constant bytes at the socket given, to time the server with no disk behind it.
//! Copy it to crates/nbd/examples/ to build it.

use bytes::Bytes;
use nbd::{Errno, Extent, Piece};

#[derive(Clone)]
struct Constant(Bytes);

impl nbd::Exports for Constant {
    type Export = Self;
    fn names(&self) -> Vec<String> {
        Vec::new()
    }
    fn open(&self, _: &str) -> Result<Self, String> {
        Ok(self.clone())
    }
}

impl nbd::Export for Constant {
    fn size(&self) -> u64 {
        self.0.len() as u64
    }
    async fn read(&self, offset: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        Ok(vec![Piece::Data(self.0.slice(offset as usize..).slice(..len as usize))])
    }
    async fn write(&self, _: u64, _: Bytes, _: bool) -> Result<(), Errno> {
        Ok(())
    }
    async fn zero(&self, _: u64, _: u32, _: bool) -> Result<(), Errno> {
        Ok(())
    }
    async fn flush(&self) -> Result<(), Errno> {
        Ok(())
    }
    async fn block_status(&self, _: u64, len: u32) -> Result<Vec<Extent>, Errno> {
        Ok(vec![Extent { len, zero: false }])
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> std::io::Result<()> {
    let disk = Constant(vec![1; 1 << 30].into());
    let listener = tokio::net::UnixListener::bind(std::env::args().nth(1).expect("a socket"))?;
    loop {
        let (stream, disk) = (listener.accept().await?.0, disk.clone());
        tokio::spawn(async move { nbd::serve(stream, &disk).await });
    }
}
