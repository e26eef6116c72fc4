//! Questions between sites that carry no term, and so need no letter.

use std::time::Duration;

use format::Name;
use link::PairedSite;
use rpc::{Call, Method, RpcError};

use crate::transfer::wire::unanswered;
use crate::{Error, Flocks, Result};

impl Flocks {
    /// `None` if the link node that answers runs a release that lacks the method.
    pub(crate) async fn ask<T, M: Method<Reply = Result<T>>>(
        &self,
        site: &Name,
        question: &M,
        timeout: Duration,
    ) -> Result<Option<T>> {
        match self.link.call(site, question, timeout).await {
            Ok(answer) => answer.map(Some),
            // A link node serves all of this crate's methods from before it listens.
            Err(RpcError::Refused(why))
                if why.contains(M::NAME) && why.ends_with("runs another release") =>
            {
                Ok(None)
            }
            Err(error) => Err(unanswered(self, site, error).await),
        }
    }

    /// The paired site that has made the call.
    pub(crate) async fn caller(&self, call: &Call) -> Result<Name> {
        let mut sites = self.catalog().list::<PairedSite>("").await?.into_iter();
        let caller = sites.find(|(_, site)| call.is_signed_by(&site.ca_pem));
        Ok(caller.ok_or_else(|| Error::Invalid("the sites are not paired".into()))?.1.name)
    }
}
