//! Only a paired site's enrolled keys speak for it.
//!
//! Each site tells the others of its keys whenever they change. News from a key that is itself new counts
//! if its [`References`] lead back to a known key. A site that has kept none of its keys is believed only
//! once it is paired again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use catalog::keys::{self, KnownKey, NodeKeys, PartnerKeys, Revoked};
use catalog::{Catalog, CatalogError, Dump, Enrolment, Txn};
use format::Name;
use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use link::PairedSite;
use rpc::{Backoff, Endpoint, Gate, Holder, KeyId, Router, Standing};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Doorman, References, ask};
use crate::revoke::Refused;

const FAR_TIMEOUT: Duration = Duration::from_secs(4);
const TELL_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_MIN: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(20);
/// Makes up for news that was lost when a site was restored from a backup.
const REPEAT: Duration = Duration::from_hours(1);
/// A link node that a site refuses tells it again no sooner than this.
const REPEAT_MIN: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct AskKeys;

rpc::method!(AskKeys, "node.ask-keys.v1" -> Option<NodeKeys>, Stranger);

/// The calling site's keys. The reply says whether they were recorded.
#[derive(Serialize, Deserialize)]
struct TellKeys {
    enrolled: NodeKeys,
    revoked: BTreeSet<KeyId>,
    references: References,
}

rpc::method!(TellKeys, "node.tell-keys.v2" -> bool, Stranger);

struct Border {
    doorman: Arc<Doorman>,
    catalog: Catalog,
    wan: Endpoint,
    /// This site's name.
    home: Name,
    partners: ArcSwap<BTreeMap<String, PartnerKeys>>,
}

/// A link node's part. Call it before `wan` is used, and run what it returns.
pub(crate) fn guard(
    doorman: &Arc<Doorman>,
    home: Name,
    wan: &Endpoint,
    wan_router: &Router,
) -> impl Future<Output = ()> + use<> {
    let (doorman, catalog) = (doorman.clone(), doorman.catalog.clone());
    let border =
        Arc::new(Border { doorman, catalog, wan: wan.clone(), home, partners: <_>::default() });
    wan.set_gate(border.clone());
    wan_router.handle_with(&border, |it, _, AskKeys| async move {
        it.catalog.transact(keys::enrolled).await.ok()
    });
    wan_router.handle_with(&border, |it, call, news| async move {
        it.hear(&call.holder, &news).await.is_some()
    });
    async move { _ = tokio::join!(border.follow(), border.keep_telling()) }
}

/// A backup of 0.8.0 lists no partner's keys. The restored site then believes nobody, until `site pair`.
pub(crate) fn after_restore(dump: &mut Dump) -> Result<(), CatalogError> {
    for (name, PairedSite { ca_pem, .. }) in dump.list()? {
        if dump.get::<PartnerKeys>(&name)?.is_none_or(|it| it.ca_pem != ca_pem) {
            dump.put(&name, &PartnerKeys { ca_pem, keys: NodeKeys::default() });
        }
    }
    Ok(())
}

impl Border {
    async fn follow(&self) {
        let mut records = self.catalog.mirror("").await;
        records.mark_changed();
        while records.changed().await.is_ok() {
            self.partners.store(records.borrow().clone());
        }
    }

    async fn keep_telling(&self) {
        let (mut bound, mut known, mut revoked, mut pairs) = tokio::join!(
            self.catalog.mirror::<Enrolment>(""),
            self.catalog.mirror::<KnownKey>(""),
            self.catalog.mirror::<Revoked>(""),
            self.catalog.mirror::<PairedSite>("")
        );
        loop {
            let sites = pairs.borrow_and_update().clone();
            let tell = async |site: &PairedSite| {
                loop {
                    let mut backoff = Backoff::new(RETRY_MIN, RETRY_MAX);
                    while self.tell(site).await.is_none() {
                        backoff.wait().await;
                    }
                    sleep(REPEAT_MIN).await;
                    _ = timeout(REPEAT, self.wan.taken_for_stranger()).await;
                }
            };
            tokio::select! {
                Ok(()) = bound.changed() => {}
                Ok(()) = known.changed() => {}
                Ok(()) = revoked.changed() => {}
                Ok(()) = pairs.changed() => {}
                _ = join_all(Vec::from_iter(sites.values().map(tell))), if !sites.is_empty() => {}
                else => return,
            }
        }
    }

