//! The step `check`, which says how far it has got.

use std::cell::Cell;

use bytesize::ByteSize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::PROGRESS_EVERY;
use super::steps::Estate;

impl Estate<'_> {
    /// A disk counts once all of it has been read and found right.
    pub async fn read_back(&self) -> Value {
        let all: usize = self.flocks.iter().map(|flock| flock.guests.clone().count()).sum();
        let (disks, bytes) = (Cell::new(0), Cell::new(0));
        let count = |more| {
            disks.update(|it| it + 1);
            bytes.update(|it| it + more);
        };
        let tell_progress = async {
            loop {
                sleep(PROGRESS_EVERY).await;
                eprintln!("{} of {all} disks read back, {}", disks.get(), ByteSize(bytes.get()));
            }
        };
        tokio::select! {
            _ = self.in_turns(async |flock| flock.check(count).await) => {}
            () = self.told_to_go_on() => {}
            () = tell_progress => {}
        }
        json!({
            "checked_bytes": bytes.get(),
            "checked_disks": disks.get(),
            "unchecked_disks": all - disks.get(),
        })
    }
}
