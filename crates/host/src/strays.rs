//! Launches that began before their host's run folder changed.
//!
//! A guest dials the path that it was started with, so its launch stays there until it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};

use crate::paths::{self, LaunchDir, RunDir};
use crate::record::VmId;

/// In the present run folder, for a node that ends its guests with no catalog to ask.
const FILE: &str = "strays.json";

/// The [names](LaunchDir::name) of those in each earlier run folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strays(BTreeMap<RunDir, BTreeSet<String>>);

impl Strays {
    pub fn home(&self, guest: &VmId) -> Option<&RunDir> {
        self.0.iter().find(|(_, names)| names.contains(&paths::launch_name(guest))).map(|it| it.0)
    }

    pub fn homes(&self) -> impl Iterator<Item = &RunDir> {
        self.0.keys()
    }

    pub fn launches(&self) -> impl Iterator<Item = LaunchDir> {
        self.0.iter().flat_map(|(home, names)| names.iter().map(|name| home.launch_named(name)))
    }

    /// Those of a host that had these and the run folder `last`, and now has `present`.
    pub fn after_change(
        mut self,
        last: &RunDir,
        present: &RunDir,
        is_own: impl Fn(&LaunchDir) -> bool,
    ) -> io::Result<Self> {
        if last != present {
            let returned = self.0.remove(present).unwrap_or_default();
            // The folder itself may have been moved, and its launches with it.
            for dir in present.launches()?.iter().filter(|dir| is_own(dir)) {
                let back = last.launch_named(&dir.name());
                if present.stamp().exists() && !returned.contains(&dir.name()) && !back.0.exists() {
                    last.make()?;
                    std::fs::write(last.stamp(), "")?;
                    std::fs::rename(&dir.0, back.0)?;
                }
            }
            let left = last.launches()?.into_iter().filter(is_own).map(|dir| dir.name());
            let known = BTreeSet::from_iter(self.0.values().flatten().cloned());
            self.0.insert(last.clone(), left.filter(|name| !known.contains(name)).collect());
        }
        self.0.retain(|home, names| {
            names.retain(|name| home.launch_named(name).0.try_exists().unwrap_or(true));
            !names.is_empty()
        });
        Ok(self)
    }

    pub fn save(&self, present: &RunDir) -> io::Result<()> {
        std::fs::write(present.path().join(FILE), serde_json::to_vec(self)?)
    }
}

/// The launches in `present`, and those that its last agent had elsewhere.
pub fn all_launches(present: &RunDir) -> io::Result<Vec<LaunchDir>> {
    let saved = std::fs::read(present.path().join(FILE)).unwrap_or_default();
    let strays: Strays = serde_json::from_slice(&saved).unwrap_or_default();
    Ok(present.launches()?.into_iter().chain(strays.launches()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    #[test]
    fn a_launch_stays_where_it_began_however_the_run_folder_changes() {
        let top = tempfile::tempdir_in("/tmp").unwrap();
        let folder = |name| {
            let config = Config { run_dir: Some(top.path().join(name)), ..Config::default() };
            RunDir::create(&config, top.path()).unwrap()
        };
        let change = |it: Strays, from, to| it.after_change(from, to, |_| true).unwrap();
        let id = VmId { flock: "p/f".into(), vm: "a".parse().unwrap(), launch: "1".into() };
        let [first, second, third] = &["1", "2", "3"].map(folder);
        std::fs::write(first.stamp(), "").unwrap();
        std::fs::create_dir(first.launch(&id).0).unwrap();

        let twice = change(change(Strays::default(), first, second), second, third);
        assert_eq!(twice.home(&id), Some(first));
        twice.save(third).unwrap();
        assert_eq!(all_launches(third).unwrap(), [first.launch(&id)]);
        assert_eq!(change(twice, third, first), Strays::default());

        second.clone().remove().unwrap();
        std::fs::rename(first.path(), second.path()).unwrap();
        let renamed = change(Strays::default(), first, second);
        assert_eq!(renamed.home(&id), Some(first));
        std::fs::remove_dir(first.launch(&id).0).unwrap();
        assert_eq!(change(renamed, second, second), Strays::default());
    }
}
