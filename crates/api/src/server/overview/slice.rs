//! Searching a list, and taking one screenful of it.
//!
//! The page's lists put what is urgent first, and that order has no lasting key, so these go by position.

use serde::Serialize;
use utoipa::ToSchema;

pub const ROWS: usize = 25;

/// Where a list's rows stand among all that fit the search.
#[derive(Debug, PartialEq, Serialize, ToSchema)]
pub struct Slice {
    /// That of the last screenful, if the one asked for is past the end.
    offset: usize,
    limit: usize,
    total: usize,
}

impl Slice {
    pub fn of<T>(all: impl IntoIterator<Item = T>, offset: usize) -> (Vec<T>, Self) {
        let all = Vec::from_iter(all);
        let total = all.len();
        let offset = if offset < total { offset } else { total.saturating_sub(1) / ROWS * ROWS };
        (all.into_iter().skip(offset).take(ROWS).collect(), Self { offset, limit: ROWS, total })
    }
}

pub struct Search(String);

impl Search {
    pub fn new(words: Option<&str>) -> Self {
        Self(words.unwrap_or_default().to_lowercase())
    }

    pub fn all(&self, fits: impl Fn(&str) -> bool) -> bool {
        self.0.split_whitespace().all(fits)
    }

    /// The text is made only if there are words to look for.
    pub fn is_in(&self, text: impl FnOnce() -> String) -> bool {
        self.0.trim().is_empty() || {
            let text = text().to_lowercase();
            self.all(|word| text.contains(word))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_past_the_end_gives_the_last_rows() {
        assert_eq!(Slice::of(0..60, 25).0, Vec::from_iter(25..50));
        let last = Slice { offset: 50, limit: ROWS, total: 60 };
        assert_eq!(Slice::of(0..60, usize::MAX), (Vec::from_iter(50..60), last));
        assert_eq!(Slice::of(0..0, 7).1.offset, 0);
    }
}
