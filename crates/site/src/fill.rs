//! How full the storage nodes are, and how full another layout would make them.

use catalog::{CatalogError, Node, Role};
use format::Name;

use crate::Site;
use crate::balance::{HeavyRack, burdened, heavy_rack};
use crate::budget::Budget;
use crate::layout::{Layout, Member, PARTITIONS, Table};
use crate::plan::{replan, replan_within};
use crate::records::Reservation;
use crate::wire::TakeStock;

/// A heavy rack is capped if that fills the other racks' nodes to no more than the first of these,
/// and stays so until they pass the second.
const CAP_UNDER: f64 = 0.5;
const UNCAP_OVER: f64 = 0.75;
/// In place of the second, for a rack that would only take a second copy of some partitions.
const DOUBLE_OVER: f64 = 0.85;

/// A member, as a planned layout would leave it.
struct Fill {
    member: Member,
    /// Over 1 if its partitions would not fit.
    fraction: f64,
}

impl Site {
    /// Whether any storage node is about nine tenths full. Their disks may differ in size.
    #[rpc::boxed]
    pub async fn has_a_node_short_of_room(&self) -> bool {
        let members = self.members();
        let reports = self.inspect(members.with_role(Role::Storage).map(|n| &n.name), false).await;
        reports.values().any(|report| report.free_bytes < report.disk_bytes / 8)
    }

    /// What to do with the heavy rack of `wanted`. Things stay as they are while a node that would
    /// take its other copies does not answer.
    pub(crate) async fn judge_heavy_rack(&self, layout: &Layout, wanted: &[Member]) -> HeavyRack {
        let others = burdened(wanted);
        if others.is_empty() {
            return HeavyRack::Capped;
        }
        let fullest_max = if heavy_rack(wanted).is_some() { UNCAP_OVER } else { DOUBLE_OVER };
        let mut fills = self.fills(layout, wanted.to_vec(), HeavyRack::Capped).await;
        fills.retain(|fill| others.contains(&&fill.member));
        let have_all_answered = fills.len() == others.len();
        match fills.iter().map(|fill| fill.fraction).fold(0.0, f64::max) {
            fullest if fullest > fullest_max => HeavyRack::ByWeight,
            fullest if fullest < CAP_UNDER && have_all_answered => HeavyRack::Capped,
            _ => layout.heavy_rack(),
        }
    }

    /// The nodes that have no room for what they would be given if the site's nodes were these.
    pub(crate) async fn would_overfill(
        &self,
        layout: &Layout,
        nodes: &[Node],
    ) -> Result<Vec<Name>, CatalogError> {
        let members = self.members();
        let wanted =
            crate::plan::wanted_members(Some(layout), nodes.iter(), |n| members.is_up(n), &[]);
        let budget = self.budget(layout, &wanted).await?;
        Ok(budget.overfilled(&plan(layout, wanted, HeavyRack::ByWeight).await))
    }

    /// The layout that should follow this one now, if any. Every move is planned here.
    pub(crate) async fn next_layout(
        &self,
        layout: &Layout,
        wanted: Vec<Member>,
    ) -> Result<Option<Layout>, CatalogError> {
        let (heavy, budget) =
            tokio::join!(self.judge_heavy_rack(layout, &wanted), self.budget(layout, &wanted));
        let (layout, budget) = (layout.clone(), budget?);
        Ok(crate::blocking(move || replan_within(&layout, wanted, heavy, budget)).await)
    }

    pub(crate) async fn budget(
        &self,
        layout: &Layout,
        wanted: &[Member],
    ) -> Result<Budget, CatalogError> {
        let request = TakeStock { layout: layout.version };
        let (mut stocks, reservations) = tokio::join!(
            self.ask_those_up(wanted.iter().map(|member| &member.name), &request),
            self.catalog().list::<Reservation>("")
        );
        stocks.retain(|_, stock| stock.partitions.len() == PARTITIONS);
        let reserved = reservations?.iter().fold(0, |sum, (_, it)| it.bytes.saturating_add(sum));
        let layout = layout.clone();
        Ok(crate::blocking(move || Budget::new(&layout, stocks, reserved)).await)
    }

    /// Leaves out the members that do not answer.
    async fn fills(&self, layout: &Layout, wanted: Vec<Member>, heavy: HeavyRack) -> Vec<Fill> {
        let reports = self.inspect(wanted.iter().map(|member| &member.name), false).await;
        let planned = plan(layout, wanted, heavy).await;
        let owned = shares(&planned.owners, planned.members.len());
        let due = next_shares(&planned);
        let answered = || {
            let members = planned.members.iter().enumerate();
            members.filter_map(|(at, member)| Some((at, member, reports.get(&member.name)?)))
        };
        let stored: u64 = answered().map(|(_, _, report)| report.live_bytes).sum();
        let partitions: u64 = answered().map(|(at, ..)| owned[at]).sum();
        let partition_bytes = stored as f64 / partitions.max(1) as f64;
        let fills = answered().map(|(at, member, report)| Fill {
            member: member.clone(),
            fraction: partition_bytes * due[at] as f64
                / (report.disk_bytes + report.free_bytes).max(1) as f64,
        });
        fills.collect()
    }
}

/// The layout that would follow this one.
pub(crate) async fn plan(layout: &Layout, wanted: Vec<Member>, heavy: HeavyRack) -> Layout {
    let present = layout.clone();
    crate::blocking(move || replan(Some(&present), wanted, 0, heavy).unwrap_or(present)).await
}

/// How many partitions each member has once the move, if any, is over.
pub(crate) fn next_shares(layout: &Layout) -> Vec<u64> {
    shares(layout.next_table(), layout.members.len())
}

/// How many partitions each member has.
pub(crate) fn shares(table: &Table, members: usize) -> Vec<u64> {
    let mut shares = vec![0; members];
    table.0.iter().flat_map(|row| row.iter()).for_each(|member| shares[member] += 1);
    shares
}
