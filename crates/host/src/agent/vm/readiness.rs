//! Finding out when a guest that has a [`ReadyTest`] is ready. See journal/ready-guests.md.
//!
//! The host asks only the guest's own agent. So a flock file cannot make it dial any address, and it needs no
//! route to the guest's network.

use std::future::pending;
use std::io;
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::Vm;
use crate::paths::Mark;
use crate::qemu::{Guest, GuestAgent, Phase};
use crate::{Mode, ReadyTest};

const PAUSE: Duration = Duration::from_millis(500);
/// A freeze may have to wait this long for the channel.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
/// This holds about 6,000 sockets.
const TABLE_BYTES_MAX: usize = 1 << 20;
const LISTEN: &str = "0A";
const IPV6_LOOPBACK: &str = "00000000000000000000000001000000";

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Readiness {
    #[default]
    Awaited,
    /// It is still tested, but nobody waits. Says what the last test found.
    Overdue(String),
    Ready,
}

impl Readiness {
    pub fn complaint(&self) -> Option<String> {
        let Self::Overdue(cause) = self else { return None };
        Some(format!("it was not ready in time, so no VM waits for it any more: {cause}"))
    }
}

impl Vm {
    fn ready_test(&self) -> Option<ReadyTest> {
        self.assignment.spec.ready.filter(|_| self.assignment.mode != Mode::DisksOnly)
    }

    /// `None` unless it has a test, and a guest that has begun.
    pub(super) fn readiness(&self) -> Option<Readiness> {
        let guest = self
            .ready_test()
            .and(self.guest())
            .filter(|it| *it.phase.borrow() != Phase::Waiting)?;
        let (tested, found) = &*self.tested.lock();
        Some(if tested.ptr_eq(&Arc::downgrade(&guest)) {
            found.clone()
        } else if self.dir.has(Mark::Ready) {
            Readiness::Ready
        } else {
            Readiness::Awaited
        })
    }

    /// Tests each guest of the launch until it is ready. Never returns.
    pub async fn test_readiness(&self) {
        let Some(test) = self.ready_test() else { return pending().await };
        loop {
            if let Some(guest) = self.guest().filter(|it| *it.phase.borrow() == Phase::Running) {
                tokio::select! {
                    biased;
                    _ = guest.reach(|phase| matches!(phase, Phase::Gone(_))) => {}
                    () = Box::pin(self.test_guest(&guest, test)) => {}
                }
            }
            sleep(PAUSE).await;
        }
    }

    async fn test_guest(&self, guest: &Arc<Guest>, test: ReadyTest) {
        let deadline = Instant::now() + Duration::from_secs(test.timeout_s.into());
        let note = |found| *self.tested.lock() = (Arc::downgrade(guest), found);
        while !self.dir.has(Mark::Ready) {
            let answer = self
                .freezer
                .between_freezes(async { timeout(ANSWER_TIME_MAX, self.ask(test.port)).await })
                .await;
            match answer
                .unwrap_or_else(|_| Err(io::Error::other("its qemu-guest-agent does not answer")))
            {
                Ok(()) => break,
                Err(cause) if Instant::now() >= deadline => {
                    note(Readiness::Overdue(cause.to_string()))
                }
                Err(_) => {}
            }
            sleep(PAUSE).await;
        }
        self.dir.set(Mark::Ready, true);
        note(Readiness::Ready);
        pending().await
    }

    async fn ask(&self, port: Option<NonZeroU16>) -> io::Result<()> {
        let agent = GuestAgent::connect(&self.dir.guest_agent_socket()).await?;
        let mut agent =
            agent.ok_or_else(|| io::Error::other("the channel to its agent is gone"))?;
        let Some(port) = port else { return Ok(()) };
        let has_port = |table: &[u8]| listens(&String::from_utf8_lossy(table), port.get());
        let is_enough = |table: &[u8]| {
            table.len() >= TABLE_BYTES_MAX || has_port(table) || is_past_listeners(table)
        };
        let first = agent.read_file("/proc/net/tcp", is_enough).await?;
        if has_port(&first) {
            return Ok(());
        }
        let second = match agent.read_file("/proc/net/tcp6", is_enough).await {
            Ok(second) if has_port(&second) => return Ok(()),
            // A guest may have no IPv6.
            second => second.unwrap_or_default(),
        };
        Err(io::Error::other(match first.len().max(second.len()) < TABLE_BYTES_MAX {
            true => format!("nothing listens on its port {port}"),
            false => format!("it has too many sockets to tell whether one listens on port {port}"),
        }))
    }
}

/// Linux lists the sockets that listen first.
fn is_past_listeners(table: &[u8]) -> bool {
    let table = String::from_utf8_lossy(table);
    // The last line may be cut short.
    let whole = table.split_once('\n').and_then(|(_, rows)| rows.rsplit('\n').nth(1));
    whole.is_some_and(|line| line.split_whitespace().nth(3) != Some(LISTEN))
}

/// Whether a table of Linux's has a socket that listens on `port`, at an address that others can reach.
fn listens(table: &str, port: u16) -> bool {
    let port = format!("{port:04X}");
    table.lines().any(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [_, local, _, LISTEN, ..] => local.split_once(':').is_some_and(|(address, own)| {
            let is_ipv4 = address.len() == 8 || address.starts_with("0000000000000000FFFF0000");
            own == port && address != IPV6_LOOPBACK && !(is_ipv4 && address.ends_with("7F"))
        }),
        _ => false,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_port_that_listens_beyond_the_loopback_counts() {
        let table = "  sl  local_address rem_address   st tx_queue
            0: 00000000:0050 00000000:0000 0A 00000000:00000000
            1: 0100007F:0051 00000000:0000 0A 00000000:00000000
            2: 0500000A:0052 0600000A:0053 01 00000000:00000000
            3: 00000000000000000000000000000000:0054 00000000000000000000000000000000:0000 0A 0
            4: 00000000000000000000000001000000:0055 00000000000000000000000000000000:0000 0A 0
            5: 0000000000000000FFFF00000100007F:0056 00000000000000000000000000000000:0000 0A 0
            6: 00000000:0057 00000000:00";
        assert!((0x50..0x58).filter(|port| listens(table, *port)).eq([0x50, 0x54]));
    }
}
