//! What `status` says of flocks, beside what it says of nodes.

pub mod partners;
pub mod setbacks;
mod unprotected;

use std::collections::BTreeSet;

use catalog::Txn;
use format::Name;
use link::PairedSite;
use site::{Damage, Health, Loss, State, Trouble};

use self::setbacks::Setbacks;
use crate::records::{Incoming, Job, Key, Reached, Task};
use crate::transfer::dependents;
use crate::{Flocks, Result};

impl Flocks {
    /// Adds damaged snapshots, jobs that cannot go on, and [lost routes](link::Link::lost_routes).
    #[rpc::boxed]
    pub async fn add_problems(
        &self,
        health: &mut Health,
        lost_routes: &BTreeSet<(Name, Name)>,
        setbacks: &Setbacks,
    ) -> Result<()> {
        // First, so that whatever has been looked at by now is among the damage below.
        let is_behind = crate::repair::mend::is_behind(self).await?;
        // Side by side, since each read waits its turn at a busy catalog.
        let (damage, templates, stuck, mixed, holes, held_up) = tokio::join!(
            Box::pin(self.catalog().snapshot2::<Loss, Damage>()),
            Box::pin(crate::template::damage::problems(self)),
            Box::pin(crate::repair::mend::stuck::list(self)),
            Box::pin(crate::homes::recover::mixed(self.catalog())),
            Box::pin(self.describe_holes()),
            Box::pin(self.jobs_held_up(setbacks))
        );
        let (losses, mut damage) = damage?;
        damage.retain(|(_, damage)| !damage.is_of_profiles_only());
        health.damaged =
            damage.iter().flat_map(|(flock, damage)| names(flock, damage, false)).collect();
        let unreadable = damage.iter().filter(|(_, damage)| damage.is_unreadable());
        health.damaged.extend(unreadable.flat_map(|(flock, damage)| names(flock, damage, true)));
        let mut lost: Vec<_> = damage
            .iter()
            .filter_map(|(flock, damage)| {
                Some(Trouble::of("damaged", flock, describe(flock, damage)?))
            })
            .collect();
        lost.extend(templates?);
        for (names, problem) in stuck? {
            health.damaged.extend(names);
            lost.push(problem);
        }
        let is_away =
            |node: &site::NodeHealth| !node.up && node.roles.contains(&catalog::Role::Storage);
        if !lost.is_empty() && health.nodes.iter().any(is_away) {
            lost.push(Trouble::new("chunks on a down node", "a storage node that is down may have those chunks; start it before you `rm` anything"));
        }
        lost.extend(damage.iter().filter_map(|(flock, it)| {
            Some(Trouble::of("out of reach", flock, describe_out_of_reach(flock, it)?))
        }));
        if damage.iter().any(|(_, it)| !it.out_of_reach.is_empty())
            && self.catalog().get::<site::Reprieve>(site::Reprieve::KEY).await?.is_some()
        {
            lost.push(Trouble::new(
                "collected",
                "if the catalog is from a backup, what was collected after that is out of reach too; \
                 `rm` that, or `restore` a whole snapshot over it",
            ));
        }
        let unsurveyed = losses.iter().map(|(_, loss)| loss).find(|it| it.surveyed < it.floor);
        if unsurveyed.is_some_and(|loss| loss.is_precaution()) {
            health.healthy = false;
            health.degrade([Trouble::new(
                "restarted together",
                "storage nodes have restarted together; wait while the snapshots are checked",
            )]);
        }
        if unsurveyed.is_some_and(|loss| !loss.is_precaution()) || is_behind {
            lost.push(Trouble::new(
                "unsurveyed",
                "chunks may have been lost; wait while the snapshots are checked",
            ));
        }
        for flock in mixed? {
            health.damaged.push(flock.key.path());
            lost.push(Trouble::of("mixed", flock.key.path(), flock.why_mixed()));
        }
        let mut named = BTreeSet::new();
        health.damaged.retain(|name| named.insert(name.clone()));
        if !lost.is_empty() {
            (health.healthy, health.state) = (false, State::AtRisk);
            health.problems.splice(0..0, lost);
        }

        self.name_disks(&mut health.problems).await?;

        health.degrade(holes?);
        health.degrade(held_up?);
        health.degrade(lost_routes.iter().map(describe_route));
        Ok(())
    }

    async fn jobs_held_up(&self, setbacks: &Setbacks) -> Result<Vec<Trouble>> {
        let all = self.board.jobs().await?;
        let jobs = Vec::from_iter(all.running().map(|job| (all.progress(job).stalled, job)));

        let (mut problems, mut causes) = (Vec::new(), Vec::new());
        for (stalled, job) in &jobs {
            if let Some(stranded) = self.describe_stranded(job).await? {
                problems.push(Trouble::of("stranded", &job.id, stranded));
                continue;
            }
            // A job that waits for its turn, or for the other site's next step, tries nothing that could fail.
            let silence =
                partner(job).filter(|site| !setbacks.partner_age_s.contains_key(site.as_str()));
            let Some(cause) = stalled.clone().or(silence.map(describe_silence)) else { continue };
            if self.has_vms_waiting(job).await? {
                let (id, flock) = (&job.id, job.flock.path());
                let cure = match job.task {
                    Task::Receive(_) => "; if its source is lost for good, `salvage` the flock",
                    _ => "",
                };
                problems.push(Trouble::of(
                    "VMs wait",
                    id,
                    format!(
                        "VMs of {flock} wait for data of job {id}, which is stalled: {cause}{cure}"
                    ),
                ));
            } else if job.outcome.is_none() {
                causes.push((&job.id, cause));
            }
        }
        problems.extend(causes.first().map(|(id, cause)| {
            Trouble::new(
                "stalled jobs",
                format!("{} of the jobs cannot go on; job {id} is stalled: {cause}", causes.len()),
            )
        }));
        Ok(problems)
    }

