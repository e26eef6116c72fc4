//! `import --follow`: imports VMs that run under someone else's QEMU, and takes them over when the site says so.
//!
//! It works in rounds. Each takes the spans that QEMU's dirty bitmaps have marked, and reads those while the guests
//! go on writing. What is read may be torn, but then the next bitmap marks it again. So the site's copy is exact only
//! after a round during which every guest was stopped, and only then is the import committed.

mod cutover;
mod definition;
mod drives;
mod fitness;
mod guest;
mod line;
mod monitor;
mod tap;
mod witness;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use api::{Client, Code, Empty};
use flock::follow::{Cutover, LaunchTrial, Parting, Phase};
use flock::{Description, ImportPlan, ImportRequest, JobView};
use format::Root;
use futures::future::join_all;
use tokio::time::Instant;

use self::guest::{Guest, unfit};
use self::line::Line;
pub use self::line::Watched;
use crate::import::Replica;
use crate::plan::{describe, require_small_sectors};
use crate::source::open_plain;
use crate::{Begun, Error, FlockFile, Import, Upload, Uploaded};

/// A cutover sends this much in well under a second, so less is left for it. Each round has the site keep another
/// version of what it sends, until the import ends.
const BEHIND_BYTES_MAX: u64 = 128 << 20;
/// The least time between two rounds, until a cutover is asked for.
const ROUND_PERIOD: Duration = Duration::from_secs(60);
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// A round that is this short, or has no more than [`BEHIND_BYTES_MAX`], is the last before the guests stop.
const LAST_ROUND_TIME_MAX: Duration = Duration::from_secs(2);
/// A cutover is given up if none of this many rounds is.
const ROUNDS_MAX: u32 = 12;
/// How often in a row a disk's reads may fail without any headway.
const READ_FAILURES_MAX: u32 = 5;

pub struct Follower {
    pub job: String,
    file: FlockFile,
    folder: PathBuf,
    guests: Vec<Guest>,
    import: Import,
    line: Arc<Line>,
}

impl Follower {
    /// If this fails, the guests are as they were.
    pub async fn begin(
        client: &Client,
        file: FlockFile,
        folder: &Path,
        request: ImportRequest,
    ) -> Result<Self, Error> {
        check(&describe(&file, std::iter::repeat(Root::zeros(0)))?)?;
        for vm in &file.vms {
            if let Some(disk) = vm.disks.iter().find(|it| it.image.is_some() == it.size.is_some()) {
                let (vm, disk) = (&vm.name, &disk.name);
                return Err(Error::Invalid(format!("{vm}/{disk}: give either an image or a size")));
            }
        }
        let mut guests = find_guests(&file, folder).await?;
        let begun = async {
            for guest in &mut guests {
                guest.attach().await.map_err(|error| unfit(&guest.name, error))?;
            }
            open_import(client, &file, folder, &guests, request).await
        };
        match begun.await {
            Ok((client, import, job)) => {
                let line = Arc::new(Line::new(client, import.id()));
                Ok(Self { job, file, folder: folder.into(), guests, import, line })
            }
            Err(error) => {
                join_all(guests.into_iter().map(Guest::detach)).await;
                Err(error)
            }
        }
    }

    pub fn watched(&self) -> Arc<Watched> {
        self.line.watched.clone()
    }

    /// Returns once the import has been committed, or has ended and left the guests running. The job says which.
    pub async fn run(mut self, interrupted: impl Future<Output = ()>) -> Result<(), Error> {
        let line = self.line.clone();
        let reporting = crate::spawn(line.clone().keep_reporting());
        let leave = async {
            interrupted.await;
            line.leave();
            std::future::pending().await
        };
        let outcome = tokio::select! {
            outcome = self.follow() => outcome,
            never = reporting => match never {},
            () = leave => unreachable!("it only passes the signal on"),
        };
        let notice = |name: &format::Name, what: &str, outcome: io::Result<()>| {
            outcome.unwrap_or_else(|error| line.notice(format!("VM {name} {what}: {error}")));
        };
        let Err(error) = outcome else {
            let end = async |guest: Guest| {
                let name = guest.name.clone();
                notice(&name, "must not run at its source again; see to that", guest.end().await);
            };
            join_all(self.guests.into_iter().map(end)).await;
            return Ok(());
        };
        let detach = async |guest: Guest| {
            let name = guest.name.clone();
            notice(&name, "was not tidied up", guest.detach().await);
        };
        join_all(self.guests.into_iter().map(detach)).await;
        match line.part(parting(&error)).await {
            Ok(_) if line::is_end(&error) => Ok(()),
            _ => Err(error),
        }
    }

