//! One disk's part in a cut: hold its writes, note the position, release, and fold to there.

use std::sync::Arc;

use format::Root;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use site::Hold;

use crate::DiskError;
use crate::live::Attached;
use crate::upkeep::Goal;

/// Keeps new writes waiting. Dropping it releases them and abandons the cut.
pub struct Held {
    gate: Gate,
    cut: Cut,
}

struct Gate(Arc<Attached>);

/// A position in a disk's journal. Folds stop short of it until this is used or dropped, so a
/// guest that writes hard will come to wait on a cut that is kept for long.
pub struct Cut {
    disk: Arc<Attached>,
    position: u64,
}

/// A disk as it was at a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutRoot {
    pub root: Root,
    pub profile: Option<Root>,
    pub attachment: u64,
}

impl Held {
    pub(crate) fn new(disk: Arc<Attached>) -> Self {
        let mut state = disk.state.lock();
        let position = state.end;
        state.holds += 1;
        state.cuts.push(position);
        drop(state);
        Self { gate: Gate(disk.clone()), cut: Cut { disk, position } }
    }

    /// Lets writes go on, and keeps the position.
    pub fn release(self) -> Cut {
        drop(self.gate);
        self.cut
    }
}

impl Drop for Gate {
    fn drop(&mut self) {
        self.0.state.lock().holds -= 1;
        self.0.writes_released.notify_waiters();
    }
}

impl Cut {
    /// Stores the disk as it was at the cut, with the boot profile so far, and confirms that this
    /// host was its writer throughout. Both roots are durable, and safe from collection for as
    /// long as `hold` is open. A failure, or dropping the future, does not affect the guest.
    pub async fn root(self, hold: &Hold) -> Result<CutRoot, DiskError> {
        let folded = self.disk.fold(Goal::Cut { position: self.position, hold }).await?;
        let (profile, attachment) = (folded.record.profile, folded.record.attachment);
        let disk = self.disk.clone();
        // Folds go on while the rest waits for the link.
        drop(self);
        let root = disk.put_back(folded.root, &folded.left_out, hold).boxed().await?;
        Ok(CutRoot { root, profile, attachment })
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        let cuts = &mut self.disk.state.lock().cuts;
        let mine = cuts.iter().position(|position| *position == self.position);
        cuts.swap_remove(mine.expect("it was added when the cut began"));
        self.disk.fold_due.notify_one();
    }
}
