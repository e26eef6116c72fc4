//! Reading and typing at a guest's serial console, from any node.
//!
//! The output is a file on the host, so a reader is only a [`Place`] in it. No host or guest ever waits
//! for one. See journal/console.md.

use std::time::Duration;

use catalog::{Catalog, CatalogError};
use format::Name;
use serde::{Deserialize, Serialize};

use crate::client::SHORT_PATIENCE;
use crate::record::VmId;
use crate::wire::PATIENCE;
use crate::{Assignment, HostError, Hosts};

/// A pipe takes this much whole or not at all.
pub const INPUT_BYTES_MAX: usize = 2048;

/// In one host's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Differs from one boot to the next.
    pub file: u64,
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Since {
    Recently,
    /// The launch's guest began on this host. The file of an earlier stay is passed over.
    Arrival,
    After(Place),
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Output {
    pub bytes: Vec<u8>,
    /// Where they end. `None` while a guest has yet to arrive.
    pub end: Option<Place>,
    /// Some of what came before them is no longer there.
    pub has_skipped: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Read {
    pub id: VmId,
    pub since: Since,
    /// How long to wait for output, if there is none.
    pub wait: Duration,
}

rpc::method!(Read, "host.console_read.v1" -> Result<Output, String>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Typed {
    Done,
    /// The guest is stopped, paused or not reading, and has got none of the bytes.
    NotNow,
    /// The host's agent died as it typed them. The guest has got all or none.
    InDoubt,
}

/// A repeat with the same `number` types nothing.
#[derive(Serialize, Deserialize)]
pub(crate) struct Type {
    pub id: VmId,
    pub number: u64,
    pub bytes: Vec<u8>,
}

rpc::method!(Type, "host.console_type.v1" -> Result<Typed, String>);

/// One VM's console, wherever it is.
pub struct Console<'a> {
    pub hosts: &'a Hosts,
    /// As in [`Assignment::flock`].
    pub flock: String,
    pub vm: &'a Name,
}

impl Console<'_> {
    fn id(&self, launch: &str) -> VmId {
        VmId { flock: self.flock.clone(), vm: self.vm.clone(), launch: launch.into() }
    }

    #[rpc::boxed]
    pub async fn assignment(&self, catalog: &Catalog) -> Result<Option<Assignment>, CatalogError> {
        catalog.get(&self.id("").key()).await
    }

    /// The inner error is the host's own.
    #[rpc::boxed]
    pub async fn read(
        &self,
        vm: &Assignment,
        since: Since,
        wait: Duration,
    ) -> Result<Result<Output, String>, HostError> {
        self.hosts.call(&vm.host, &Read { id: vm.id(), since, wait }, PATIENCE).await
    }

    /// What the guest printed on a host that it has left. If that is dead, the rest counts as skipped.
    #[rpc::boxed]
    pub async fn read_left(&self, host: &Name, since: Since) -> Output {
        let read = Read { id: self.id(""), since, wait: Duration::ZERO };
        let is_up = self.hosts.site.catalog().members().borrow().is_running(host);
        let answer =
            self.hosts.call(host, &read, if is_up { PATIENCE } else { SHORT_PATIENCE }).await;
        answer
            .ok()
            .and_then(Result::ok)
            .unwrap_or(Output { has_skipped: true, ..Output::default() })
    }

    #[rpc::boxed]
    pub async fn write(
        &self,
        vm: &Assignment,
        number: u64,
        bytes: Vec<u8>,
    ) -> Result<Result<Typed, String>, HostError> {
        self.hosts.call(&vm.host, &Type { id: vm.id(), number, bytes }, PATIENCE).await
    }
}
