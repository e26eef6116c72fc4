//! Replacing the root of a disk whose guest keeps it changing.

use std::time::{Duration, Instant};

use crate::{Flocks, Result};

/// Allows for the commits, beyond what the last try took.
const SLACK: Duration = Duration::from_millis(200);
/// A guest that writes hard waits for the rest, and for all of it if this node dies.
const REST_MAX: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Race {
    lost_at: Option<Instant>,
}

impl Race {
    /// A fold has come first. The next try has less to do, and if that loses too the folds must rest.
    pub async fn lose(&mut self, flocks: &Flocks, disk: &str) -> Result<()> {
        if let Some(before) = self.lost_at.replace(Instant::now()) {
            // The rest begins after a fold, which spoils the try that is then under way.
            let rest = REST_MAX.min(3 * before.elapsed() + SLACK);
            flocks
                .transact(|tx| async move { Ok(disk::ask_for_rest(&tx, disk, rest).await?) })
                .await?;
        }
        Ok(())
    }
}