    /// The flocks that need the rest of a job whose source is no longer paired. That follows from the
    /// records, so it does not wait for the job or a guest to run into it.
    async fn describe_stranded(&self, job: &Job) -> Result<Option<String>> {
        let Some(job) = &job.severed.as_ref().and_then(|_| job.narrow::<Incoming>()) else {
            return Ok(None);
        };
        let (id, me, from) = (&job.id, &self.name, &job.task.from);
        let read = |tx: Txn| async move {
            match tx.get::<PairedSite>(from).await? {
                Some(_) => Ok(Vec::new()),
                None => dependents::flocks(&tx, job).await,
            }
        };
        let flocks = Vec::from_iter(self.transact(read).await?.iter().map(Key::path)).join(", ");
        Ok((!flocks.is_empty()).then(|| {
            format!(
                "{flocks}: stranded, since site {from} was unpaired before all of job {id} had \
                 arrived; `site pair {me} {from}` brings the rest, and `salvage` keeps what is here"
            )
        }))
    }

    /// The layers below know a disk only by an id, which no command takes.
    async fn name_disks(&self, problems: &mut [Trouble]) -> Result<()> {
        if !problems.iter().any(|problem| problem.contains('/')) {
            return Ok(());
        }
        for (id, path) in self.disk_owners().await? {
            let (id, name) = (format!("{id}/"), format!("{path}/"));
            problems.iter_mut().for_each(|problem| problem.text = problem.replace(&id, &name));
        }
        Ok(())
    }

    async fn has_vms_waiting(&self, job: &Job) -> Result<bool> {
        match &job.task {
            Task::Receive(task) if task.reached != Reached::Committed => {
                let Some(job) = &job.narrow() else { return Ok(false) };
                self.transact(|tx| async move { dependents::have_disks(&tx, job).await }).await
            }
            Task::Send(task) if job.outcome.is_none() => Ok(task
                .moving
                .as_ref()
                .is_some_and(|moving| moving.was.is_some() || moving.launched)),
            _ => Ok(false),
        }
    }
}

/// The other site of a transfer that has not ended.
pub(super) fn partner(job: &Job) -> Option<&Name> {
    match &job.task {
        Task::Send(task) if job.outcome.is_none() => Some(&task.to),
        Task::Receive(task) if job.outcome.is_none() => Some(&task.from),
        _ => None,
    }
}

pub(super) fn describe_silence(site: &Name) -> String {
    format!("site {site} does not answer; check the link")
}

fn describe_route((node, site): &(Name, Name)) -> Trouble {
    Trouble::of(
        "lost route",
        format!("{node}/{site}"),
        format!(
            "{node}: cannot reach site {site}, though another link node can; check its routes and firewall"
        ),
    )
}

fn names(flock: &str, damage: &Damage, out_of_reach: bool) -> Vec<String> {
    let states = damage.snapshots.iter().map(Some).chain(damage.present_state.then_some(None));
    let meant = states.filter(|state| damage.is_out_of_reach(*state) == out_of_reach);
    meant.map(|state| state.map_or(flock.to_owned(), |name| format!("{flock}@{name}"))).collect()
}

fn describe_out_of_reach(flock: &str, damage: &Damage) -> Option<String> {
    let nodes = &damage.may_be_on;
    let names = Some(names(flock, damage, true).join(", ")).filter(|names| !names.is_empty())?;
    if nodes.is_empty() {
        return Some(format!(
            "{names}: some chunks were out of reach; wait while they are checked"
        ));
    }
    if nodes.values().all(|why| *why == tree::Why::LostWitness) {
        return Some(format!(
            "{names}: some chunks are out of reach, and may be on nodes that the restore could not \
             learn of; `node join` any that joined after the backup, and then run `gc`"
        ));
    }
    let cure = match nodes.values().any(|why| *why == tree::Why::NotInBackup) {
        true => "start each and `node join` any that the backup lacks",
        false => "start each or mend its disk",
    };
    Some(format!(
        "{names}: some chunks are out of reach, and may be on {}; {cure}, or \
         use `node remove --force` if it is lost for good",
        Vec::from_iter(nodes.keys().map(Name::as_str)).join(" or ")
    ))
}

fn describe(flock: &str, damage: &Damage) -> Option<String> {
    let names = Some(names(flock, damage, false).join(", ")).filter(|names| !names.is_empty())?;
    let cure = if damage.present_state { "`restore` a whole snapshot, or " } else { "" };
    Some(format!(
        "{names}: damaged, because every copy of some chunks is lost; they are fetched from a paired \
         site that has them, or else import the same images again, or {cure}`rm` what is damaged"
    ))
}
