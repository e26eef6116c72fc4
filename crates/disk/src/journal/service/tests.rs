//! What a start makes of a damaged flush log.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use proptest::prelude::*;

use super::*;
use crate::entry::Entry;
use crate::journal::flush_log::RING_BYTES;
use crate::journal::header::Label;
use crate::journal::header::{self, Mark, Version};
use crate::journal::nodes::encode;
use crate::journal::ring::PAGE_BYTES;

const QUIET: u64 = 1;
const BUSY: u64 = 2;
const OTHER: u64 = 9;
/// Each takes two pages of the log.
const LOGGED: usize = 5;

async fn write_and_flush(shelf: &Shelf, id: u64, end: &mut u64) {
    let entry = Arc::new(Entry::new(*end, 0..4096, Some(vec![7; 4096].into())));
    let file = shelf.get(id).unwrap();
    file.append(std::mem::replace(end, entry.end()), &encode(&[entry])).unwrap();
    let (done, flushed) = tokio::sync::oneshot::channel();
    shelf.log.flush(id, file, Box::new(|it| done.send(it).unwrap()));
    flushed.await.unwrap().unwrap();
}

struct Stopped {
    _home: tempfile::TempDir,
    dir: PathBuf,
    log: Vec<u8>,
    end: u64,
}

impl Stopped {
    /// A node whose busy segment had its last flushes only in the log, when it was closed or lost power.
    async fn new(is_closed: bool) -> Self {
        Self::of(BUSY, is_closed).await
    }

    async fn of(busy: u64, is_closed: bool) -> Self {
        let home = tempfile::tempdir().unwrap();
        let dir = home.path().join("journal");
        let (shelf, mut end) = (Shelf::open(&dir).unwrap(), 0);
        for segment in [QUIET, busy] {
            let label = Label { disk: "d".into(), ticket: 0, start: 0 };
            shelf.create(Create { segment, label }).unwrap();
            shelf.get(segment).unwrap().sync().unwrap();
        }
        let (mut synced, mut logged) = (Vec::new(), 0);
        while logged < LOGGED {
            write_and_flush(&shelf, busy, &mut end).await;
            // A sync of the file itself moves its mark.
            match fs::read(shelf.path(busy)).unwrap() {
                now if !synced.is_empty() && now.starts_with(&synced) => logged += 1,
                now => synced = now,
            }
        }
        match is_closed {
            true => shelf.close().unwrap(),
            false => fs::write(shelf.path(busy), synced).unwrap(),
        }
        Self { _home: home, log: fs::read(log_path(&dir)).unwrap(), dir, end }
    }

    /// As release 0.9.0 would have left it.
    async fn older(is_closed: bool) -> Self {
        let node = Self::new(is_closed).await;
        for file in fs::read_dir(&node.dir).unwrap().map(|it| it.unwrap().path()) {
            let bytes = fs::read(&file).unwrap();
            let (label, version, length) = header::parse(&bytes).unwrap();
            let (head, entries) = bytes.split_at(length as usize);
            let mark = Mark::ending(head, version, &label).unwrap().encode(Version::WithPosition);
            let head = header::encode_as(&label, Version::WithPosition);
            fs::write(file, [&head[..head.len() - mark.len()], &mark, entries].concat()).unwrap();
        }
        match is_closed {
            true => OlderLog::keep_only_for(&log_path(&node.dir), HashSet::new()).unwrap(),
            false => fs::write(node.dir.with_added_extension("logged"), "").unwrap(),
        }
        node
    }

    /// Starts with zeros in these pages of the log. Returns the segments in doubt, and whether the busy one is whole.
    fn start(&self, pages: Range<usize>) -> (Vec<u64>, bool) {
        let log = fs::File::options().write(true).open(log_path(&self.dir)).unwrap();
        log.write_all_at(&self.log, 0).unwrap();
        log.write_all_at(&vec![0; pages.len() * PAGE_BYTES], (pages.start * PAGE_BYTES) as u64)
            .unwrap();
        self.start_as_it_is()
    }

