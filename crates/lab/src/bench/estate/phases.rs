//! Where the time went in an evacuation, a failover or a restart.

use std::collections::BTreeMap;

use serde::Serialize;

/// One flock's times, in seconds from the command.
#[derive(Clone, Default)]
pub struct Arrival {
    pub is_urgent: bool,
    pub vms: f64,
    /// When it left the plan's queue.
    pub began: f64,
    pub served: f64,
    pub running: f64,
    /// When all its data had arrived too.
    pub complete: f64,
    /// That of its last VM to run.
    pub last_host: String,
}

/// When half, nine tenths and all had got that far.
#[derive(Serialize, Debug, PartialEq)]
pub struct Spread {
    pub half: f64,
    pub most: f64,
    pub last: f64,
}

/// The means of some flocks.
#[derive(Serialize, Debug, PartialEq)]
pub struct Group {
    pub vms: f64,
    pub queued_s: f64,
    pub moving_s: f64,
    pub booting_s: f64,
}

#[derive(Serialize)]
pub struct Phases {
    pub began: Spread,
    pub served: Spread,
    pub running: Spread,
    pub complete: Spread,
    /// The nine tenths that ran first, and the others.
    pub first: Group,
    pub last: Group,
    /// The host that was slowest for most of the last tenth, and for what share of them.
    pub slowest_host: (String, f64),
}

/// How many of `count` make up nine tenths.
pub fn most_of(count: usize) -> usize {
    (count * 9).div_ceil(10)
}

impl Phases {
    /// `None` if no flock arrived.
    pub fn of(mut all: Vec<Arrival>) -> Option<Self> {
        all.sort_by(|a, b| a.running.total_cmp(&b.running));
        let (first, last) = all.split_at(most_of(all.len()).min(all.len().checked_sub(1)?));
        let spread = |time: fn(&Arrival) -> f64| {
            let mut times = Vec::from_iter(all.iter().map(time));
            times.sort_by(f64::total_cmp);
            let [half, most, last] =
                [all.len().div_ceil(2), most_of(all.len()), all.len()].map(|nth| times[nth - 1]);
            Spread { half, most, last }
        };
        let mut hosts = BTreeMap::<_, usize>::new();
        last.iter().for_each(|it| *hosts.entry(&it.last_host).or_default() += 1);
        let (host, times) = hosts.into_iter().max_by_key(|(_, times)| *times)?;
        Some(Self {
            began: spread(|it| it.began),
            served: spread(|it| it.served),
            running: spread(|it| it.running),
            complete: spread(|it| it.complete),
            first: Group::of(first),
            last: Group::of(last),
            slowest_host: (host.clone(), times as f64 / last.len() as f64),
        })
    }
}

impl Group {
    fn of(all: &[Arrival]) -> Self {
        let mean = |figure: fn(&Arrival) -> f64| {
            all.iter().map(figure).sum::<f64>() / all.len().max(1) as f64
        };
        Self {
            vms: mean(|it| it.vms),
            queued_s: mean(|it| it.began),
            moving_s: mean(|it| it.served - it.began),
            booting_s: mean(|it| it.running - it.served),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_tenth_is_set_beside_the_rest() {
        let arrival = |nth: u8| {
            let (began, vms) = (f64::from(nth), if nth > 18 { 9.0 } else { 1.0 });
            Arrival {
                began,
                vms,
                served: began + 1.0,
                running: began + vms + 1.0,
                ..<_>::default()
            }
        };
        let phases = Phases::of((1..=20).rev().map(arrival).collect()).unwrap();
        assert_eq!(phases.running, Spread { half: 12.0, most: 20.0, last: 30.0 });
        assert_eq!(phases.first, Group { vms: 1.0, queued_s: 9.5, moving_s: 1.0, booting_s: 1.0 });
        assert_eq!(phases.last, Group { vms: 9.0, queued_s: 19.5, moving_s: 1.0, booting_s: 9.0 });
        assert!(Phases::of(vec![arrival(1)]).is_some() && Phases::of(Vec::new()).is_none());
    }
}
