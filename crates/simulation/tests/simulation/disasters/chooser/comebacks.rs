//! Deeds in which a site is lost and comes back, with no false word.

use super::{Chooser, Deeds, holders, is_paired, isolation};
use crate::disasters::ledger::{FlockName, SiteName};
use crate::disasters::operator::Operator;

/// A large site has one link node here, so no deed loses a part of a site.
pub const DEEDS: Deeds = &[
    ("absence", Chooser::lose_for_a_while, 3, "absence former-home copy"),
    ("former-home", Chooser::promote_at_former_home, 2, "absence copy"),
    ("parted", Chooser::promote_after_parting, 1, "absence copy"),
    ("far", Chooser::promote_far_away, 2, "absence copy"),
    ("both", Chooser::restore_both, 1, "absence former-home"),
    ("copy", Chooser::copy, 2, "absence far both"),
    ("move", Chooser::move_one, 1, "absence former-home parted"),
    ("backup", Chooser::back_up, 1, "move both"),
];

impl Chooser {
    /// A flock's home, the flock, and a partner that has a copy. Both sites work.
    fn stake(&mut self, operator: &Operator) -> Option<(SiteName, FlockName, SiteName)> {
        let all =
            holders(operator, false).map(|(at, it)| (operator.sights[at].flocks[it].1, it, at));
        self.pick(all.filter(|(home, flock, at)| {
            [home, at].iter().all(|it| operator.sights[**it].is_fresh)
                && operator.sights[home].is_home(flock)
                && is_paired(operator, home, at)
        }))
    }

    /// The site's power is back before its link. All is mended afterwards.
    fn come_back(&mut self, site: SiteName) -> String {
        let clock = if self.odds(1, 3) { format!("stop-clock {site}") } else { String::new() };
        let hosts = match self.large == Some(site) {
            true => format!("up {site}2; up {site}3"),
            false => String::new(),
        };
        let cut = isolation(site);
        format!(
            "{cut} {clock}; {hosts}; up {site}; sleep 4000; launch; sleep 2000; heal; sleep 8000"
        )
    }

    fn lose_for_a_while(&mut self, operator: &Operator) -> Option<String> {
        let (home, _, at) = self.stake(operator)?;
        let (how, haste) = (self.pick(["down", "kill"])?, self.pick(["", "even-if-up"])?);
        Some(format!("{how} {home}; failover {home} {at} {haste}; {}", self.come_back(home)))
    }

    /// The home never hears of its failover.
    fn promote_at_former_home(&mut self, operator: &Operator) -> Option<String> {
        let (home, flock, at) = self.stake(operator)?;
        let (cut, back) = (isolation(home), self.come_back(at));
        Some(format!(
            "backup {home}; down {home}; failover {home} {at}; down {at}; {cut} restore {home}1; up {home}; \
             sleep 8000; promote {home} {flock} force; launch; {back}"
        ))
    }

    fn promote_after_parting(&mut self, operator: &Operator) -> Option<String> {
        let (home, flock, at) = self.stake(operator)?;
        Some(format!(
            "backup {home}; move {home} {flock} {at} complete; await 15000; unpair {home} {at}; down {at}; \
             restore {home}1; sleep 8000; promote {home} {flock} force; launch; up {at}; sleep 6000"
        ))
    }

    /// At a site that may never have been paired with the home.
    fn promote_far_away(&mut self, operator: &Operator) -> Option<String> {
        let (home, flock, at) = self.stake(operator)?;
        let far = self.pick(operator.sights.keys().filter(|it| ![home, at].contains(it)))?;
        Some(format!(
            "pair {at} {far}; copy {at} {flock} {far} old; await 15000; down {home}; cut {at} {far}; \
             promote {far} {flock} force; launch; up {home}; sleep 6000; heal; sleep 8000"
        ))
    }

    fn restore_both(&mut self, operator: &Operator) -> Option<String> {
        let (home, _, at) = self.stake(operator)?;
        Some(format!(
            "restore {home}1; sleep 8000; launch; down {home}; restore {at}1; failover {home} {at}; {}",
            self.come_back(home)
        ))
    }
}
