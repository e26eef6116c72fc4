//! Guests that may have outlived their launches, since only a stop hook can end them.

use catalog::{Catalog, CatalogError, Record};
use serde::{Deserialize, Serialize};
use site::Trouble;

use crate::{Assignment, Mode, is_rehearsal};

/// A launch that has been [taken](crate::unassign) from a host with a stop hook. That host deletes this once the guest is gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ousted {
    #[serde(flatten)]
    pub vm: Assignment,
    /// Why the hook last failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<String>,
}

impl Record for Ousted {
    const TABLE: &str = "host_ousted";
}

impl Ousted {
    pub fn of(vm: &Assignment) -> Self {
        Self { vm: vm.clone(), failure: None }
    }

    /// No hook ever hears of a rehearsal's clone.
    pub fn may_outlive_launch(vm: &Assignment) -> bool {
        vm.mode == Mode::DisksOnly && !is_rehearsal(&vm.flock)
    }

    /// Of every launch of this VM on its host.
    pub fn prefix(vm: &Assignment) -> String {
        format!("{}\n", vm.load_key())
    }

    pub fn key(vm: &Assignment) -> String {
        Self::prefix(vm) + &vm.launch
    }
}

/// For `status`. It leaves out those that a host is just about to end, and those of hosts that have been removed.
#[rpc::boxed]
pub async fn unended_guests(catalog: &Catalog) -> Result<Vec<Trouble>, CatalogError> {
    let all = catalog.list::<Ousted>("").await?;
    let members = catalog.members_loaded().await.borrow().clone();
    let trouble = |(_, Ousted { vm, failure }): (String, Ousted)| {
        let Assignment { flock, host, spec, .. } = vm;
        members.get(&host)?;
        let cause = match failure {
            _ if !members.is_running(&host) => {
                "which is down; bring it back, or switch it off".into()
            }
            Some(cause) => {
                format!("whose stop hook fails ({cause}); mend that, or destroy the guest")
            }
            None => return None,
        };
        let text =
            format!("{flock}: an old guest of VM {} may still run on {host}, {cause}", spec.name);
        Some(Trouble::of("old guest", format!("{host}/{flock}/{}", spec.name), text))
    };
    Ok(all.into_iter().filter_map(trouble).collect())
}
