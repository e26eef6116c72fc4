//! A guest's writes to its UEFI variables.
//!
//! QEMU tells the guest that each one worked, whatever the disk says, and never repeats it. A store
//! with such a hole hangs the firmware. So a write that fails is repeated here, and the guest waits.

use std::time::Duration;

use format::Name;
use memory::Programmed;
use nbd::Errno;
use parking_lot::Mutex;
use tokio::sync::watch;

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Stays with one QEMU, from launch to launch.
pub struct Flash {
    pub disk: Option<Name>,
    programmed: Mutex<Programmed>,
    /// Writes that have failed and are being repeated.
    waiting: watch::Sender<usize>,
}

struct Waiting<'a>(&'a Flash);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.send_modify(|waiting| *waiting -= 1);
    }
}

impl Flash {
    pub fn new(disk: Option<Name>) -> Self {
        Self { disk, programmed: Mutex::default(), waiting: watch::Sender::new(0) }
    }

    pub fn note(&self, offset: u64, bytes: &[u8]) {
        self.programmed.lock().note(offset, bytes);
    }

    /// What has been noted since the last call.
    pub fn take_programmed(&self) -> Programmed {
        std::mem::take(&mut self.programmed.lock())
    }

    /// Repeats `write` for as long as its error `may_pass`.
    pub async fn persist<F: Future<Output = Result<(), Errno>>>(
        &self,
        write: impl Fn() -> F,
        may_pass: impl Fn(Errno) -> bool,
    ) -> Result<(), Errno> {
        let mut waiting = None;
        loop {
            let Err(error) = write().await else { return Ok(()) };
            if may_pass(error) {
                waiting.get_or_insert_with(|| {
                    self.waiting.send_modify(|waiting| *waiting += 1);
                    Waiting(self)
                });
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            if !may_pass(error) {
                return Err(error);
            }
        }
    }

    /// QEMU answers nobody meanwhile.
    pub fn is_stalled(&self) -> bool {
        *self.waiting.borrow() > 0
    }

    pub async fn stalled(&self) {
        _ = self.waiting.subscribe().wait_for(|waiting| *waiting > 0).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_write_waits_for_room_and_shows_that_it_does() {
        let (flash, answer) = (Flash::new(None), Mutex::new(Err(Errno::NO_SPACE)));
        let write = || flash.persist(|| async { *answer.lock() }, |error| error == Errno::NO_SPACE);
        let make_room = async {
            flash.stalled().await;
            tokio::time::sleep(RETRY_PAUSE * 1000).await;
            assert!(flash.is_stalled());
            *answer.lock() = Ok(());
        };
        assert_eq!(tokio::join!(write(), make_room).0, Ok(()));
        assert!(!flash.is_stalled());
        *answer.lock() = Err(Errno::IO);
        assert_eq!(write().await, Err(Errno::IO));
    }
}
