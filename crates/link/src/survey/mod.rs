//! Learns about a map from a sample of it: what it would cost to pull, and what it resembles.

pub mod basis;
mod estimate;

pub use estimate::{estimate, missing_bytes};

/// At most `count` of `items`, evenly spaced.
fn spread<T: Clone>(items: &[T], count: usize) -> Vec<T> {
    let count = count.min(items.len());
    (0..count).map(|i| items[(2 * i + 1) * items.len() / (2 * count)].clone()).collect()
}
