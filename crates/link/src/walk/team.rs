//! Hands one walk's tasks to the link nodes, and tries each until it is done.
//!
//! A task goes to the node with the fewest, so work flows to those that finish sooner.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use format::Name;
use parking_lot::Mutex;
use rpc::{Connection, Peer};
use site::Site;

use crate::calls::{Done, Part, Task};
use crate::crew::Crew;
use crate::{Class, LinkError, LinkSource, Transfer, site_for};

const RETRY_WAIT_MIN: Duration = Duration::from_millis(25);
const RETRY_WAIT_MAX: Duration = Duration::from_secs(1);
/// A node relieves others of their old tasks if it has this many times fewer than the busiest.
const RELIEF_TIMES: usize = 3;
const RELIEF_EVERY: Duration = Duration::from_millis(300);

#[derive(Default)]
struct Member {
    tasks: usize,
    /// The walk's own, so that dropping the walk ends its tasks.
    connection: Arc<tokio::sync::Mutex<Option<Connection>>>,
}

pub struct Team {
    pub crew: Crew,
    pub site: Site,
    pub transfer: Transfer,
    pub class: Class,
    /// How long one step may keep failing. `None` for ever.
    patience: Option<Duration>,
    members: Mutex<HashMap<Name, Member>>,
    /// The latest failure.
    pub trouble: Mutex<Option<LinkError>>,
}

struct Assigned<'a>(&'a Team, Peer);

impl Drop for Assigned<'_> {
    fn drop(&mut self) {
        self.0.members.lock().entry(self.1.name.clone()).or_default().tasks -= 1;
    }
}

impl Team {
    pub fn new(crew: &Crew, transfer: &Transfer, class: Class, patience: Option<Duration>) -> Team {
        Team {
            crew: crew.clone(),
            site: site_for(&crew.site, class),
            transfer: transfer.clone(),
            class,
            patience,
            members: Mutex::default(),
            trouble: Mutex::default(),
        }
    }

    pub fn floor(&self) -> u64 {
        self.transfer.hold.floor
    }

    async fn nodes(&self) -> Result<Vec<Peer>, LinkError> {
        self.crew.nodes_towards(&self.transfer.from).await
    }

    /// How many link nodes share the tasks.
    pub async fn size(&self) -> Result<usize, LinkError> {
        Ok(self.persist(|| self.nodes()).await?.len())
    }

    /// Reads pages as quickly as a guest would get them.
    pub fn pages(&self) -> LinkSource {
        LinkSource::new(&self.crew, &self.transfer, Class::Demand)
    }

    pub async fn run(&self, part: Part) -> Result<Done, LinkError> {
        self.run_at(None, part).await
    }

    /// Tasks with the same `home` go to the same node, until it has to be relieved.
    pub async fn run_at(&self, home: Option<u64>, part: Part) -> Result<Done, LinkError> {
        let may_be_relieved =
            matches!(part, Part::Leaves(_) | Part::Patches(..) | Part::Muster(_) | Part::Convoy(_));
        let task = &Task { transfer: self.transfer.clone(), class: self.class, part };
        // Claims keep two attempts from asking for the same chunk, so the faster node does most.
        let relief = async {
            self.has_stragglers().await;
            let mut task = task.clone();
            if let Part::Leaves(leaves) = &mut task.part {
                leaves.is_relief = true;
            }
            self.attempt(None, &task).await
        };
        tokio::select! {
            done = self.attempt(home, task) => done,
            done = relief, if may_be_relieved => done,
        }
    }

    async fn attempt(&self, home: Option<u64>, task: &Task) -> Result<Done, LinkError> {
        self.persist(|| async { self.call(&self.assign(home, self.nodes().await?), task).await })
            .await
    }

    /// Returns after a while, once some node of a large crew has few tasks and another has many more.
    async fn has_stragglers(&self) {
        tokio::time::sleep(self.crew.tuning.relief_after).await;
        loop {
            let nodes = self.nodes().await.unwrap_or_default();
            let is_uneven = {
                let members = self.members.lock();
                let tasks = |node: &Peer| members.get(&node.name).map_or(0, |member| member.tasks);
                let most = members.values().map(|member| member.tasks).max().unwrap_or(0);
                nodes.iter().map(tasks).min().is_some_and(|least| least * RELIEF_TIMES < most)
            };
            if nodes.len() >= self.crew.tuning.relief_nodes_min && is_uneven {
                return;
            }
            tokio::time::sleep(RELIEF_EVERY).await;
        }
    }

    /// Repeats a step while it fails in a way that may pass.
    pub async fn persist<T, E, F>(&self, mut step: impl FnMut() -> F) -> Result<T, LinkError>
    where
        F: Future<Output = Result<T, E>>,
        LinkError: From<E>,
    {
        let (mut wait, mut failing_since) = (RETRY_WAIT_MIN, None);
        loop {
            let why = match step().await.map_err(LinkError::from) {
                Err(why @ (LinkError::Unavailable(_) | LinkError::SourceLacks(_))) => why,
                outcome => return outcome,
            };
            let since = *failing_since.get_or_insert_with(Instant::now);
            // A step that ran for long before it failed again is given its quick retries too.
            if wait > RETRY_WAIT_MIN * 2
                && self.patience.is_some_and(|patience| since.elapsed() > patience)
            {
                return Err(why);
            }
            tracing::debug!(transfer = self.transfer.id, %why, "trying a step again");
            *self.trouble.lock() = Some(why);
            tokio::time::sleep(wait.mul_f64(rand::random_range(0.5..1.0))).await;
            wait = (wait * 2).min(RETRY_WAIT_MAX);
        }
    }

    fn assign(&self, home: Option<u64>, mut nodes: Vec<Peer>) -> Assigned<'_> {
        // Walks start from different nodes, or every small one would fall on the first.
        let start = home.unwrap_or_else(rand::random) % nodes.len() as u64;
        nodes.rotate_left(start as usize);
        if home.is_some() {
            nodes.truncate(1);
        }
        let mut members = self.members.lock();
        let tasks = |node: &Peer| members.get(&node.name).map_or(0, |member| member.tasks);
        let node = nodes.into_iter().min_by_key(tasks).expect("there is a link node");
        members.entry(node.name.clone()).or_default().tasks += 1;
        Assigned(self, node)
    }

    async fn call(&self, assigned: &Assigned<'_>, task: &Task) -> Result<Done, LinkError> {
        let kept =
            self.members.lock().entry(assigned.1.name.clone()).or_default().connection.clone();
        let connection = {
            let mut kept = kept.lock().await;
            // Those who queued behind a failed attempt to connect do not each repeat it.
            if !self.crew.nodes().await?.contains(&assigned.1) {
                return Err(LinkError::Unavailable(format!(
                    "link node {} does not answer",
                    assigned.1.name
                )));
            }
            match kept.as_ref().filter(|connection| !connection.is_closed()) {
                Some(connection) => connection.clone(),
                None => kept.insert(self.crew.open(&assigned.1).await?).clone(),
            }
        };
        let done = self.crew.call_over(&assigned.1, &connection, task).await?;
        self.crew.note(&assigned.1, &self.transfer.from, &done);
        done
    }
}
