//! Keeps the catalog told whether a launch's socket has writers. See [`crate::sockets`].

use catalog::Catalog;
use parking_lot::Mutex;

use crate::{Assignment, HostError, sockets};

/// Its calls are made one at a time, and any may be cancelled.
#[derive(Default)]
pub struct Occupancy(Mutex<Recorded>);

#[derive(Clone, Copy, Default, PartialEq)]
enum Recorded {
    #[default]
    Unknown,
    /// By this agent, which has therefore seen every writer.
    InUse,
    /// By an earlier agent too, since the machine booted. A writer that it hung up on may be anywhere.
    Inherited,
}

impl Occupancy {
    /// Must succeed before a writer is let in.
    pub async fn occupy(&self, catalog: &Catalog, vm: &Assignment) -> Result<(), HostError> {
        if *self.0.lock() == Recorded::Unknown {
            *self.0.lock() = match catalog.transact(|tx| sockets::occupy(tx, vm)).await? {
                Some(true) => Recorded::Inherited,
                Some(false) => Recorded::InUse,
                None => return Err(HostError::NotAssigned { vm: vm.spec.name.clone() }),
            };
        }
        Ok(())
    }

    pub async fn vacate(
        &self,
        catalog: &Catalog,
        vm: &Assignment,
        was_unused: bool,
    ) -> Result<(), HostError> {
        *self.0.lock() = Recorded::Unknown;
        Ok(catalog.transact(|tx| sockets::vacate(tx, vm, was_unused)).await?)
    }

    pub fn has_seen_every_writer(&self) -> bool {
        *self.0.lock() == Recorded::InUse
    }
}
