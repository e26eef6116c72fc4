//! Takes one guest's batches to the host that it is moving to.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use format::Name;
use link::{LinkError, Parcel};
use memory::{Draft, Receipt, Referred};

use super::siblings::Claim;
use super::{Answer, Load};
use crate::agent::Host;

const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub struct Carrier {
    pub host: Arc<Host>,
    pub site: Option<Name>,
    pub to: Name,
    /// Every host that the job's guests are moving to.
    pub holders: Vec<Name>,
    pub keeper: Name,
    pub job: String,
    pub vm: Name,
}

pub struct Landed {
    pub referred: Referred,
    pub receipt: Receipt,
    pub bytes: u64,
}

impl Carrier {
    /// Waits out a cut link and the loss of link nodes.
    pub async fn carry(
        self: Arc<Self>,
        number: u64,
        draft: Draft,
        is_urgent: bool,
    ) -> Result<Landed, String> {
        let keys = if is_urgent { Vec::new() } else { draft.keys() };
        let (batch, referred) = draft.finish(self.claim(keys).await);
        let batch = rpc::joined(rpc::spawn_blocking(move || batch.encode())).await;
        let (job, vm, holders) = (self.job.clone(), self.vm.clone(), self.holders.clone());
        let load = postcard::to_stdvec(&Load { job, vm, number, holders, batch });
        let load = Bytes::from(load.map_err(|error| error.to_string())?);
        loop {
            match self.post(load.clone(), is_urgent).await {
                Ok(answer) => {
                    let answer: Answer =
                        postcard::from_bytes(&answer).map_err(|e| e.to_string())?;
                    return Ok(Landed { referred, receipt: answer?, bytes: load.len() as u64 });
                }
                Err(LinkError::Unavailable(cause)) => {
                    tracing::debug!(vm = %self.vm, cause, "a batch of memory will be sent again");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                Err(error) => return Err(error.to_string()),
            }
        }
    }

    /// A keeper that does not answer only costs bytes.
    async fn claim(&self, keys: Vec<u64>) -> Vec<Option<u16>> {
        let holder = self.holders.iter().position(|host| *host == self.to);
        let Some(holder) = holder.filter(|_| !keys.is_empty()) else { return Vec::new() };
        let claim = Claim { job: self.job.clone(), holder: holder as u16, keys };
        self.host.ask(&self.keeper, &claim).await.unwrap_or_default()
    }

    async fn post(&self, bytes: Bytes, is_urgent: bool) -> Result<Bytes, LinkError> {
        match &self.site {
            Some(site) => self.host.link.post(site, &self.to, bytes, is_urgent).await,
            None => Parcel { from: None, bytes }.hand_to(&self.host.site, &self.to).await,
        }
    }
}
