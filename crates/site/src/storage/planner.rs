//! Keeps the layout in step with the site's nodes.
//!
//! The first live storage node does this. If two think that they are first, the catalog accepts
//! only one successor to each version.

use std::sync::Arc;
use std::time::Duration;

use catalog::{CatalogError, Members, Node, NodeState, Restored, Role};
use format::Name;
use tokio::time::{Instant, sleep_until};

use crate::Site;
use crate::balance::{HeavyRack, burdened};
use crate::layout::{Layout, Member};
use crate::plan::{Outages, Settings, is_pressing, replan, wanted_members};

const POLL_MIN: Duration = Duration::from_millis(50);
const POLL_MAX: Duration = Duration::from_secs(5);
/// How often a layout that depends on the nodes' room is looked at again: soon after it was made, then less.
const REVIEW_MIN: Duration = Duration::from_secs(1);
const REVIEW_MAX: Duration = Duration::from_secs(10);
/// How often a node that was given up, and is back, is asked whether it has handed over.
const ABSENTEE_PERIOD: Duration = Duration::from_millis(500);

pub(super) async fn run(site: Site, me: Name, settings: Settings) {
    let (mut views, mut membership) = (site.views(), site.catalog().members());
    let outages = Outages::default();
    let mut planner = Planner { site, settings, outages, wanted: None, moving: None, review: None };
    loop {
        let members = Arc::clone(&membership.borrow_and_update());
        let layout = views.borrow_and_update().as_ref().map(|view| Arc::clone(&view.layout));
        let mut wake = None;
        if members.up_with_role(Role::Storage).next().is_some_and(|first| first.name == me) {
            wake = planner.step(&members, layout).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot change the layout; trying again");
                Some(Instant::now() + Duration::from_secs(1))
            });
        } else {
            planner.outages = Outages::default();
        }
        tokio::select! {
            Ok(()) = views.changed() => {}
            Ok(()) = membership.changed() => {}
            () = sleep_until(wake.unwrap_or_else(Instant::now)), if wake.is_some() => {}
            else => return,
        }
    }
}

struct Planner {
    site: Site,
    settings: Settings,
    outages: Outages,
    /// The members that the layout should have, and since when.
    wanted: Option<(Vec<Member>, Instant)>,
    /// The version of the move being watched, and since when.
    moving: Option<(u64, Instant)>,
    /// The version of the layout being reviewed, since when, and when next.
    review: Option<(u64, Instant, Instant)>,
}

impl Planner {
    /// Returns when to look again if nothing changes.
    async fn step(
        &mut self,
        members: &Arc<Members>,
        layout: Option<Arc<Layout>>,
    ) -> Result<Option<Instant>, CatalogError> {
        if let Some(layout) = &layout {
            self.renew_if_restored(layout).await?;
        }
        let (now, grace) = (Instant::now(), self.settings.replace_after);
        let down = members
            .nodes()
            .filter(|node| !members.is_up(&node.name) && node.state != NodeState::Maintenance);
        self.outages.observe(now, down.map(|node| &node.name));
        let mut wake = vec![self.outages.next_due(now, grace)];
        let mut overdue = self.outages.overdue(now, grace);
        overdue.retain(|name| layout.as_ref().is_some_and(|it| it.position(name).is_some()));
        if !overdue.is_empty() {
            let all = &std::mem::take(&mut overdue);
            let choose = |tx| async move { crate::loss::dispensable(&tx, members, all).await };
            overdue = self.site.catalog().transact(choose).await?;
            wake.push((overdue.len() < all.len()).then_some(now + POLL_MAX));
        }
        let wanted = wanted_members(
            layout.as_deref(),
            members.nodes(),
            |name| members.is_up(name),
            &overdue,
        );

        if layout.as_ref().is_none_or(|layout| layout.members != wanted) {
            let pressing = is_pressing(layout.as_deref(), &wanted);
            self.wanted.take_if(|(earlier, _)| *earlier != wanted);
            let due = self.wanted.get_or_insert((wanted, now)).1 + self.settings.join_quiet;
            if pressing || due <= now {
                self.replan(members, overdue).await?;
                return Ok(Some(now + POLL_MAX));
            }
            wake.push(Some(due));
        } else {
            self.wanted = None;
            if let Some(layout) = &layout
                && (layout.is_moving() || layout.is_cramped || !burdened(&wanted).is_empty())
            {
                self.review.take_if(|(version, ..)| *version != layout.version);
                let (_, since, due) =
                    self.review.get_or_insert((layout.version, now, now + REVIEW_MIN));
                let is_due = *due <= now;
                if is_due {
                    *due = now + (since.elapsed() / 2).clamp(REVIEW_MIN, REVIEW_MAX);
                }
                wake.push(Some(*due));
                if is_due && self.is_outgrown(layout).await? {
                    self.replan(members, overdue).await?;
                }
            }
        }

        if let Some(layout) = layout.as_ref().filter(|layout| !layout.is_moving())
            && layout.absentees.keys().any(|name| members.is_up(name))
        {
            self.forget_absentees_that_handed_over(layout).await?;
            wake.push(Some(Instant::now() + ABSENTEE_PERIOD));
        }

        if let Some(layout) = layout.filter(|layout| layout.is_moving()) {
            self.moving.take_if(|(version, _)| *version != layout.version);
            let since = self.moving.get_or_insert((layout.version, now)).1;
            self.finish_if_copied(&layout).await?;
            wake.push(Some(Instant::now() + (since.elapsed() / 4).clamp(POLL_MIN, POLL_MAX)));
        }
        Ok(wake.into_iter().flatten().min())
    }

