//! Decoding a file's rows on several threads. Packing those that an earlier release stored is most of a large catalog's start.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};

use super::records::{Key, Stored};

const SHARE_BYTES: usize = 4 << 20;
const THREADS_MAX: usize = 6;

type Decoded = postcard::Result<Vec<(Key, Stored)>>;

#[derive(Default)]
pub struct Loading {
    done: Vec<(Key, Stored)>,
    threads: VecDeque<JoinHandle<Decoded>>,
    share: Vec<(Key, Vec<u8>)>,
    share_bytes: usize,
}

fn decode(share: &[(Key, Vec<u8>)]) -> Decoded {
    share.iter().map(|(key, row)| Ok((key.clone(), Stored::from_file(row)?))).collect()
}

impl Loading {
    pub fn add(&mut self, key: &str, row: &[u8]) -> postcard::Result<()> {
        self.share.push((key.into(), row.to_vec()));
        self.share_bytes += row.len();
        if self.share_bytes < SHARE_BYTES {
            return Ok(());
        }
        self.share_bytes = 0;
        self.join_all_but(THREADS_MAX - 1)?;
        let share = Arc::new(std::mem::take(&mut self.share));
        let handed = share.clone();
        match Builder::new().spawn(move || decode(&handed)) {
            Ok(thread) => self.threads.push_back(thread),
            Err(_short_of_threads) => self.decode_here(&share)?,
        }
        Ok(())
    }

    /// In the order in which they were added.
    pub fn finish(mut self) -> Decoded {
        let last = std::mem::take(&mut self.share);
        self.decode_here(&last).map(|()| self.done)
    }

    fn decode_here(&mut self, share: &[(Key, Vec<u8>)]) -> postcard::Result<()> {
        let rows = decode(share)?;
        self.join_all_but(0).map(|()| self.done.extend(rows))
    }

    fn join_all_but(&mut self, left: usize) -> postcard::Result<()> {
        for thread in self.threads.drain(..self.threads.len().saturating_sub(left)) {
            self.done.extend(thread.join().unwrap_or_else(|it| std::panic::resume_unwind(it))?);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_come_back_in_order_and_one_that_is_cut_short_fails_the_whole() {
        let load = |bad: u64| {
            let mut loading = Loading::default();
            for at in 0..333_u64 {
                let row = postcard::to_stdvec(&(at, bytes::Bytes::from(vec![1; 100_000]))).unwrap();
                loading.add("key", &row[..row.len() - usize::from(at == bad)])?;
            }
            loading.finish()
        };
        assert!(load(u64::MAX).unwrap().iter().map(|(_, row)| row.version).eq(0..333));
        assert!(load(0).is_err() && load(332).is_err());
    }

    #[test]
    fn a_large_value_is_stored_compressed_and_a_small_one_as_ever() {
        for (length, stored_max) in [(100, 102), (100_000, 100)] {
            let plain = bytes::Bytes::from(vec![7; length]);
            let row = Stored::new(5, crate::server::packed::Packed::new(plain.clone()));
            let row = row.to_file().unwrap();
            let read = Stored::from_file(&row).unwrap();
            assert!(row.len() <= stored_max && (read.version, read.value.plain()) == (5, plain));
            assert!(Stored::from_file(&row[..row.len() - 1]).is_err());
        }
    }
}
