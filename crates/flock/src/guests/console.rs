//! A VM's serial console, followed from host to host. A reader's whole state is its [`Cursor`], so any
//! link node can answer its next request.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use format::Name;
pub use host::console::INPUT_BYTES_MAX;
use host::console::{Output, Place, Since, Typed};
use host::{Assignment, HostError, Mode};

use crate::records::Key;
use crate::{Error, Flocks, Result};

const WAIT: Duration = Duration::from_secs(1);
/// While the VM has no host, which in a live move is only a moment.
const WAIT_HOSTLESS: Duration = Duration::from_millis(200);

/// How far a reader has come.
#[derive(Clone, Debug, PartialEq)]
pub enum Cursor {
    /// It wants all that the guest prints at this site.
    Start,
    At(Name, Place),
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Start => f.write_str("start"),
            Self::At(host, Place { file, offset }) => write!(f, "{host}/{file}/{offset}"),
        }
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || match Vec::from_iter(text.split('/'))[..] {
            ["start"] => Some(Self::Start),
            [host, file, offset] => {
                let place = Place { file: file.parse().ok()?, offset: offset.parse().ok()? };
                Some(Self::At(host.parse().ok()?, place))
            }
            _ => None,
        };
        let wrong = "`cursor` must be `start`, or as the last reply gave it";
        parse().ok_or_else(|| Error::Invalid(wrong.into()))
    }
}

pub struct Printed {
    pub bytes: Vec<u8>,
    pub cursor: Cursor,
    /// The site that the flock has gone to, once all that it printed here has been read.
    pub moved_to: Option<Name>,
    /// Output between the last cursor and `bytes` is gone, or may be.
    pub has_skipped: bool,
}

impl Printed {
    /// The cursor stays where it `was` unless the host has given a new place.
    fn on(host: &Name, Output { bytes, end, has_skipped }: Output, was: Cursor) -> Self {
        let cursor = end.map_or(was, |end| Cursor::At(host.clone(), end));
        Self { bytes, cursor, moved_to: None, has_skipped }
    }
}

pub struct Console<'a> {
    flocks: &'a Flocks,
    key: Key,
    hosts: host::console::Console<'a>,
}

impl<'a> Console<'a> {
    pub fn new(flocks: &'a Flocks, project: &Name, flock: &Name, vm: &'a Name) -> Self {
        let key = Key::new(project, flock);
        let hosts = host::console::Console { hosts: &flocks.hosts, flock: key.path(), vm };
        Self { flocks, key, hosts }
    }

    /// Fails unless the VM lives here, and has a console when it runs.
    #[rpc::boxed]
    pub async fn require(&self) -> Result<()> {
        let flock = self.flocks.flock(&self.key).await?;
        if flock.moving.is_none() || flock.disks.is_some() {
            flock.disks.as_ref().map_or_else(|| flock.own_disks(), Ok)?.vm(self.hosts.vm)?;
        }
        self.assignment().await.map(drop)
    }

    /// With no cursor, the recent output. Otherwise what follows, for which it waits a little.
    #[rpc::boxed]
    pub async fn read(&self, cursor: Option<Cursor>) -> Result<Printed> {
        // First, so that a host which the guest has left has all that it printed there.
        let present = self.assignment().await?;
        let flock =
            if present.is_none() { Some(self.flocks.flock(&self.key).await?) } else { None };
        let (mut since, mut wait) = (Since::Arrival, WAIT);
        let left = match &cursor {
            Some(Cursor::At(host, place)) if present.iter().any(|vm| vm.host == *host) => {
                since = Since::After(*place);
                None
            }
            Some(Cursor::At(host, place)) => Some((host, Since::After(*place))),
            Some(Cursor::Start) => None,
            None => {
                (since, wait) = (Since::Recently, Duration::ZERO);
                flock.as_ref().and_then(|it| it.hosts.get(self.hosts.vm)).map(|host| (host, since))
            }
        };
        let was = cursor.clone().unwrap_or(Cursor::Start);
        let mut has_left_unread = false;
        if let Some((host, since)) = left {
            let output = self.hosts.read_left(host, since).await;
            if !output.bytes.is_empty() {
                return Ok(Printed::on(host, output, was));
            }
            has_left_unread = output.has_skipped && cursor.is_some();
        }
        let mut printed = match present {
            Some(vm) => match self.hosts.read(&vm, since, wait).await {
                Ok(output) => Printed::on(&vm.host, output.map_err(Error::Failed)?, was.clone()),
                // A reader stays, for the host's return or the VM's launch elsewhere.
                Err(_) if cursor.is_some() => self.nothing(was.clone(), None).await,
                Err(error) => return Err(self.unreachable(&vm, &error)),
            },
            None => {
                let gone = flock.filter(|it| !it.standing.live && it.moving.is_none());
                let home =
                    gone.map(|it| it.standing.term.home).filter(|it| *it != self.flocks.name);
                self.nothing(was.clone(), home).await
            }
        };
        // Until the reader goes on elsewhere, that host may yet answer.
        printed.has_skipped |=
            has_left_unread && (printed.cursor != was || printed.moved_to.is_some());
        Ok(printed)
    }

    /// A repeat with the same `id` types nothing.
    #[rpc::boxed]
    pub async fn write(&self, id: &str, bytes: Vec<u8>) -> Result<Typed> {
        if bytes.len() > INPUT_BYTES_MAX {
            return Err(Error::Invalid(format!("send at most {INPUT_BYTES_MAX} bytes at a time")));
        }
        let Some(vm) = self.assignment().await? else { return Ok(Typed::NotNow) };
        let number = xxhash_rust::xxh3::xxh3_64(id.as_bytes());
        let typed = self.hosts.write(&vm, number, bytes).await;
        typed.map_err(|error| self.unreachable(&vm, &error))?.map_err(Error::Conflict)
    }

    async fn nothing(&self, cursor: Cursor, moved_to: Option<Name>) -> Printed {
        if moved_to.is_none() {
            tokio::time::sleep(WAIT_HOSTLESS).await;
        }
        Printed { bytes: Vec::new(), cursor, moved_to, has_skipped: false }
    }

    async fn assignment(&self) -> Result<Option<Assignment>> {
        match self.hosts.assignment(self.flocks.catalog()).await? {
            Some(Assignment { mode: Mode::DisksOnly, .. }) => Err(Error::Conflict(format!(
                "{} was launched with --disks-only, so its consoles are the other hypervisor's; use \
                 that one's, such as `virsh console`",
                self.key
            ))),
            assigned => Ok(assigned),
        }
    }

    fn unreachable(&self, vm: &Assignment, error: &HostError) -> Error {
        tracing::debug!(%error, "a console's host did not answer");
        Error::Unavailable(format!(
            "host {} of VM {} did not answer; try again once it is back",
            vm.host, self.hosts.vm
        ))
    }
}