    /// Whether the nodes' room may call for another plan.
    async fn is_outgrown(&self, layout: &Layout) -> Result<bool, CatalogError> {
        if layout.is_moving() {
            let (budget, moving) =
                (self.site.budget(layout, &layout.members).await?, layout.clone());
            if !crate::blocking(move || budget.for_plan(&moving).bears(&moving)).await {
                return Ok(true);
            }
        }
        if layout.is_cramped {
            return Ok(!layout.is_moving());
        }
        Ok(!burdened(&layout.members).is_empty()
            && self.site.judge_heavy_rack(layout, &layout.members).await != layout.heavy_rack())
    }

    /// A backup's layout may be older than one that nodes have seen, so it needs a version above them all.
    /// Nodes then hand back whatever had moved since.
    async fn renew_if_restored(&self, layout: &Layout) -> Result<(), CatalogError> {
        let catalog = self.site.catalog();
        if catalog
            .get::<Restored>(Restored::KEY)
            .await?
            .is_some_and(|restored| layout.version < restored.number_floor)
            && let Some(restored) = catalog.get::<Layout>(Layout::KEY).await?
            && restored.version <= layout.version
        {
            self.publish(Some(restored.version), &restored).await?;
        }
        Ok(())
    }

    /// Plans from the catalog's own records: a node missing from a stale mirror must not be taken for lost.
    async fn replan(&self, members: &Arc<Members>, overdue: Vec<Name>) -> Result<(), CatalogError> {
        let catalog = self.site.catalog();
        let (layout, nodes) = catalog.snapshot2::<Layout, Node>().await?;
        let layout = layout.into_iter().next().map(|(_, layout)| layout);
        let version = layout.as_ref().map(Layout::version);
        let nodes = Vec::from_iter(nodes.into_iter().map(|(_, node)| node));
        let wanted =
            wanted_members(layout.as_ref(), nodes.iter(), |name| members.is_up(name), &overdue);
        let planned = match &layout {
            Some(layout) => Box::pin(self.site.next_layout(layout, wanted)).await?,
            None => crate::blocking(move || replan(None, wanted, 1, HeavyRack::Capped)).await,
        };
        let planned = crate::blocking(move || {
            let planned = planned?;
            Some(layout.iter().fold(planned, |planned, old| planned.noting_absentees(old, &nodes)))
        });
        match planned.await {
            Some(planned) => self.publish(version, &planned).await,
            None => Ok(()),
        }
    }

    async fn finish_if_copied(&self, layout: &Layout) -> Result<(), CatalogError> {
        let next = layout.next.iter().flat_map(|next| next.0.iter().zip(&layout.owners.0));
        let mut receivers: Vec<usize> =
            next.flat_map(|(next, owners)| next.iter().filter(|&m| !owners.contains(m))).collect();
        receivers.sort_unstable();
        receivers.dedup();
        let reports = self
            .site
            .inspect(receivers.iter().map(|&member| &layout.members[member].name), false)
            .await;
        let copied = reports.values().filter(|report| {
            report.layout == layout.version && report.work.incoming_partitions == 0
        });
        if copied.count() == receivers.len() {
            self.publish(Some(layout.version), &layout.finish_move()).await?;
        }
        Ok(())
    }

    /// A node that has chunks only of its own partitions is asked by every read that could need it.
    async fn forget_absentees_that_handed_over(&self, layout: &Layout) -> Result<(), CatalogError> {
        let mut next = layout.clone();
        for (name, report) in self.site.inspect(layout.absentees.keys(), false).await {
            if report.layout == layout.version && report.work.outgoing_partitions == 0 {
                next.absentees.remove(&name);
            }
        }
        if next == *layout { Ok(()) } else { self.publish(Some(layout.version), &next).await }
    }

    async fn publish(&self, replaces: Option<u64>, layout: &Layout) -> Result<(), CatalogError> {
        let swap = |tx: catalog::Txn| async move {
            let current = tx.get::<Layout>(Layout::KEY).await?;
            if current.as_ref().map(Layout::version) != replaces {
                return Ok::<_, CatalogError>(None);
            }
            if let Some(current) = &current {
                crate::loss::note_layout(&tx, current, layout).await?;
            }
            let version = tx.next_number(replaces.unwrap_or(0)).await?;
            tx.put(Layout::KEY, &Layout { version, ..layout.clone() });
            Ok(Some(version))
        };
        if let Some(version) = self.site.catalog().transact(swap).await? {
            tracing::info!(
                version,
                nodes = layout.members.len(),
                moving = layout.is_moving(),
                "changed the layout"
            );
        }
        Ok(())
    }
}
