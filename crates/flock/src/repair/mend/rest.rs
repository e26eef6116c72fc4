//! How long to wait before damage that stays is looked at again.

use std::time::Duration;

/// Keeps looking to a tenth of the time.
const REST_FACTOR: u32 = 10;
pub const REST_MIN: Duration = Duration::from_secs(2);
const REST_MAX: Duration = Duration::from_secs(600);

/// A look may be long only because it waited for the link or for a node. So a rest is at most twice
/// the one before, and only a run of long looks earns a long one.
#[derive(Default)]
pub struct Rest(Duration);

impl Rest {
    pub fn after(&mut self, look: Duration) -> Duration {
        self.0 = (look * REST_FACTOR).min(self.0 * 2).clamp(REST_MIN, REST_MAX);
        self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_of_long_looks_earns_a_long_rest() {
        let mut rest = Rest::default();
        let rests = [0, 60, 0, 3, 3, 3, 3, 3].map(|s| rest.after(Duration::from_secs(s)).as_secs());
        assert_eq!(rests, [2, 4, 2, 4, 8, 16, 30, 30]);
    }
}
