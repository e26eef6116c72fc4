//! When a transfer that has found its site full tries again. Each try that fails wastes all that it had
//! asked for across the link.

use std::time::Duration;

pub const LOOK_PERIOD: Duration = Duration::from_secs(1);
const GAIN_BYTES_MIN: u64 = 1 << 20;
/// More room than this does not explain a failure, and so may not show when its cause has passed.
const SCANT_BYTES_MAX: u64 = 4 << 20;
const LOOKS_MAX: u32 = 16;
const SCANT_LOOKS_MAX: u32 = 600;

#[derive(Default)]
pub struct Shortage {
    failures: u32,
    /// This and the next are since the last failure.
    looks: u32,
    least_room: Option<u64>,
}

impl Shortage {
    pub fn note_failure(&mut self) {
        *self = Self { failures: self.failures + 1, ..Self::default() };
    }

    /// Takes in one look at [`site::Site::room`].
    pub fn is_worth_a_try(&mut self, room: Option<u64>) -> bool {
        self.looks += 1;
        self.least_room = self.least_room.into_iter().chain(room).min();
        let patience = match room.zip(self.least_room) {
            Some((room, least)) if room - least >= least.max(GAIN_BYTES_MIN) => 0,
            Some((..=SCANT_BYTES_MAX, _)) => SCANT_LOOKS_MAX,
            _ => 2u32.saturating_pow(self.failures).min(LOOKS_MAX),
        };
        self.looks >= patience
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At which of a minute's looks a transfer that keeps failing tries again.
    fn tries(room: impl Fn(u32) -> Option<u64>) -> Vec<u32> {
        let mut shortage = Shortage::default();
        shortage.note_failure();
        let is_tried = |look: &u32| {
            shortage.is_worth_a_try(room(*look)).then(|| shortage.note_failure()).is_some()
        };
        (1..60).filter(is_tried).collect()
    }

    #[test]
    fn a_full_site_is_tried_when_it_gains_room_and_an_unexplained_failure_ever_less_often() {
        assert_eq!(tries(|look| Some(if look == 40 { 2 << 20 } else { 100 })), [40]);
        assert_eq!(tries(|_| Some(1 << 30)), [2, 6, 14, 30, 46]);
        assert_eq!(tries(|_| None), [2, 6, 14, 30, 46]);
    }
}
