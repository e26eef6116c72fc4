//! The handle through which any node uses its site's storage.

mod ballot;
mod chunks;
mod claims;
mod copied;
mod lobby;
mod remote;
mod round;
mod stored;

use std::sync::Arc;
use std::time::Duration;

use catalog::{Catalog, CatalogError, Members, NodeState, Role};
use format::Name;
use futures::{StreamExt, stream};
use rpc::{Endpoint, Peer};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tree::ReadError;

pub(crate) use self::ballot::could_confirm_sent_page;
pub use self::chunks::Writer;
pub use self::claims::{Bid, Claims, Verdict};
use self::remote::{Dialer, Remote};
use crate::layout::{Layout, Partition};
use crate::records::Hold;
use crate::wire::Version;

const PATIENCE: Duration = Duration::from_secs(20);
/// How long a busy process's questions wait for company, for each storage node: the more nodes
/// there are, the longer a batch for one takes to gather.
const GATHERING_LINGER_PER_NODE: Duration = Duration::from_micros(280);
const BULK_LINGER_PER_NODE: Duration = Duration::from_micros(110);
const STREAMING_LINGER_PER_NODE: Duration = Duration::from_micros(600);
const UNHURRIED_LINGER_PER_NODE: Duration = Duration::from_micros(900);
/// In a smaller site one batch fills its calls.
const LINGER_NODES_MIN: usize = 20;
const LINGER_NODES_MAX: usize = 400;
const WARMING_AT_ONCE: usize = 4;

/// A client of one site. Clones share their queues, so make one for each process.
#[derive(Clone)]
pub struct Site {
    shared: Arc<Shared>,
    urgent: bool,
    hasty: bool,
    presumes: bool,
    believes_unsure: bool,
    spans_racks: bool,
    linger_per_node: Duration,
    patience: Duration,
}

struct Shared {
    catalog: Catalog,
    dialer: Arc<Dialer>,
    /// None until the site has a layout.
    views: watch::Receiver<Option<Arc<View>>>,
}

/// A layout, with a way to reach each of its members.
pub(crate) struct View {
    pub layout: Arc<Layout>,
    /// In the order of the layout's members.
    pub remotes: Vec<Arc<Remote>>,
}

impl View {
    pub fn remote(&self, name: &Name) -> Option<&Arc<Remote>> {
        self.layout.position(name).map(|member| &self.remotes[member])
    }
}

#[derive(Clone, Debug)]
pub struct StorageNode {
    pub peer: Peer,
    /// Empty when not given.
    pub rack: String,
    /// A hint only.
    pub up: bool,
    pub state: NodeState,
}

impl Site {
    /// Returns at once. Calls made before the layout has been read wait for it.
    pub fn connect(catalog: Catalog, endpoint: Endpoint) -> Self {
        let dialer = Arc::new(Dialer::new(endpoint));
        let (publish, views) = watch::channel(None);
        tokio::spawn(follow(catalog.clone(), Arc::clone(&dialer), publish));
        Self {
            shared: Arc::new(Shared { catalog, dialer, views }),
            urgent: true,
            hasty: false,
            presumes: false,
            believes_unsure: false,
            spans_racks: false,
            linger_per_node: Duration::ZERO,
            patience: PATIENCE,
        }
    }

    /// A handle for work that no guest is waiting on. It has queues and connections of its own.
    pub fn bulk(&self) -> Self {
        Self { urgent: false, linger_per_node: BULK_LINGER_PER_NODE, ..self.clone() }
    }

    /// As [`Site::bulk`], for a caller that keeps most of a second's work in flight.
    pub fn streaming(&self) -> Self {
        Self { linger_per_node: STREAMING_LINGER_PER_NODE, ..self.bulk() }
    }

    /// A handle for a flood of questions that a launch waits for. They go ahead of bulk, and are
    /// gathered into calls too.
    pub fn gathering(&self) -> Self {
        Self { urgent: true, linger_per_node: GATHERING_LINGER_PER_NODE, ..self.clone() }
    }

