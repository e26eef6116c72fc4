//! The agent's side of [a console](crate::console).

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use rpc::Router;
use tokio::time::{Instant, sleep};

use super::Agent;
use super::console::BYTES_KEPT;
use crate::console::{Output, Place, Read, Since, Type, Typed};
use crate::paths;
use crate::qemu::{Phase, keyboard};

/// The most in one answer, and so what counts as recent.
const OUTPUT_BYTES_MAX: u64 = 64 << 10;
/// The pause between two looks at the file grows from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(20)];

pub fn register(router: &Router, agent: &Arc<Agent>) {
    router.handle_with(agent, |agent, _, Read { id, since, wait }| async move {
        let (log, deadline) = (paths::console(&agent.host.consoles, &id), Instant::now() + wait);
        let (was_here, mut pause) = (agent.find(&id).is_some(), PAUSES[0]);
        loop {
            let vm = agent.find(&id).filter(|vm| !vm.ended.is_cancelled());
            let is_awaited = since == Since::Arrival && vm.iter().all(|vm| vm.guest().is_none());
            let output = if is_awaited { Ok(Output::default()) } else { read(&log, since) };
            let output = output.map_err(|error| format!("cannot read the console: {error}"))?;
            if !output.bytes.is_empty()
                || output.has_skipped
                || Instant::now() >= deadline
                || was_here && vm.is_none()
            {
                return Ok(output);
            }
            sleep(pause).await;
            pause = PAUSES[1].min(2 * pause);
        }
    });
    router.handle_with(agent, |agent, _, Type { id, number, bytes }| async move {
        // A guest that is paused for a move would leave the bytes behind.
        let guest = agent.find(&id).and_then(|vm| Some((vm.guest()?, vm.assignment.guest_id())));
        let Some((_, id)) = guest.filter(|(it, _)| *it.phase.borrow() == Phase::Running) else {
            return Ok(Typed::NotNow);
        };
        let typed = keyboard::type_once(&agent.host.launch_dir(&id), number, &bytes);
        typed.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => {
                "the guest takes no input until it is launched again, since it \
                 was started before release 0.10.0 or its run folder was emptied"
                    .into()
            }
            _ => format!("cannot type at the console: {error}"),
        })
    });
}

struct Log {
    file: File,
    /// Where it ends.
    end: Place,
}

impl Log {
    fn open(path: &Path) -> io::Result<Option<Self>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let facts = file.metadata()?;
        // The inode's number comes round again after two boots.
        let born = facts.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let id = facts.ino() ^ born.unwrap_or_default().as_nanos() as u64;
        Ok(Some(Self { file, end: Place { file: id, offset: facts.len() } }))
    }

    /// From `offset`, or from the oldest byte that is kept.
    fn read(&self, offset: u64) -> io::Result<Output> {
        let mut from = offset;
        loop {
            let mut bytes =
                vec![0; OUTPUT_BYTES_MAX.min(self.end.offset.saturating_sub(from)) as usize];
            let count = self.file.read_at(&mut bytes, from)?;
            bytes.truncate(count);
            // Asked afterwards, since a hole reads as zeros.
            let kept = self.file.metadata()?.len().saturating_sub(BYTES_KEPT);
            if from >= kept {
                let end = Some(Place { offset: from + count as u64, ..self.end });
                return Ok(Output { bytes, end, has_skipped: from > offset });
            }
            from = kept + OUTPUT_BYTES_MAX;
        }
    }
}

/// What a reader has yet to see may be in the `.old` file, to which a boot renames the log.
fn read(path: &Path, since: Since) -> io::Result<Output> {
    let (log, mut has_skipped) = (Log::open(path)?, false);
    if let Since::After(place) = since {
        let has = |log: &Log| log.end.file == place.file && place.offset <= log.end.offset;
        if let Some(log) = log.as_ref().filter(|log| has(log)) {
            return log.read(place.offset);
        }
        match Log::open(&path.with_extension("old"))? {
            Some(old) if has(&old) && place.offset < old.end.offset => {
                return old.read(place.offset);
            }
            old => has_skipped = !old.as_ref().is_some_and(has) && place != Place::default(),
        }
    }
    match (log, since) {
        (Some(log), Since::Recently) => log.read(log.end.offset.saturating_sub(OUTPUT_BYTES_MAX)),
        (Some(log), _) => {
            log.read(0).map(|it| Output { has_skipped: it.has_skipped || has_skipped, ..it })
        }
        (None, Since::After(place)) => Ok(Output { end: Some(place), ..Output::default() }),
        (None, _) => Ok(Output { end: Some(Place::default()), ..Output::default() }),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::agent::console::{begin_afresh, drop_before};

    #[test]
    fn a_reader_sees_each_byte_once_through_a_boot_and_a_shortening() {
        let folder = tempfile::tempdir().unwrap();
        let (log, mut since) = (&folder.path().join("vm.log"), Since::Recently);
        let print = |text: &str| {
            let mut file = File::options().create(true).append(true).open(log).unwrap();
            file.write_all(text.as_bytes()).unwrap();
        };
        let mut news = || {
            let pieces = std::iter::from_fn(|| {
                let Output { mut bytes, end, has_skipped } = read(log, since).unwrap();
                since = Since::After(end.unwrap());
                bytes.splice(..0, has_skipped.then_some(b'?'));
                Some(bytes).filter(|bytes| !bytes.is_empty())
            });
            String::from_utf8(pieces.flatten().collect()).unwrap()
        };
        assert_eq!(news(), "");
        print("one ");
        assert_eq!(news(), "one ");
        print("two ");
        begin_afresh(log, "disk");
        let long = "three ".repeat(OUTPUT_BYTES_MAX as usize);
        print(&long);
        assert!(news() == format!("two {long}"));
        assert_eq!(read(log, Since::Recently).unwrap().bytes.len() as u64, OUTPUT_BYTES_MAX);
        let shorten = || drop_before(log, log.metadata().unwrap().len() - BYTES_KEPT).unwrap();
        let most = "4".repeat(BYTES_KEPT as usize - 4);
        print(&most);
        shorten();
        print("five");
        assert!(news() == most.clone() + "five");

        // A reader that is further behind, or misses a whole boot, is told.
        print(&(most + "six six"));
        shorten();
        let rest = news();
        assert!(rest.starts_with("?4") && rest.ends_with("4six six") && !rest.contains('\0'));
        let _keeps_its_number_taken = File::open(log).unwrap();
        for boot in ["seven", "eight"] {
            begin_afresh(log, "disk");
            print(boot);
        }
        assert_eq!(news(), "?eight");
    }
}
