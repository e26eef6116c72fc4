//! The way in for `fuzz/`.

use std::collections::BTreeMap;

use format::Name;
use serde::{Deserialize, Serialize};

use crate::wire::Outbox;
use crate::{Call, Method, Peer, Release, Router, frame, server};

/// Has the shapes that real requests are made of.
#[derive(Serialize, Deserialize)]
struct Echo(Vec<Peer>, Option<String>, BTreeMap<u64, Result<Vec<u8>, Name>>);

impl Method for Echo {
    const NAME: &str = "echo.v1";
    type Reply = Self;
}

/// Serves `bytes` as what a caller sent after its handshake, and then as one request's payload.
pub fn requests(bytes: &[u8]) {
    let router = Router::new();
    router.handle(|_, echo: Echo| async { echo });
    let header = frame::start(0, frame::method_tag(Echo::NAME), bytes.len()).unwrap_or_default();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    for input in [bytes, &[&header, bytes].concat()] {
        let caller = Name::new("caller").unwrap();
        let call = Call::new(caller, None, Release::CURRENT, Default::default());
        runtime.block_on(async {
            let (outbox, drain) = Outbox::new(tokio::io::sink());
            tokio::spawn(drain);
            assert!(server::dispatch(input, outbox, router.clone(), call, || false).await.is_err());
            tokio::task::yield_now().await;
        });
    }
}