    /// As [`Site::bulk`], for a caller with so much in flight that a call may take a third of a
    /// second longer. Its questions mostly ride in calls that others cause.
    pub fn unhurried(&self) -> Self {
        Self { linger_per_node: UNHURRIED_LINGER_PER_NODE, ..self.bulk() }
    }

    /// A handle whose [`Site::find`] takes one holder's "no" for an answer, and so may miss a chunk.
    pub fn hasty(&self) -> Self {
        Self { hasty: true, ..self.clone() }
    }

    /// A handle whose [`Site::search`] does not wait for nodes that are too few to have confirmed a
    /// chunk. It can miss one if a disk has lost it as well, or if its stand-ins have changed.
    pub fn presuming(&self) -> Self {
        Self { presumes: true, ..self.clone() }
    }

    /// As [`Site::presuming`], for what transfers bring. It confirms a page only once that is in two
    /// racks, and presumes that of the pages that it looks for.
    pub fn for_transfers(&self) -> Self {
        Self { spans_racks: true, ..self.presuming() }
    }

    /// For reading data, of which an arriving disk lacks much. One dead node must not hold that up,
    /// and the pages of imports and folds may be in one rack.
    fn for_data(&self) -> Self {
        Self { spans_racks: false, ..self.presuming() }
    }

    /// As [`Site::presuming`], for choosing what to fetch again. One dead node does not hold that up
    /// even if the others know that they have lost copies.
    pub fn for_mending(&self) -> Self {
        Self { believes_unsure: true, ..self.for_data() }
    }

