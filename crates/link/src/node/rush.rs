//! Tells whether guests are missing often enough to need this node to themselves.

use std::time::Instant;

use tokio::sync::watch;

const MISSES_PER_S_MAX: f64 = 5.0;
const MEMORY_S: f64 = 1.0;

/// Misses a second, and when the last came.
pub struct Rush(watch::Sender<(f64, Instant)>);

impl Default for Rush {
    fn default() -> Rush {
        Rush(watch::Sender::new((0.0, Instant::now())))
    }
}

fn rate_now((rate, at): &(f64, Instant)) -> f64 {
    rate * (-at.elapsed().as_secs_f64() / MEMORY_S).exp()
}

impl Rush {
    pub fn note_miss(&self) {
        self.0.send_modify(|last| *last = (rate_now(last) + 1.0 / MEMORY_S, Instant::now()));
    }

    /// `None` if there is a rush before the work is done.
    pub async fn unless<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut misses = self.0.subscribe();
        tokio::select! {
            biased;
            _ = misses.wait_for(|last| rate_now(last) > MISSES_PER_S_MAX) => None,
            done = work => Some(done),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::pin;

    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn work_goes_on_through_one_miss_and_ends_with_many() {
        let rush = Rush::default();
        let mut work = pin!(rush.unless(pending::<()>()));
        rush.note_miss();
        assert!(poll!(&mut work).is_pending());
        assert_eq!(rush.unless(ready(1)).await, Some(1));
        (0..10_000).for_each(|_| rush.note_miss());
        assert_eq!((work.await, rush.unless(ready(1)).await), (None, None));
    }
}
