//! What a start makes of a damaged flush log.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::*;
use crate::entry::Entry;
use crate::journal::file::Label;
use crate::journal::flush_log::{RING_BYTES, spent_path};
use crate::journal::nodes::encode;
use crate::journal::ring::PAGE_BYTES;

const QUIET: u64 = 1;
const BUSY: u64 = 2;
/// Each takes two pages of the log.
const LOGGED: usize = 5;

struct Stopped {
    _home: tempfile::TempDir,
    dir: PathBuf,
    log: Vec<u8>,
    end: u64,
}

impl Stopped {
    /// A node whose busy segment had its last flushes only in the log, when it was closed or lost power.
    async fn new(is_closed: bool) -> Self {
        let home = tempfile::tempdir().unwrap();
        let dir = home.path().join("journal");
        let (shelf, mut end) = (Shelf::open(&dir).unwrap(), 0);
        for segment in [QUIET, BUSY] {
            let label = Label { disk: "d".into(), ticket: 0, start: 0 };
            shelf.create(Create { segment, label }).unwrap();
            shelf.get(segment).unwrap().sync().unwrap();
        }
        let (file, mut synced, mut logged) = (shelf.get(BUSY).unwrap(), Vec::new(), 0);
        while logged < LOGGED {
            let entry = Arc::new(Entry::new(end, 0..4096, Some(vec![7; 4096].into())));
            file.append(std::mem::replace(&mut end, entry.end()), &encode(&[entry])).unwrap();
            let (done, flushed) = tokio::sync::oneshot::channel();
            shelf.log.flush(BUSY, file.clone(), Box::new(|it| done.send(it).unwrap()));
            flushed.await.unwrap().unwrap();
            // A sync of the file itself moves its mark.
            match fs::read(shelf.path(BUSY)).unwrap() {
                now if !synced.is_empty() && now.starts_with(&synced) => logged += 1,
                now => synced = now,
            }
        }
        match is_closed {
            true => shelf.close().unwrap(),
            false => fs::write(shelf.path(BUSY), synced).unwrap(),
        }
        Self { _home: home, log: fs::read(log_path(&dir)).unwrap(), dir, end }
    }

    /// Starts with zeros in these pages of the log. Returns the segments in doubt, and whether the busy one is whole.
    fn start(&self, pages: Range<usize>) -> (Vec<u64>, bool) {
        let log = fs::File::options().write(true).open(log_path(&self.dir)).unwrap();
        log.write_all_at(&self.log, 0).unwrap();
        log.write_all_at(&vec![0; pages.len() * PAGE_BYTES], (pages.start * PAGE_BYTES) as u64)
            .unwrap();
        let shelf = Shelf::open(&self.dir).unwrap();
        let mut doubted = Vec::from_iter(shelf.doubts.lock().keys().copied());
        doubted.sort_unstable();
        let stream = shelf.get(BUSY).unwrap().fence_and_read(0).unwrap().bytes;
        (doubted, Entry::decode_all(0, &[stream]).last().map(Entry::end) == Some(self.end))
    }
}

const ALL: Range<usize> = 0..RING_BYTES / PAGE_BYTES + 1;

#[tokio::test]
async fn a_log_is_kept_until_each_of_its_records_has_been_read() {
    for pages in [0..1, 2..4, 3..7, 9..10, 8..10] {
        let node = Stopped::new(false).await;
        for _ in 0..2 {
            assert_eq!(node.start(pages.clone()), (vec![BUSY], false), "{pages:?}");
        }
        assert_eq!(node.start(0..0), (vec![], true));
        assert!(!log_path(&node.dir).exists());
    }
}

#[tokio::test]
async fn damage_after_the_last_record_costs_nothing() {
    assert_eq!(Stopped::new(false).await.start(2 * LOGGED..100), (vec![], true));
}

#[tokio::test]
async fn only_a_node_that_was_closed_can_do_without_its_log() {
    assert_eq!(Stopped::new(false).await.start(ALL), (vec![QUIET, BUSY], false));
    assert_eq!(Stopped::new(true).await.start(ALL), (vec![], true));
}

#[tokio::test]
async fn a_damaged_log_that_is_kept_costs_no_later_segment() {
    let node = Stopped::new(false).await;
    node.start(ALL);
    let label = Label { disk: "later".into(), ticket: 0, start: 0 };
    Shelf::open(&node.dir).unwrap().create(Create { segment: 3, label }).unwrap();
    assert_eq!(node.start(ALL).0, [QUIET, BUSY]);
    assert_eq!(node.start(0..0), (vec![], true));
}

#[tokio::test]
async fn a_log_is_missed_only_if_it_is_deleted_while_it_is_kept() {
    for is_deleted in [false, true] {
        let node = Stopped::new(false).await;
        node.start(2..4);
        match is_deleted {
            true => fs::remove_file(log_path(&node.dir)).unwrap(),
            false => drop(node.start(0..0)),
        }
        assert_eq!(Shelf::open(&node.dir).unwrap().doubts.lock().contains_key(&BUSY), is_deleted);
    }
}

#[tokio::test]
async fn a_log_that_is_deleted_is_missed_unless_its_node_was_closed() {
    for (is_closed, doubted) in [(false, 2), (true, 0)] {
        let node = Stopped::new(is_closed).await;
        let log = log_path(&node.dir);
        fs::remove_file(&log).unwrap();
        _ = fs::remove_file(spent_path(&log));
        for _ in 0..2 {
            assert_eq!(Shelf::open(&node.dir).unwrap().doubts.lock().len(), doubted);
        }
        fs::write(&log, &node.log).unwrap();
        assert_eq!(node.start(0..0), (vec![], true));
        assert!(Shelf::open(&node.dir).unwrap().doubts.lock().is_empty());
    }
}
