//! A value that is made again and again while it is being asked for, and dropped afterwards.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const INTEREST_TIME: Duration = Duration::from_secs(60);

/// The pause after each making: so many times as long as that took, within bounds.
pub struct Rest {
    pub times_work: u32,
    pub min_s: u64,
    pub max_s: u64,
}

pub struct Cache<T> {
    wanted_until: watch::Sender<Option<Instant>>,
    latest: watch::Sender<Option<T>>,
}

impl<T> Default for Cache<T> {
    fn default() -> Self {
        Self { wanted_until: watch::Sender::new(None), latest: watch::Sender::new(None) }
    }
}

impl<T: Clone> Cache<T> {
    pub fn latest(&self) -> Option<T> {
        self.latest.borrow().clone()
    }

    /// Asks for it, but does not wait. `None` until the first has been made.
    pub fn peek(&self) -> Option<T> {
        self.wanted_until.send_replace(Some(Instant::now() + INTEREST_TIME));
        self.latest()
    }

    pub async fn get(&self) -> T {
        let mut latest = self.latest.subscribe();
        loop {
            if let Some(value) = self.peek() {
                return value;
            }
            _ = latest.changed().await;
        }
    }

    /// Never returns. `make` is given the value before, unless that has been dropped.
    pub async fn keep<Made: Future<Output = T>>(
        &self,
        rest: Rest,
        make: impl Fn(Option<T>) -> Made,
    ) {
        let mut wanted = self.wanted_until.subscribe();
        loop {
            if *wanted.borrow_and_update() <= Some(Instant::now()) {
                self.latest.send_replace(None);
                _ = wanted.changed().await;
                continue;
            }
            let (began, before) = (Instant::now(), self.latest());
            self.latest.send_replace(Some(make(before).await));
            let [min, max] = [rest.min_s, rest.max_s].map(Duration::from_secs);
            sleep((began.elapsed() * rest.times_work).clamp(min, max)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_is_renewed_only_while_wanted_and_an_old_one_is_never_given() {
        let cache = Cache::<u32>::default();
        let rest = Rest { times_work: 2, min_s: 1, max_s: 3 };
        let ask = async {
            assert_eq!(cache.get().await, 0);
            sleep(Duration::from_millis(10_500)).await;
            assert_eq!(cache.get().await, 10);
            sleep(INTEREST_TIME * 2).await;
            assert_eq!(cache.peek(), None);
            assert_eq!(cache.get().await, 0);
        };
        tokio::select! {
            () = cache.keep(rest, |before| async move { before.map_or(0, |it| it + 1) }) => panic!(),
            () = ask => {}
        }
    }
}