    /// Succeeds once the import has been committed.
    async fn follow(&mut self) -> Result<(), Error> {
        let line = self.line.clone();
        loop {
            let cutover = line.unless_left(self.await_cutover()).await?;
            let why = match line.unless_left(self.close_in(cutover)).await? {
                Err(why) => why,
                Ok(files) => match self.cut_over(cutover, files).await? {
                    Ok(()) => return Ok(()),
                    Err(why) => why,
                },
            };
            line.decline(cutover, why);
        }
    }

    /// Keeps within reach of the guests until a cutover is asked for.
    async fn await_cutover(&mut self) -> Result<Cutover, Error> {
        loop {
            self.round().await?;
            self.line.change(|report| report.phase = Phase::Following);
            let due = Instant::now() + ROUND_PERIOD;
            loop {
                let dirty = all(&mut self.guests, Guest::dirty_bytes).await?.into_iter().sum();
                self.line.change(|report| report.behind_bytes = dirty);
                if let Ok(cutover) = tokio::time::timeout(LOOK_PERIOD, self.line.cutover()).await {
                    return Ok(cutover);
                }
                if dirty > BEHIND_BYTES_MAX && Instant::now() > due {
                    break;
                }
            }
        }
    }

    /// Does all that can be done while the guests run. Returns their kernels and other files, or why not.
    async fn close_in(&mut self, cutover: Cutover) -> Result<Result<Vec<Uploaded>, String>, Error> {
        let files = async {
            let files = self.import.upload_all(open_files(&self.file, &self.folder)?).await?;
            let disks = self.guests.iter().flat_map(|guest| &guest.replicas);
            let disks = disks.map(|replica| Root::zeros(replica.source.size()));
            let description = arrange(&self.file, disks, files.iter().map(Uploaded::root))?;
            self.line
                .try_launch(&LaunchTrial { description, disks_only: cutover.disks_only })
                .await?;
            Ok::<_, Error>(files)
        };
        let files = match files.await {
            Ok(files) => files,
            Err(error) => return Ok(Err(error.to_string())),
        };
        let mut last = (0, Duration::ZERO);
        for _ in 0..ROUNDS_MAX {
            let began = Instant::now();
            last = (self.round().await?, began.elapsed());
            if last.0 <= BEHIND_BYTES_MAX || last.1 <= LAST_ROUND_TIME_MAX {
                return Ok(Ok(files));
            }
        }
        Ok(Err(format!(
            "the guests write too widely for a short outage: the last {} MiB took {:.0} s; try again \
             when they are quieter",
            last.0 >> 20,
            last.1.as_secs_f64()
        )))
    }

    /// Sends all that was written before now, waiting for a site that is away. Returns how much that was.
    async fn round(&mut self) -> Result<u64, Error> {
        let (mut failures, mut bytes) = (0, 0);
        loop {
            all(&mut self.guests, Guest::note_changes).await?;
            let error = match self.send_pending(&mut bytes).await {
                Ok(()) => return Ok(bytes),
                Err(error) => error,
            };
            match &error {
                Error::Site(cause) if cause.code() == Code::Unavailable => {
                    self.line.notice(format!("Still trying: {cause}"));
                }
                // The site may ask twice for a span that has changed meanwhile.
                Error::Read(..) if failures < READ_FAILURES_MAX + (bytes >> 30) as u32 => {
                    failures += 1
                }
                _ => return Err(error),
            }
        }
    }

    /// Adds what it sends to `sent_bytes`.
    async fn send_pending(&mut self, sent_bytes: &mut u64) -> Result<(), Error> {
        let mut replicas = replicas(&mut self.guests);
        for replica in &mut replicas {
            replica.survey().await?;
        }
        let pending: u64 = replicas.iter().map(|it| it.pending_bytes()).sum();
        self.line.change(|report| {
            report.behind_bytes = pending;
            report.logical_bytes = report.logical_bytes.max(pending);
        });
        let stored = |bytes| self.line.change(|report| report.behind_bytes -= bytes);
        let outcome = self.import.catch_up(&mut replicas, stored).await;
        *sent_bytes += pending - replicas.iter().map(|it| it.pending_bytes()).sum::<u64>();
        outcome?;
        let data_bytes = replicas.iter().map(|it| it.data_bytes()).sum();
        self.line.change(|report| report.logical_bytes = data_bytes);
        Ok(())
    }
}

