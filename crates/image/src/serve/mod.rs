//! Serves a snapshot's disks read-only over NBD, fetching only what is read.
//!
//! It reads through an export, which keeps the snapshot from collection, and checks every hash from the
//! roots down.

mod disk;
mod reader;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use api::Client;
use flock::{DiskView, VmView};
use format::{Name, Root};
use nbd::{Address, Uri};
use tokio::net::UnixListener;
use tokio::task::JoinSet;

use self::disk::{Disk, Disks};
use self::reader::{Held, Reader};
use crate::Error;

/// The site ends an export that it has not heard from in an hour.
const SIGN_OF_LIFE_PERIOD: Duration = Duration::from_secs(30);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub struct ServeOptions {
    /// By default, the flock's present state.
    pub snapshot: Option<Name>,
    /// Offers what has changed since this snapshot, as a dirty bitmap of its name.
    pub changed_since: Option<Name>,
    /// By default, one in a private folder.
    pub socket: Option<PathBuf>,
}

/// A snapshot that is held, and a socket at which clients may already queue.
pub struct Served {
    /// Empty for a stopped flock's present state.
    pub snapshot: String,
    pub vms: Vec<VmView>,
    held: Vec<Held>,
    disks: Arc<Disks>,
    door: Door,
}

/// A socket that only this user can open, and that is removed with this.
struct Door {
    listener: UnixListener,
    path: PathBuf,
    _folder: tempfile::TempDir,
}

impl Door {
    /// It is made in a private folder and then linked, so it is never open to others and replaces nothing.
    fn open(wanted: Option<&Path>) -> std::io::Result<Self> {
        use std::os::unix::fs::PermissionsExt;
        let wanted = wanted.map(std::path::absolute).transpose()?;
        let parent = wanted.as_deref().and_then(Path::parent);
        let folder = tempfile::Builder::new()
            .permissions(PermissionsExt::from_mode(0o700))
            .tempdir_in(parent.map_or_else(std::env::temp_dir, Path::to_owned))?;
        let own = folder.path().join("nbd");
        let listener = UnixListener::bind(&own)?;
        std::fs::set_permissions(&own, PermissionsExt::from_mode(0o600))?;
        if let Some(wanted) = &wanted {
            std::os::unix::net::SocketAddr::from_pathname(wanted)?;
            std::fs::hard_link(&own, wanted)?;
        }
        Ok(Self { listener, path: wanted.unwrap_or(own), _folder: folder })
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        _ = std::fs::remove_file(&self.path);
    }
}

impl Served {
    pub async fn open(client: &Client, flock: &Name, options: ServeOptions) -> Result<Self, Error> {
        let door = Door::open(options.socket.as_deref()).map_err(|error| {
            let place = options.socket.clone().unwrap_or_else(std::env::temp_dir);
            Error::Invalid(format!(
                "cannot make a socket at {}: {error}; give --socket a short path that is free",
                place.display()
            ))
        })?;
        let client = &client.clone().with_all_nodes().await?;
        // The earlier one comes first, since a mistake in its name should take no snapshot.
        let mut held = Vec::new();
        for snapshot in options.changed_since.iter().cloned().map(Some).chain([options.snapshot]) {
            match Held::begin(client, flock, snapshot).await {
                Ok(export) => held.push(export),
                Err(error) => {
                    release(&held).await;
                    return Err(error);
                }
            }
        }
        let (shown, earlier) = held.split_last().expect("the last is the one that is served");
        let reader = Arc::new(Reader::new(&held));
        let (mut vms, mut by_name) = (Vec::new(), BTreeMap::new());
        for vm in &shown.begun.description.vms {
            let mut disks = Vec::new();
            for (spec, image) in vm.spec.disks.iter().zip(&vm.disks) {
                let earlier = earlier
                    .first()
                    .and_then(|it| it.begun.description.image(&vm.spec.name, &spec.name));
                let earlier = earlier.map_or(Root::zeros(0), |image| image.root);
                let export = format!("{}/{}", vm.spec.name, spec.name);
                let disk = Disk { reader: reader.clone(), root: image.root, earlier };
                by_name.insert(export.clone(), disk);
                let uri = Uri { address: Address::Unix(door.path.clone()), export };
                disks.push(DiskView {
                    name: spec.name.to_string(),
                    size: spec.size,
                    nbd_uri: Some(uri.to_string()),
                    boot: None,
                    sector_size: None,
                });
            }
            let (name, state) = (vm.spec.name.to_string(), Some("serving".into()));
            vms.push(VmView { name, state, disks, ..Default::default() });
        }
        let bitmap = options.changed_since.map(|name| name.to_string());
        let (snapshot, disks) = (shown.begun.snapshot.clone(), Disks { by_name, bitmap });
        Ok(Self { snapshot, vms, held, disks: Arc::new(disks), door })
    }

    /// Serves until `interrupted`, and fails if the site stops holding the snapshot.
    pub async fn run(self, interrupted: impl Future<Output = ()>) -> Result<(), Error> {
        let outcome = tokio::select! {
            () = interrupted => Ok(()),
            error = self.give_signs_of_life() => Err(error),
            never = self.accept() => match never {},
        };
        drop(self.door);
        release(&self.held).await;
        outcome
    }

    async fn accept(&self) -> Infallible {
        let mut clients = JoinSet::new();
        loop {
            match self.door.listener.accept().await.and_then(|(it, _)| nbd::Socket::new(it)) {
                Ok(socket) => {
                    let disks = self.disks.clone();
                    clients.spawn(async move { _ = nbd::serve(socket, &*disks).await });
                }
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            }
            while clients.try_join_next().is_some() {}
        }
    }

    async fn give_signs_of_life(&self) -> Error {
        loop {
            tokio::time::sleep(SIGN_OF_LIFE_PERIOD).await;
            for held in &self.held {
                match held.read(&[]).await {
                    Err(error) if error.code() != api::Code::Unavailable => return error.into(),
                    _ => {}
                }
            }
        }
    }
}

async fn release(held: &[Held]) {
    futures::future::join_all(held.iter().map(Held::end)).await;
}
