//! The processors that code and check batches.
//!
//! A guest's first round is most of a move's work, and nothing is forecast by it. So its batches
//! take turns, one for each core, and leave room for running guests and other flocks' pauses.

use std::num::NonZero;

use tokio::sync::Semaphore;

use super::Stage;

pub struct Workers(Semaphore);

impl Default for Workers {
    fn default() -> Self {
        Self(Semaphore::new(std::thread::available_parallelism().map_or(1, NonZero::get)))
    }
}

impl Workers {
    pub async fn run<T: Send + 'static>(
        &self,
        stage: Stage,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _turn = if stage == Stage::First { self.0.acquire().await.ok() } else { None };
        rpc::joined(rpc::spawn_blocking(work)).await
    }
}
