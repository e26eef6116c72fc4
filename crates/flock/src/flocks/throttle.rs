//! Bounds on work that nobody asked for just now, and that can fall due for every flock at once.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

/// Of one kind, at one link node.
const AT_ONCE_MAX: usize = 16;
/// Work that takes longer goes on without its place, so that what is stuck holds up nothing for long.
const PLACE_TIME_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Throttles {
    pub schedules: Throttle,
    /// Those of flocks with a high priority, which wait for no others.
    pub high_schedules: Throttle,
    pub fences: Throttle,
    pub censuses: Throttle,
}

pub struct Throttle(Arc<Semaphore>);

/// Dropping it lets the next in.
pub type Place = AbortOnDropHandle<()>;

impl Default for Throttle {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(AT_ONCE_MAX)))
    }
}

impl Throttle {
    /// First come, first served.
    pub async fn enter(&self) -> Place {
        let permit = self.0.clone().acquire_owned().await;
        AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep(PLACE_TIME_MAX).await;
            drop(permit);
        }))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_that_ends_or_is_stuck_gives_up_its_place() {
        let (throttle, began) = (Throttle::default(), Instant::now());
        let mut places =
            futures::future::join_all((0..AT_ONCE_MAX).map(|_| throttle.enter())).await;
        places.pop();
        places.push(throttle.enter().await);
        assert_eq!(began.elapsed(), Duration::ZERO);
        places.push(throttle.enter().await);
        assert_eq!(began.elapsed(), PLACE_TIME_MAX);
    }
}