    fn start_as_it_is(&self) -> (Vec<u64>, bool) {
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
    assert_eq!(Stopped::new(false).await.start(ALL), (vec![BUSY], false));
    assert_eq!(Stopped::new(true).await.start(ALL), (vec![], true));
    assert_eq!(Stopped::older(false).await.start(ALL), (vec![QUIET, BUSY], false));
    assert_eq!(Stopped::older(true).await.start(ALL), (vec![], true));
}

#[tokio::test]
async fn a_damaged_log_that_is_kept_costs_no_later_segment() {
    for (node, doubted) in
        [(Stopped::new(false).await, vec![BUSY]), (Stopped::older(false).await, vec![QUIET, BUSY])]
    {
        node.start(ALL);
        let label = Label { disk: "later".into(), ticket: 0, start: 0 };
        Shelf::open(&node.dir).unwrap().create(Create { segment: 3, label }).unwrap();
        assert_eq!(node.start(ALL).0, doubted);
        assert_eq!(node.start(0..0), (vec![], true));
    }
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
    for (node, doubted) in [
        (Stopped::new(false).await, 1),
        (Stopped::new(true).await, 0),
        (Stopped::older(false).await, 2),
        (Stopped::older(true).await, 0),
    ] {
        let log = log_path(&node.dir);
        fs::remove_file(&log).unwrap();
        _ = fs::remove_file(log.with_added_extension("spent"));
        for _ in 0..2 {
            assert_eq!(Shelf::open(&node.dir).unwrap().doubts.lock().len(), doubted);
        }
        fs::write(&log, &node.log).unwrap();
        assert_eq!(node.start(0..0), (vec![], true));
        assert!(Shelf::open(&node.dir).unwrap().doubts.lock().is_empty());
    }
}

#[tokio::test]
async fn no_new_log_takes_the_place_of_one_that_is_missed() {
    for node in [Stopped::new(false).await, Stopped::older(false).await] {
        fs::remove_file(log_path(&node.dir)).unwrap();
        let shelf = Shelf::open(&node.dir).unwrap();
        let label = Label { disk: "later".into(), ticket: 0, start: 0 };
        shelf.create(Create { segment: 3, label }).unwrap();
        let mut end = 0;
        for _ in 0..100 {
            write_and_flush(&shelf, 3, &mut end).await;
        }
        assert!(!log_path(&node.dir).exists() && !draft_path(&log_path(&node.dir)).exists());
    }
}

#[tokio::test]
async fn a_log_is_kept_for_a_segment_that_is_away() {
    for is_restarted in [false, true] {
        let node = Stopped::new(false).await;
        let file = node.dir.join(format!("{BUSY:016x}.segment"));
        let away = node.dir.with_file_name("away");
        fs::rename(&file, &away).unwrap();
        let mut shelf = Shelf::open(&node.dir).unwrap();
        assert_eq!(shelf.nameless(), [BUSY]);
        fs::rename(away, file).unwrap();
        if is_restarted {
            shelf = Shelf::open(&node.dir).unwrap();
        }
        shelf.replay_again(BUSY);
        assert_eq!(Streamed::recover(&shelf, 0).0, node.end);
        assert!(!log_path(&node.dir).exists());
    }
}

#[tokio::test]
async fn a_log_goes_once_its_absent_segment_is_known_to_be_deleted() {
    let node = Stopped::new(false).await;
    fs::remove_file(node.dir.join(format!("{BUSY:016x}.segment"))).unwrap();
    let shelf = Shelf::open(&node.dir).unwrap();
    assert!(log_path(&node.dir).exists());
    shelf.delete(BUSY).unwrap();
    assert!(!log_path(&node.dir).exists() && shelf.nameless().is_empty());
}

#[tokio::test]
async fn no_flush_rests_on_a_log_that_was_deleted_under_its_node() {
    for flushes_after in [0, 1] {
        let home = tempfile::tempdir().unwrap();
        let dir = home.path().join("journal");
        let (service, mut end) = (Service(Arc::new(Shelf::open(&dir).unwrap())), 0);
        let shelf = &service.0;
        let label = Label { disk: "d".into(), ticket: 0, start: 0 };
        shelf.create(Create { segment: BUSY, label }).unwrap();
        let marked = || shelf.get(BUSY).unwrap().sound_mark().unwrap().unwrap().position;
        while marked() == end {
            write_and_flush(shelf, BUSY, &mut end).await;
        }
        fs::remove_file(log_path(&dir)).unwrap();
        for _ in 0..flushes_after {
            write_and_flush(shelf, BUSY, &mut end).await;
            assert_eq!(marked(), end);
        }
        while !shelf.log.has_failed() {
            tokio::task::yield_now().await;
        }
        service.check().unwrap();
        assert_eq!(marked(), end);
        assert!(Shelf::open(&dir).unwrap().doubts.lock().is_empty());
    }
}

#[derive(Clone, Debug)]
enum Mishap {
    /// The files beside the folder are gone.
    Deleted,
    /// An earlier process's log, and its word that the log is spent, are in their place.
    Replaced,
    Zeroed(Range<usize>),
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn a_segment_is_whole_or_in_doubt_whatever_befalls_its_log(
        is_closed: bool,
        mishaps in prop::collection::vec(prop_oneof![
            Just(Mishap::Deleted),
            Just(Mishap::Replaced),
            (0..12usize, 1..ALL.end).prop_map(|(at, pages)| Mishap::Zeroed(at..at + pages)),
        ], 1..4),
    ) {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let (node, other) =
            runtime.block_on(async { (Stopped::new(is_closed).await, Stopped::of(OTHER, true).await) });
        let log = log_path(&node.dir);
        for mishap in mishaps {
            let beside = fs::read_dir(log.parent().unwrap()).unwrap().map(|it| it.unwrap().path());
            beside.filter(|it| it.is_file()).for_each(|it| fs::remove_file(it).unwrap());
            let (doubted, is_whole) = match mishap {
                Mishap::Deleted => node.start_as_it_is(),
                Mishap::Replaced => {
                    fs::write(&log, &other.log).unwrap();
                    OlderLog::keep_only_for(&log, HashSet::new()).unwrap();
                    node.start_as_it_is()
                }
                Mishap::Zeroed(pages) => {
                    fs::write(&log, "").unwrap();
                    node.start(pages)
                }
            };
            match doubted.is_empty() {
                true => prop_assert!(is_whole),
                false => prop_assert!(doubted == [BUSY] && !is_closed),
            }
        }
        fs::write(&log, "").unwrap();
        prop_assert_eq!(node.start(0..0), (vec![], true));
    }
}

/// A node that has been sent a stream, and where each of its entries starts and the last one ends.
struct Streamed {
    home: tempfile::TempDir,
    shelf: Shelf,
    ends: Vec<u64>,
}

impl Streamed {
    fn new() -> Self {
        let home = tempfile::tempdir().unwrap();
        let shelf = Shelf::open(&home.path().join("journal")).unwrap();
        let label = Label { disk: "d".into(), ticket: 0, start: 0 };
        shelf.create(Create { segment: BUSY, label }).unwrap();
        shelf.get(BUSY).unwrap().sync().unwrap();
        Self { home, shelf, ends: vec![0] }
    }