    /// A handle whose calls fail after this long without progress, instead of 20 seconds.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    pub fn catalog(&self) -> &Catalog {
        &self.shared.catalog
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.shared.dialer.endpoint
    }

    /// [`Hold::open`] in a transaction of its own.
    #[rpc::boxed]
    pub async fn open_hold(&self, id: &str, purpose: &str) -> Result<Hold, CatalogError> {
        self.catalog().transact(|tx| async move { Hold::open(&tx, id, purpose).await }).await
    }

    /// [`Hold::close`] in a transaction of its own.
    #[rpc::boxed]
    pub async fn close_hold(&self, hold: &Hold) -> Result<(), CatalogError> {
        let close = |tx| async move {
            hold.close(&tx);
            Ok(())
        };
        self.catalog().transact(close).await
    }

    /// The newest layout that this process has heard of.
    pub async fn layout(&self) -> Result<Arc<Layout>, ReadError> {
        Ok(Arc::clone(&self.any_view().await?.layout))
    }

    /// The layout as the catalog has it now. None until a storage node has started.
    #[rpc::boxed]
    pub async fn fresh_layout(&self) -> Result<Option<Layout>, CatalogError> {
        self.catalog().get::<Layout>(Layout::KEY).await
    }

    /// Keeps connections open to every live storage node, for a process whose first burst of calls
    /// would otherwise wait for a thousand handshakes. Runs until it is dropped.
    #[rpc::boxed]
    pub async fn keep_connected(&self) {
        let mut views = self.views();
        loop {
            let view = views.borrow_and_update().clone();
            let remotes = view.iter().flat_map(|view| &view.remotes).filter(|node| node.is_up());
            stream::iter(Vec::from_iter(remotes))
                .for_each_concurrent(WARMING_AT_ONCE, |remote| remote.connect())
                .await;
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// The addresses of a partition's owners and of the nodes that it is moving to, up or not.
    pub fn holders(&self, layout: &Layout, partition: Partition) -> Vec<Peer> {
        let members = self.members();
        layout.holders(partition).filter_map(|name| Some(members.get(name)?.peer())).collect()
    }

    /// In order of name. Empty until the catalog has answered once.
    pub fn storage_nodes(&self) -> Vec<StorageNode> {
        let members = self.members();
        let describe = |node: &catalog::Node| StorageNode {
            peer: node.peer(),
            rack: node.rack.clone(),
            up: members.is_up(&node.name),
            state: node.state,
        };
        members.with_role(Role::Storage).map(describe).collect()
    }

    pub(crate) fn members(&self) -> Arc<Members> {
        Arc::clone(&self.catalog().members().borrow())
    }

    /// Changes with the layout and with the members.
    pub(crate) fn views(&self) -> watch::Receiver<Option<Arc<View>>> {
        self.shared.views.clone()
    }

    fn nodes(&self) -> usize {
        let nodes = self.shared.views.borrow().as_ref().map_or(0, |view| view.remotes.len());
        nodes.min(LINGER_NODES_MAX)
    }

    /// How long a busy process's questions may wait for others to the same node.
    pub fn linger_when_busy(&self) -> Duration {
        let nodes = self.nodes();
        if nodes < LINGER_NODES_MIN { Duration::ZERO } else { self.linger_per_node * nodes as u32 }
    }

    /// The same for a question that is asked now.
    fn linger(&self) -> Duration {
        let (linger, dialer) = (self.linger_when_busy(), &self.shared.dialer);
        if linger.is_zero() || !dialer.is_busy() {
            return Duration::ZERO;
        }
        // Calls that are slow because processors are short get fewer, which relieves them.
        if dialer.look_up_time(self.urgent) > linger { 2 * linger } else { linger }
    }

    fn version(&self) -> Version {
        self.shared.dialer.learn(Version::default())
    }

    async fn any_view(&self) -> Result<Arc<View>, ReadError> {
        self.view(0, Instant::now() + self.patience).await.map_err(ReadError::Unavailable)
    }

    /// Waits for a view whose layout has at least this version.
    async fn view(&self, least: u64, deadline: Instant) -> Result<Arc<View>, String> {
        let recent = |view: &Option<Arc<View>>| {
            view.as_ref().is_some_and(|view| view.layout.version >= least)
        };
        let mut views = self.views();
        match timeout_at(deadline, views.wait_for(recent)).await {
            Ok(Ok(view)) => Ok(view.clone().expect("only a view is recent")),
            _ => Err("the site's layout is not known; check that the catalog and the storage nodes are running".into()),
        }
    }
}

/// Publishes a view for every change of layout or members, until the last [`Site`] is dropped.
async fn follow(catalog: Catalog, dialer: Arc<Dialer>, publish: watch::Sender<Option<Arc<View>>>) {
    let mut membership = catalog.members();
    let mut layouts = tokio::select! {
        layouts = catalog.mirror::<Layout>("") => layouts,
        () = publish.closed() => return,
    };
    let mut last: Option<Arc<View>> = None;
    loop {
        let (mirrored, members) =
            (Arc::clone(&layouts.borrow_and_update()), Arc::clone(&membership.borrow_and_update()));
        if let Some(layout) = mirrored.get(Layout::KEY).filter(|_| members.is_loaded()) {
            let layout = match &last {
                Some(last) if last.layout.version >= layout.version => Arc::clone(&last.layout),
                _ => Arc::new(layout.clone()),
            };
            let remote = |name: &Name| {
                let known = last.as_ref().and_then(|last| last.remote(name)).cloned();
                let remote = known
                    .unwrap_or_else(|| Arc::new(Remote::new(name.clone(), Arc::clone(&dialer))));
                remote.update(members.get(name).map(catalog::Node::peer), members.is_up(name));
                remote
            };
            let remotes = layout.members.iter().map(|member| remote(&member.name)).collect();
            // Requests must carry the layout's version before any is sent by it.
            dialer.learn(Version { layout: layout.version, epoch: 0 });
            last = Some(Arc::new(View { layout, remotes }));
            publish.send_replace(last.clone());
        }
        tokio::select! {
            Ok(()) = layouts.changed() => {}
            Ok(()) = membership.changed() => {}
            () = publish.closed() => return,
        }
    }
}
