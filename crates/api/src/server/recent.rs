//! Catalog answers kept for a moment, so that bulk data does not wait on the catalog.

use std::time::{Duration, Instant};

use quick_cache::sync::Cache;

use crate::Problem;

const ENTRIES_MAX: usize = 256;
const AGE_MAX: Duration = Duration::from_secs(5);

pub struct Recent<V>(Cache<String, (Instant, V)>);

impl<V: Clone> Default for Recent<V> {
    fn default() -> Self {
        Self(Cache::new(ENTRIES_MAX))
    }
}

impl<V: Clone> Recent<V> {
    pub async fn get(
        &self,
        key: String,
        load: impl Future<Output = Result<V, Problem>>,
    ) -> Result<V, Problem> {
        if let Some((_, value)) = self.0.get(&key).filter(|(at, _)| at.elapsed() < AGE_MAX) {
            return Ok(value);
        }
        let at = Instant::now();
        let value = load.await?;
        self.0.insert(key, (at, value.clone()));
        Ok(value)
    }
}
