//! Sharing one node's chunks out over several folders, each on a disk of its own.
//!
//! Each folder is a whole store with its own log, index and marks, and a chunk's prefix decides
//! its folder. So no write spans two of them, and a disk that comes back old or empty leaves what
//! a node that was rolled back would have, which its peers repair.

use std::path::Path;
use std::sync::Arc;
use std::thread::Builder;

use parking_lot::Mutex;

use crate::node::Node;
use crate::upkeep::Upkeep;
use crate::{Options, Result, recover};

pub struct Disks {
    /// First, so that their threads end before the folders are unlocked.
    _upkeep: Vec<Upkeep>,
    pub all: Vec<Arc<Node>>,
}

impl Disks {
    pub fn open(dirs: &[impl AsRef<Path>], options: Options) -> Result<Self> {
        assert!(!dirs.is_empty(), "a store needs a folder");
        let capacity_bytes = options.capacity_bytes.map(|bytes| bytes / dirs.len() as u64);
        let (options, losses) = (Options { capacity_bytes, ..options }, Default::default());
        let dirs = dirs.iter().map(AsRef::as_ref).collect();
        let all = together(dirs, |dir| Ok(Arc::new(recover::open(dir, &options, &losses)?)))?;
        let upkeep = all.iter().map(|node| Upkeep::start(node.clone()));
        Ok(Self { _upkeep: upkeep.collect::<Result<_>>()?, all })
    }

    /// The low bits decide, since the high ones choose the partition and every disk should have
    /// its share of each.
    pub fn position(&self, prefix: u64) -> usize {
        (prefix % self.all.len() as u64) as usize
    }

    pub fn of(&self, prefix: u64) -> &Node {
        &self.all[self.position(prefix)]
    }

    pub fn each<T: Send>(&self, work: impl Fn(&Node) -> Result<T> + Sync) -> Result<Vec<T>> {
        together(self.all.iter().collect(), |node| work(node))
    }

    /// Gives each disk its own items, and returns the answers in the order of `items`.
    pub fn spread<I: Clone + Send, T: Send>(
        &self,
        items: &[I],
        prefix: impl Fn(&I) -> u64,
        work: impl Fn(&Node, &[I]) -> Result<Vec<T>> + Sync,
    ) -> Result<Vec<T>> {
        if let [only] = &self.all[..] {
            return work(only, items);
        }
        let positions: Vec<_> = items.iter().map(|item| self.position(prefix(item))).collect();
        let mut parts = vec![Vec::new(); self.all.len()];
        for (item, &position) in items.iter().zip(&positions) {
            parts[position].push(item.clone());
        }
        let busy = parts.into_iter().enumerate().filter(|(_, part)| !part.is_empty()).collect();
        let answered = together(busy, |(at, part)| Ok((at, work(&self.all[at], &part)?)))?;
        let mut answers: Vec<_> = self.all.iter().map(|_| Vec::new().into_iter()).collect();
        for (position, answer) in answered {
            answers[position] = answer.into_iter();
        }
        Ok(positions.into_iter().map(|at| answers[at].next().expect("one answer each")).collect())
    }
}

/// Runs `work` on all the inputs at once, so that a call waits for its slowest disk alone.
pub fn together<I: Send, T: Send>(
    inputs: Vec<I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    on_threads(Builder::new, inputs, work)
}

/// The caller's thread takes the last input, and any for which the system refuses a thread.
fn on_threads<I: Send, T: Send>(
    thread: impl Fn() -> Builder,
    mut inputs: Vec<I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let last = inputs.pop();
    let waiting = Vec::from_iter(inputs.into_iter().map(|input| Mutex::new(Some(input))));
    let take = &|slot: &Mutex<Option<I>>| work(slot.lock().take().expect("each is taken once"));
    std::thread::scope(|scope| {
        let others = Vec::from_iter(
            waiting.iter().map(|slot| (slot, thread().spawn_scoped(scope, move || take(slot)))),
        );
        let last = last.map(&work);
        let answers = others.into_iter().map(|(slot, other)| match other {
            Ok(other) => other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(_) => take(slot),
        });
        answers.chain(last).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_gets_no_thread_is_done_by_the_caller() {
        let refused = || Builder::new().stack_size(1 << 60);
        assert!(refused().spawn(|| ()).is_err());
        assert_eq!(on_threads(refused, vec![1, 2, 3], |n| Ok(n * 10)).unwrap(), [10, 20, 30]);
    }
}
