//! Blocking work of one kind, on as few threads as keep it moving.
//!
//! Tokio gives each job a thread unless one is idle, so a busy processor makes hundreds. A crew calls
//! one thread at a time, and the next only once that has begun and jobs are still waiting. Threads then
//! multiply while they wait for a disk, and hardly while they wait for a core. See journal/threads.md.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// Jobs start in order, and cannot be cancelled. Their callers bound how many wait.
#[derive(Clone)]
pub struct Crew(Arc<Shared>);

struct Shared {
    threads_max: usize,
    is_background: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    working: usize,
    is_calling: bool,
}

impl Crew {
    pub fn new(threads_max: usize) -> Self {
        Self(Arc::new(Shared { threads_max, is_background: false, state: Mutex::default() }))
    }

    /// One that works on the threads of [`crate::spawn_background`].
    pub fn background(threads_max: usize) -> Self {
        Self(Arc::new(Shared { threads_max, is_background: true, state: Mutex::default() }))
    }

    pub fn spawn(&self, job: impl FnOnce() + Send + 'static) {
        let mut state = self.0.state.lock();
        state.jobs.push_back(Box::new(job));
        self.call_if_needed(state);
    }

    /// Queues `job` at once, and returns its result. Its panic becomes the caller's.
    pub fn run<T, J>(&self, job: J) -> impl Future<Output = T> + use<T, J>
    where
        T: Send + 'static,
        J: FnOnce() -> T + Send + 'static,
    {
        let (done, result) = oneshot::channel();
        self.spawn(move || _ = done.send(catch_unwind(AssertUnwindSafe(job))));
        async {
            match result.await {
                Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
                // The runtime is shutting down, and is about to drop this task too.
                Err(_) => std::future::pending().await,
            }
        }
    }

    fn call_if_needed(&self, mut state: MutexGuard<State>) {
        if state.jobs.is_empty() || state.is_calling || state.working == self.0.threads_max {
            return;
        }
        state.is_calling = true;
        drop(state);
        let called = Called(Some(self.clone()));
        match self.0.is_background {
            true => crate::spawn_background(move || called.work()),
            false => crate::spawn_blocking(move || called.work()),
        };
    }
}

/// A thread that has been asked for and has not begun.
struct Called(Option<Crew>);

impl Called {
    fn work(mut self) {
        let crew = self.0.take().expect("it begins once");
        let mut state = crew.0.state.lock();
        (state.is_calling, state.working) = (false, state.working + 1);
        while let Some(job) = state.jobs.pop_front() {
            crew.call_if_needed(state);
            _ = catch_unwind(AssertUnwindSafe(job));
            state = crew.0.state.lock();
        }
        state.working -= 1;
    }
}

/// A runtime that has shut down never begins it. The jobs go too, since they may hold their own crew.
impl Drop for Called {
    fn drop(&mut self) {
        let Some(crew) = self.0.take() else { return };
        let mut state = crew.0.state.lock();
        state.is_calling = false;
        let jobs = std::mem::take(&mut state.jobs);
        drop(state);
        drop(jobs);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn jobs_that_block_get_threads_up_to_the_bound() {
        let (crew, barrier) = (Crew::new(4), Arc::new(Barrier::new(4)));
        let running = Arc::new(AtomicUsize::new(0));
        let job = |_| {
            let (barrier, running) = (barrier.clone(), running.clone());
            crew.run(move || {
                let seen = running.fetch_add(1, SeqCst) + 1;
                barrier.wait();
                running.fetch_sub(1, SeqCst);
                seen
            })
        };
        assert_eq!(join_all((0..40).map(job)).await.into_iter().max(), Some(4));
    }

    #[tokio::test]
    async fn a_panic_reaches_its_caller_and_costs_no_thread() {
        let crew = Crew::new(1);
        crew.spawn(|| panic!("unheard"));
        assert!(tokio::spawn(crew.run(|| panic!("heard"))).await.is_err());
        assert_eq!(crew.run(|| 7).await, 7);
    }

    #[test]
    fn a_runtime_that_has_shut_down_lets_go_of_the_jobs() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (handle, crew) = (runtime.handle().clone(), Crew::new(1));
        drop(runtime);
        let (_inside, held) = (handle.enter(), crew.clone());
        crew.spawn(move || drop(held));
        assert_eq!(Arc::strong_count(&crew.0), 1);
    }
}
