//! Carries the frames of a [rehearsal's](crate::rehearsal) clones between their cards, their other hosts and
//! their checks. As on any Ethernet, a frame that finds a queue full or a host away is dropped.

use std::collections::{BTreeSet, HashMap};
use std::future::pending;
use std::sync::{Arc, Weak};
use std::time::Duration;

use catalog::CatalogError;
use format::Name;
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use rpc::Router;
use site::Site;
use tokio::net::UnixStream;
use tokio::sync::{OnceCell, mpsc};
use tokio::time::{sleep, timeout};
use tokio_util::codec::LengthDelimitedCodec;
use tokio_util::task::AbortOnDropHandle;

use super::{Host, RETRY_PAUSE};
use crate::paths::LaunchDir;
use crate::rehearsal::switch::{Port, Switch};
use crate::rehearsal::{CALL_TIME_MAX, Exchange, FRAMES_LANE, FRAMES_MAX, Forward, Frame};
use crate::{Assignment, is_rehearsal, networks_of};

const QUEUED_FRAMES_MAX: usize = 512;
const DIAL_PAUSE: Duration = Duration::from_millis(50);
/// A waiting request takes one of its project's turns at the API.
const CHECK_WAIT: Duration = Duration::from_millis(250);

/// By the clones' paths. Each lasts while this host has a VM of its clone.
#[derive(Default)]
pub struct PrivateNetworks(Mutex<HashMap<String, Weak<OnceCell<Wiring>>>>);

/// A switch, with a queue for what leaves by each of its ports.
struct Wiring {
    switch: Mutex<Switch>,
    queues: Vec<(mpsc::Sender<Frame>, Queue)>,
    _forwarding: Vec<AbortOnDropHandle<()>>,
}

type Queue = Arc<tokio::sync::Mutex<mpsc::Receiver<Frame>>>;

pub fn register(router: &Router, host: &Arc<Host>) {
    router.handle_with(host, |host, call, Forward { flock, frames }| async move {
        let found = host.private_networks.find(&flock);
        if let Some(wiring) = found.as_deref().and_then(OnceCell::get) {
            wiring.take_in(&Port::Host(call.caller), frames);
        }
    });
    router.handle_with(host, |host, _, Exchange { flock, frames }| async move {
        let (found, mut came) = (host.private_networks.find(&flock), Vec::new());
        let wiring = found.as_deref().and_then(OnceCell::get);
        match wiring.and_then(|it| Some((it, it.number(&Port::Check)?))) {
            Some((wiring, _)) if !frames.is_empty() => wiring.take_in(&Port::Check, frames),
            Some((wiring, port)) => {
                let queue = &wiring.queues[port].1;
                let next = async { queue.lock().await.recv_many(&mut came, FRAMES_MAX).await };
                let _or_none_came = timeout(CHECK_WAIT, next).await;
            }
            None => sleep(CHECK_WAIT).await,
        }
        came
    });
}

impl PrivateNetworks {
    fn find(&self, flock: &str) -> Option<Arc<OnceCell<Wiring>>> {
        self.0.lock().get(flock)?.upgrade()
    }

    fn join(&self, flock: &str) -> Arc<OnceCell<Wiring>> {
        let mut all = self.0.lock();
        all.retain(|_, it| it.strong_count() > 0);
        let own = all.get(flock).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(flock.into(), Arc::downgrade(&own));
        own
    }
}

/// Keeps the cards of a clone's VM plugged in, whichever agent started its QEMU. Never returns.
pub async fn plug_in(host: &Host, vm: &Assignment, dir: &LaunchDir) {
    if is_rehearsal(&vm.flock) && !vm.spec.nics.is_empty() {
        Box::pin(carry_cards(host, vm, dir)).await;
    }
    pending().await
}

