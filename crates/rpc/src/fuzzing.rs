//! The way in for `fuzz/`.

use std::collections::BTreeMap;

use format::Name;
use serde::{Deserialize, Serialize};

pub use crate::records::fuzzing::records;
use crate::reply::Route;
use crate::{Call, Method, Peer, Router, frame, server};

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
    let frame = frame::raw(0, frame::method_tag(Echo::NAME), bytes);
    let frame = frame.map_or_else(Vec::new, |frame| frame.to_vec());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    for input in [bytes, &frame] {
        let caller = Name::new("caller").unwrap();
        let call = Call::new(
            crate::Holder { name: caller, key: crate::KeyId(String::new()), authority: None },
            Default::default(),
        );
        runtime.block_on(async {
            let route = || Route::Quic(tokio::sync::oneshot::channel().0);
            assert!(
                server::dispatch(input, route, router.clone(), call, Default::default())
                    .await
                    .is_err()
            );
            tokio::task::yield_now().await;
        });
    }
}
