//! A simulated network on which one host cannot connect to another, whatever the other can do.

use std::collections::BTreeSet;
use std::io;

use async_trait::async_trait;
use rpc::sim::Simulated;
use rpc::{Listener, Network, Stream};
use tokio::sync::watch;

/// Pairs of a host and an address that it cannot reach. Its connections there break too.
pub type Rules = watch::Sender<BTreeSet<(String, String)>>;

pub struct Firewall {
    pub host: String,
    pub rules: Rules,
}

#[async_trait]
impl Network for Firewall {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let (path, mut rules) = ((self.host.clone(), address.to_owned()), self.rules.subscribe());
        let _ = rules.wait_for(|rules| !rules.contains(&path)).await;
        let mut outside = Simulated.connect(address).await?;
        let (stream, mut inside) = tokio::io::duplex(1 << 16);
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = rules.wait_for(|rules| rules.contains(&path)) => {}
                _ = tokio::io::copy_bidirectional(&mut inside, &mut outside) => {}
            }
        });
        Ok(Box::new(stream))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Simulated.listen(address).await
    }
}