async fn carry_cards(host: &Host, vm: &Assignment, dir: &LaunchDir) {
    let shared = host.private_networks.join(&vm.flock);
    let wiring = loop {
        match shared.get_or_try_init(|| Wiring::read(host, &vm.flock)).await {
            Ok(wiring) => break wiring,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    };
    let ports = wiring.switch.lock().ports().to_vec();
    let cards = ports.into_iter().enumerate().filter_map(|(number, port)| match port {
        Port::Card { vm: name, card, network } if name == vm.spec.name => Some(async move {
            loop {
                if let Ok(socket) = UnixStream::connect(dir.card_socket(card)).await {
                    wiring.carry(number, network, socket).await;
                }
                sleep(DIAL_PAUSE).await;
            }
        }),
        _ => None,
    });
    futures::future::join_all(Vec::from_iter(cards)).await;
}

impl Wiring {
    /// One transaction assigns all of a clone's VMs, and none of them ever changes its host.
    async fn read(host: &Host, flock: &str) -> Result<Self, CatalogError> {
        let read = |tx| async move { crate::assignments(&tx, flock).await };
        let vms = host.site.catalog().transact(read).await?;
        let networks = networks_of(vms.iter().map(|vm| &vm.spec));
        let (own, others): (Vec<_>, Vec<_>) = vms.iter().partition(|vm| vm.host == host.me);
        let mut ports = vec![Port::Check];
        for vm in own {
            ports.extend(vm.spec.nics.iter().enumerate().map(|(card, nic)| {
                let network = networks.partition_point(|name| *name < nic.bridge);
                Port::Card { vm: vm.spec.name.clone(), card, network }
            }));
        }
        let others = BTreeSet::from_iter(others.iter().map(|vm| vm.host.clone()));
        ports.extend(others.into_iter().map(Port::Host));

        let (mut queues, mut forwarding) = (Vec::new(), Vec::new());
        for port in &ports {
            let (sender, queue) = mpsc::channel(QUEUED_FRAMES_MAX);
            let queue = Queue::new(queue.into());
            if let Port::Host(other) = port {
                let work = forward(host.site.clone(), other.clone(), flock.into(), queue.clone());
                forwarding.push(AbortOnDropHandle::new(tokio::spawn(work)));
            }
            queues.push((sender, queue));
        }
        Ok(Self { switch: Switch::new(ports).into(), queues, _forwarding: forwarding })
    }

    fn number(&self, port: &Port) -> Option<usize> {
        self.switch.lock().ports().iter().position(|it| it == port)
    }

    fn take_in(&self, port: &Port, frames: Vec<Frame>) {
        if let Some(port) = self.number(port) {
            frames.iter().for_each(|frame| self.pass_on(port, frame));
        }
    }

    fn pass_on(&self, from: usize, frame: &Frame) {
        for port in self.switch.lock().route(from, frame) {
            let _or_dropped = self.queues[port].0.try_send(frame.clone());
        }
    }

    /// Returns when QEMU hangs up. It puts a length of four bytes before each frame.
    async fn carry(&self, port: usize, network: usize, mut socket: UnixStream) {
        let (from_guest, to_guest) = socket.split();
        let mut codec = LengthDelimitedCodec::builder();
        let codec = codec.max_frame_length(128 << 10);
        let (mut from_guest, mut to_guest) =
            (codec.new_read(from_guest), codec.new_write(to_guest));
        let read = async {
            while let Some(Ok(bytes)) = from_guest.next().await {
                // A slice would keep the whole buffer for as long as it is queued.
                self.pass_on(port, &Frame { network, bytes: bytes.to_vec().into() });
            }
        };
        let write = async {
            let mut queue = self.queues[port].1.lock().await;
            while let Some(frame) = queue.recv().await
                && to_guest.send(frame.bytes).await.is_ok()
            {}
        };
        tokio::select! {
            () = read => {}
            () = write => {}
        }
    }
}

/// One call at a time, which keeps the frames in order.
async fn forward(site: Site, host: Name, flock: String, queue: Queue) {
    let (mut queue, mut frames) = (queue.lock().await, Vec::new());
    while queue.recv_many(&mut frames, FRAMES_MAX).await > 0 {
        let request = Forward { flock: flock.clone(), frames: std::mem::take(&mut frames) };
        let peer = site.catalog().members().borrow().get(&host).map(|node| node.peer());
        if let Some(peer) = peer {
            let _or_dropped =
                site.endpoint().call_on(FRAMES_LANE, &peer, &request, CALL_TIME_MAX).await;
        }
    }
}
