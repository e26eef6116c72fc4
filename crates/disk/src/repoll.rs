//! Keeping a task on its thread when it wakes itself.
//!
//! Tokio takes that for a yield, and rouses another thread to steal the task. A `FuturesUnordered` does
//! it each time that it has polled all its members, which for a lone request is every time.
//! See journal/guest-io.md.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::AcqRel, Ordering::Acquire};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// After this many in a row, other tasks do get their turn.
const POLLS_MAX: usize = 8;

const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct Alarm {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        if self.state.fetch_or(WOKEN, AcqRel) == IDLE {
            self.task.wake();
        }
    }
}

/// Polls `work` again at once if it is woken while it is being polled.
pub async fn repolling<F: Future + Unpin>(mut work: F) -> F::Output {
    let alarm = Arc::new(Alarm::default());
    let waker = Waker::from(alarm.clone());
    poll_fn(|task| {
        alarm.task.register(task.waker());
        for _ in 0..POLLS_MAX {
            alarm.state.swap(POLLING, AcqRel);
            let polled = std::pin::Pin::new(&mut work).poll(&mut Context::from_waker(&waker));
            if polled.is_ready()
                || alarm.state.compare_exchange(POLLING, IDLE, AcqRel, Acquire).is_ok()
            {
                return polled;
            }
        }
        task.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn waking_itself(mut times: usize) -> impl Future<Output = ()> + Unpin {
        poll_fn(move |context| {
            let Some(left) = times.checked_sub(1) else { return Poll::Ready(()) };
            times = left;
            context.waker().wake_by_ref();
            Poll::Pending
        })
    }

    #[tokio::test]
    async fn a_few_wake_ups_are_absorbed_and_none_is_lost() {
        assert!(repolling(waking_itself(POLLS_MAX - 1)).now_or_never().is_some());
        assert!(repolling(waking_itself(POLLS_MAX)).now_or_never().is_none());
        repolling(waking_itself(100).then(|()| tokio::task::spawn_blocking(|| ()))).await.unwrap();
    }
}
