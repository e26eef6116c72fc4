//! Reaching a site by way of a third, while the link between the two is cut.
//!
//! The third only carries a message and its answer. Any message may be lost, late or repeated anyway, so the
//! rules that it serves are unchanged. Each end checks that the carrier knows the other by the same authority.
//! See journal/detours.md.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use format::Name;
use futures::future::{Either, ready, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use link::PairedSite;
use rpc::{Call, Method, Router};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::homes::inquiry::Question;
use crate::pairing::acquaintance::Acquaintance;
use crate::pairing::partner::Greet;
use crate::transfer::wire::{Post, decode, encode};
use crate::{Error, Flocks, Result};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Route {
    #[default]
    Direct,
    /// For what settles where a flock lives. Nothing that needs data to follow it may go so.
    Any,
}

/// A call that [`open`] knows.
pub trait Portable: Method {
    fn answer(self, flocks: &Flocks, from: &Name) -> impl Future<Output = Self::Reply> + Send;
}

#[derive(Clone, Serialize, Deserialize)]
struct Parcel {
    method: String,
    request: Bytes,
}

/// Has the receiver carry a parcel to the site with this [`Acquaintance::key`].
#[derive(Serialize, Deserialize)]
struct Carry(String, Parcel, Duration);

rpc::method!(Carry, "flock.carry.v1" -> Option<Bytes>);

/// A parcel from the site with this [`Acquaintance::key`].
#[derive(Serialize, Deserialize)]
struct Deliver(String, Parcel);

rpc::method!(Deliver, "flock.deliver.v1" -> Option<Bytes>);

fn key_of(site: &PairedSite) -> String {
    Acquaintance::new(&site.name, &site.ca_pem).key()
}

/// The caller, and the paired site that has this key.
async fn ends(flocks: &Flocks, call: &Call, key: &str) -> Option<(PairedSite, Name)> {
    let sites = flocks.catalog().list::<PairedSite>("").await.ok()?;
    let sites = || sites.iter().map(|(_, site)| site);
    let caller = sites().find(|site| call.is_signed_by(&site.ca_pem))?;
    Some((caller.clone(), sites().find(|site| key_of(site) == key)?.name.clone()))
}

async fn open(flocks: &Flocks, from: &Name, parcel: &Parcel) -> Option<Bytes> {
    async fn answer<M: Portable>(flocks: &Flocks, from: &Name, request: &[u8]) -> Option<Bytes> {
        Some(encode(&Box::pin(decode::<M>(request).ok()?.answer(flocks, from)).await))
    }
    match &*parcel.method {
        Greet::NAME => answer::<Greet>(flocks, from, &parcel.request).await,
        Question::NAME => answer::<Question>(flocks, from, &parcel.request).await,
        Post::NAME => answer::<Post>(flocks, from, &parcel.request).await,
        _ => None,
    }
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Carry(to, parcel, timeout)| async move {
        let (sender, to) = ends(&flocks, &call, &to).await?;
        flocks.link.call(&to, &Deliver(key_of(&sender), parcel), timeout).await.ok()?
    });
    wan.handle_with(flocks, |flocks, call: Call, Deliver(from, parcel)| async move {
        open(&flocks, &ends(&flocks, &call, &from).await?.1, &parcel).await
    });
}

/// The first answer that any other paired site brings back.
async fn go_round<M: Method>(
    flocks: &Flocks,
    site: &Name,
    question: &M,
    timeout: Duration,
) -> Option<M::Reply> {
    let paired = flocks.catalog().list::<PairedSite>("").await.ok()?.into_iter().map(|it| it.1);
    let (target, carriers): (Vec<_>, Vec<_>) = paired.partition(|it| it.name == *site);
    let parcel = Parcel { method: M::NAME.into(), request: encode(question) };
    let request = &Carry(key_of(target.first()?), parcel, timeout);
    let calls = carriers.iter().map(|it| flocks.link.call(&it.name, request, timeout));
    let mut answers = FuturesUnordered::from_iter(calls);
    loop {
        if let Ok(Some(answer)) = answers.next().await? {
            return decode(&answer).ok();
        }
    }
}

impl Flocks {
    /// As [`Self::ask`]. If no route leads there, the error is that of the direct one.
    pub(crate) async fn ask_by<T: DeserializeOwned + Send, M: Portable<Reply = Result<T>>>(
        &self,
        route: Route,
        site: &Name,
        question: &M,
        timeout: Duration,
    ) -> Result<T> {
        let mut direct = self.ask(site, question, timeout).boxed();
        if route == Route::Direct {
            return direct.await;
        }
        let head_start = if self.outages.includes(site) { Duration::ZERO } else { timeout / 2 };
        if let Ok(answer) = tokio::time::timeout(head_start, &mut direct).await {
            direct = ready(answer).boxed();
        }
        match select(direct, pin!(go_round(self, site, question, timeout).boxed())).await {
            Either::Left((Err(cause @ Error::Unreachable(_)), round)) => {
                round.await.unwrap_or(Err(cause))
            }
            Either::Left((answer, _)) | Either::Right((Some(answer), _)) => answer,
            Either::Right((None, direct)) => direct.await,
        }
    }
}