/// Examines every VM before any is touched.
async fn find_guests(file: &FlockFile, folder: &Path) -> Result<Vec<Guest>, Error> {
    let (mut guests, mut drives) = (Vec::new(), Vec::new());
    for vm in &file.vms {
        let mut guest = Guest::find(folder, vm).await?;
        drives.push(guest.examine().await.map_err(|error| unfit(&vm.name, error))?);
        guests.push(guest);
    }
    let images = guests.iter().zip(&drives).flat_map(|(guest, drives)| {
        guest.images.iter().zip(drives).map(|(image, drive)| (guest.name.as_str(), image, drive))
    });
    fitness::require_own_images(images).map_err(Error::Invalid)?;
    Ok(guests)
}

/// Opens the import and its job, if the flock could be committed.
async fn open_import(
    client: &Client,
    file: &FlockFile,
    folder: &Path,
    guests: &[Guest],
    mut request: ImportRequest,
) -> Result<(Client, Import, String), Error> {
    for (vm, guest) in file.vms.iter().zip(guests) {
        let disks = vm.disks.iter().filter(|disk| disk.image.is_some()).zip(&guest.replicas);
        for (_, replica) in disks.filter(|(disk, _)| disk.sector_size.is_none()) {
            require_small_sectors(replica.source.clone()).await?;
        }
    }
    let disks = guests.iter().flat_map(|guest| &guest.replicas).map(|it| it.source.size());
    let files = open_files(file, folder)?.into_iter().map(|it| it.source.size());
    let description = arrange(file, disks.map(Root::zeros), files.map(Root::zeros))?;
    check(&description)?;
    request.plan = Some(ImportPlan { description, addition: None });
    let client = client.clone().with_all_nodes().await?;
    let Begun::Open(import) = Import::begin(&client, &file.name, &request).await? else {
        return Err(Error::Invalid("an import with this request id has been committed".into()));
    };
    match client.post::<JobView>(&format!("/v1/imports/{}/follow", import.id()), &Empty {}).await {
        Ok(job) => Ok((client, import, job.job)),
        Err(error) => {
            _ = import.abort().await;
            Err(error.into())
        }
    }
}

fn check(description: &Description) -> Result<(), Error> {
    api::wire::check(description, None).map_err(|problem| Error::Invalid(problem.error))
}

fn open_files(file: &FlockFile, folder: &Path) -> Result<Vec<Upload>, Error> {
    let paths = file.vms.iter().flat_map(|vm| vm.kernel.iter().chain(&vm.initrd).chain(&vm.files));
    paths.map(|path| Ok(Upload { source: open_plain(&folder.join(path))?, disk: None })).collect()
}

/// Describes the flock, from the roots of its guests' replicas and those of [`open_files`].
fn arrange(
    file: &FlockFile,
    mut replicas: impl Iterator<Item = Root>,
    mut files: impl Iterator<Item = Root>,
) -> Result<Description, Error> {
    let mut roots = Vec::new();
    for vm in &file.vms {
        for disk in &vm.disks {
            roots.extend(disk.size.map(|size| Root::zeros(size.0)).or_else(|| replicas.next()));
        }
        roots.extend(vm.firmware_vars.as_ref().and_then(|_| replicas.next()));
        roots.extend(
            files.by_ref().take(vm.kernel.iter().chain(&vm.initrd).count() + vm.files.len()),
        );
    }
    describe(file, roots.into_iter())
}

fn replicas(guests: &mut [Guest]) -> Vec<&mut Replica> {
    guests.iter_mut().flat_map(|guest| &mut guest.replicas).collect()
}

/// Runs `step` on the guests side by side, each to its end, and fails if any did.
async fn all<'a, T, F: Future<Output = io::Result<T>>>(
    guests: impl IntoIterator<Item = &'a mut Guest>,
    step: impl Fn(&'a mut Guest) -> F,
) -> Result<Vec<T>, Error> {
    let each = guests.into_iter().map(|guest| {
        let (name, step) = (guest.name.clone(), step(guest));
        async move { step.await.map_err(|error| Error::Guest(name.to_string(), error)) }
    });
    join_all(each).await.into_iter().collect()
}

fn parting(error: &Error) -> Parting {
    match error {
        Error::Interrupted => Parting::Interrupted,
        error => Parting::Failed(error.to_string()),
    }
}