    fn append(&mut self) {
        let (position, data) = (*self.ends.last().unwrap(), vec![self.ends.len() as u8; 2 << 20]);
        let entry = Arc::new(Entry::new(position, 0..data.len() as u64, Some(data.into())));
        self.ends.push(entry.end());
        self.shelf.append(&self.shelf.get(BUSY).unwrap(), position, &encode(&[entry])).unwrap();
    }

    fn parts(&self) -> Vec<PathBuf> {
        let files =
            fs::read_dir(self.shelf.path(BUSY).with_extension("parts")).into_iter().flatten();
        files.map(|file| file.unwrap().path()).collect()
    }

    /// How far a recovery from there gets, and how far it is told that it must.
    fn recover(shelf: &Shelf, from: u64) -> (u64, u64) {
        let (file, mut stream) = (shelf.get(BUSY).unwrap(), Vec::new());
        loop {
            let slice = file.fence_and_read(from + stream.len() as u64).unwrap();
            if slice.bytes.is_empty() {
                return (Entry::sound_end(from, &stream.into()), file.synced_to().unwrap());
            }
            stream.extend_from_slice(&slice.bytes);
        }
    }
}

#[derive(Clone, Debug)]
enum Step {
    Append,
    Sync,
    /// Of all but this many entries.
    Fold(usize),
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// Each bit of `harm` has a power cut take one file of the parts, or only its bytes.
    #[test]
    fn a_stream_outlives_its_process_and_what_was_synced_outlives_the_power(
        steps in prop::collection::vec(
            prop_oneof![10 => Just(Step::Append), 1 => Just(Step::Sync), 3 => (0..4usize).prop_map(Step::Fold)],
            10..30,
        ),
        mut harm: u64,
    ) {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (_inside, mut node) = (runtime.enter(), Streamed::new());
        let (file, mut folded, mut synced) = (node.shelf.get(BUSY).unwrap(), 0, 0);
        for step in steps {
            match step {
                Step::Append => node.append(),
                Step::Sync => synced = file.sync().map(|()| *node.ends.last().unwrap()).unwrap(),
                Step::Fold(left) => {
                    folded = node.ends[(node.ends.len() - 1).saturating_sub(left)].max(folded);
                    node.shelf.note_freed(file.parts.drop_before(folded));
                }
            }
        }
        let (end, dir) = (*node.ends.last().unwrap(), node.home.path().join("journal"));
        prop_assert_eq!(node.shelf.bytes(), file.bytes());
        for shelf in [&node.shelf, &Shelf::open(&dir).unwrap()] {
            prop_assert_eq!(Streamed::recover(shelf, folded).0, end);
            let (reach, due) = Streamed::recover(shelf, 0);
            prop_assert!(reach == end || reach < due, "a late recovery took a hole for the end");
        }

        for part in node.parts() {
            match harm & 3 {
                0 => fs::remove_file(part).unwrap(),
                1 => fs::write(&part, vec![0; part.metadata().unwrap().len() as usize]).unwrap(),
                _ => {}
            }
            harm >>= 2;
        }
        let shelf = Shelf::open(&dir).unwrap();
        let (reach, due) = Streamed::recover(&shelf, folded);
        prop_assert!(reach >= synced && reach >= due);
        shelf.delete(BUSY).unwrap();
        prop_assert_eq!((shelf.bytes(), fs::read_dir(dir).unwrap().count()), (0, 0));
    }
}

#[test]
fn damage_to_a_folded_entry_of_a_part_costs_no_later_one() {
    let mut node = Streamed::new();
    (0..6).for_each(|_| node.append());
    let part = node.shelf.path(BUSY).with_extension("parts").join(node.ends[4].to_string());
    fs::File::options().write(true).open(part).unwrap().write_all_at(&[0; 512], 4096).unwrap();
    let shelf = Shelf::open(&node.home.path().join("journal")).unwrap();
    assert_eq!(Streamed::recover(&shelf, node.ends[5]).0, node.ends[6]);
}

#[test]
fn folded_parts_take_no_room() {
    let mut node = Streamed::new();
    (0..20).for_each(|_| node.append());
    let file = node.shelf.get(BUSY).unwrap();
    node.shelf.note_freed(file.parts.drop_before(node.ends[19]));
    let on_disk = node.parts().into_iter().chain([node.shelf.path(BUSY)]);
    let on_disk: u64 = on_disk.map(|path| path.metadata().unwrap().len()).sum();
    assert_eq!((on_disk >> 20, node.shelf.bytes() >> 20), (12, 12));
}