    async fn tell(&self, site: &PairedSite) -> Option<()> {
        let enrolled = self.catalog.transact(keys::enrolled).await.ok()?;
        let revoked = BTreeMap::from_iter(self.catalog.list("").await.ok()?);
        let revoked = Refused::of(revoked.iter()).here;
        let mut news = TellKeys { enrolled, revoked, references: References::default() };
        for peer in &site.link_nodes {
            let call = async {
                let connection = self.wan.connect(peer).await?;
                if connection.call(&news).await? {
                    return Ok(true);
                }
                news.references = self.doorman.references().await;
                connection.call(&news).await
            };
            if timeout(TELL_TIMEOUT, call).await == Ok(Ok(true)) {
                return Some(());
            }
        }
        None
    }

    /// The holder's site, and those of its keys that are not revoked. A site that was paired under
    /// release 0.8.0 has none until it first tells them.
    async fn site_of(&self, holder: &Holder) -> Option<(PairedSite, Option<NodeKeys>)> {
        let ca_pem = holder.authority.as_deref()?;
        let sites = self.catalog.list::<PairedSite>("").await.ok()?;
        let (_, site) = sites.into_iter().find(|(_, site)| site.ca_pem == ca_pem)?;
        let known = self.catalog.get::<PartnerKeys>(&site.name).await.ok()?;
        let left =
            |it: PartnerKeys| it.keys.iter().filter(|it| !self.wan.is_revoked(&it.1)).collect();
        Some((site, known.filter(|it| it.ca_pem == ca_pem).map(left)))
    }

    async fn hear(&self, caller: &Holder, news: &TellKeys) -> Option<()> {
        let (site, known) = self.site_of(caller).await?;
        let known = BTreeSet::from_iter(known.unwrap_or_default().iter().map(|(_, key)| key));
        let is_referred = news.references.vouch_for(
            caller,
            |it| known.contains(it),
            |it| self.wan.is_revoked(it),
        );
        if !is_referred && self.wan.standing(caller).await < Standing::Enrolled {
            return None;
        }
        self.record(&site, &news.enrolled, &news.revoked).await.ok()
    }

    async fn record(
        &self,
        site: &PairedSite,
        enrolled: &NodeKeys,
        revoked: &BTreeSet<KeyId>,
    ) -> Result<(), CatalogError> {
        let told = &PartnerKeys { ca_pem: site.ca_pem.clone(), keys: enrolled.clone() };
        let record = |tx: Txn| async move {
            let known = Refused::of(BTreeMap::from_iter(tx.list("").await?).iter());
            for key in revoked.difference(&known.anywhere) {
                tx.put(&key.0, &Revoked { by_this_site: false });
            }
            if tx.get(&site.name).await?.as_ref() != Some(told) {
                tx.put(&site.name, told);
            }
            Ok(())
        };
        self.catalog.transact(record).await
    }

    /// What a link node with a `known` key says. With no list yet, it is whoever has the address of one.
    async fn ask_site(&self, site: &PairedSite, known: Option<&NodeKeys>) -> Option<NodeKeys> {
        let ask = |peer| ask(&self.wan, peer, &AskKeys, FAR_TIMEOUT, FAR_TIMEOUT);
        let mut answers = FuturesUnordered::from_iter(site.link_nodes.iter().map(ask));
        while let Some(answer) = answers.next().await {
            if let Some((it, Some(keys))) = answer
                && known.is_none_or(|known| known.has(&it.name, &it.key))
            {
                return Some(keys);
            }
        }
        None
    }

    async fn is_enrolled(&self, holder: &Holder) -> Option<bool> {
        let Holder { name, key, .. } = holder;
        let (site, known) = self.site_of(holder).await?;
        if known.as_ref().is_some_and(|it| it.has(name, key)) {
            return Some(true);
        }
        if let Some(keys) =
            self.ask_site(&site, known.as_ref()).await.filter(|it| it.has(name, key))
        {
            return self.record(&site, &keys, &BTreeSet::new()).await.ok().map(|()| true);
        }
        tracing::warn!(
            site = %site.name, node = %name,
            "refused a key that a paired site is not known to have enrolled; if you have rebuilt \
             that site, run `flockshift site pair {} {}`",
            self.home, site.name
        );
        Some(false)
    }
}

impl Gate for Border {
    fn standing(&self, holder: &Holder) -> Standing {
        let Some(ca_pem) = holder.authority.as_deref() else {
            return self.doorman.standing(holder);
        };
        let lists =
            |it: &PartnerKeys| it.keys.has(&holder.name, &holder.key) && it.ca_pem == ca_pem;
        if self.partners.load().values().any(lists) {
            Standing::Enrolled
        } else {
            Standing::Stranger
        }
    }

    fn inquire(self: Arc<Self>, holder: Holder) -> BoxFuture<'static, Standing> {
        Box::pin(async move {
            match holder.authority {
                None => self.catalog.endpoint().standing(&holder).await,
                Some(_) if self.is_enrolled(&holder).await == Some(true) => Standing::Enrolled,
                Some(_) => Standing::Stranger,
            }
        })
    }
}
