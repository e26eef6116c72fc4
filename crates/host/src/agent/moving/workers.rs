//! The processors that code and check batches.
//!
//! A guest's first round is most of a move's work, and nothing is forecast by it. So it gives way to
//! running guests and to other flocks' pauses, and takes no more threads than there are cores.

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
        if stage != Stage::First {
            return rpc::joined(rpc::spawn_blocking(work)).await;
        }
        let _turn = self.0.acquire().await;
        rpc::joined(rpc::spawn_background(work)).await
    }
}
