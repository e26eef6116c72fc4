//! Questions between sites that carry no term, and so need no letter.

use std::time::Duration;

use format::Name;
use link::PairedSite;
use rpc::{Call, Method};

use crate::transfer::wire::unanswered;
use crate::{Error, Flocks, Result};

impl Flocks {
    pub(crate) async fn ask<T, M: Method<Reply = Result<T>>>(
        &self,
        site: &Name,
        question: &M,
        timeout: Duration,
    ) -> Result<T> {
        match self.link.call(site, question, timeout).await {
            Ok(answer) => {
                self.outages.note_answer(site);
                answer
            }
            Err(error) => {
                self.outages.note(site);
                Err(unanswered(self, site, error).await)
            }
        }
    }

    /// The paired site that has made the call.
    pub(crate) async fn caller(&self, call: &Call) -> Result<Name> {
        let mut sites = self.catalog().list::<PairedSite>("").await?.into_iter();
        let caller = sites.find(|(_, site)| call.is_signed_by(&site.ca_pem));
        Ok(caller.ok_or_else(|| Error::Invalid("the sites are not paired".into()))?.1.name)
    }
}
