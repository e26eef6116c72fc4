//! A long, narrow link for IP packets, so that the kernel's own TCP meets delay, a queue and loss.
//!
//! It makes two TUN devices and carries packets between them until it is killed. That needs root,
//! unlike the [emulator](lab::emulator). `bench/packet-link.sh` puts a site behind each device.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use lab::emulator::Rate;
use tun_tap::{Iface, Mode};

/// A TUN device's own default.
const MTU: usize = 1500;

#[derive(Parser)]
struct Link {
    /// The names to give the two devices.
    #[arg(num_args = 2, required = true)]
    devices: Vec<String>,
    #[arg(long, default_value = "1gbit")]
    rate: Rate,
    #[arg(long, default_value = "80ms", value_parser = humantime::parse_duration)]
    rtt: Duration,
    /// A packet that would wait longer than this for its turn is dropped.
    #[arg(long, default_value = "80ms", value_parser = humantime::parse_duration)]
    queue: Duration,
    /// The percentage of packets that are dropped at random, each way, before the queue.
    #[arg(long, default_value = "0")]
    loss: f64,
}

impl Link {
    /// One direction: a first-in, first-out queue, drained at the rate, and then half the round trip.
    fn admit(&self, from: &Iface, flying: &mpsc::Sender<(Instant, Vec<u8>)>) -> anyhow::Result<()> {
        let (mut packet, mut free_at) = ([0; MTU], Instant::now());
        loop {
            let (bytes, now) = (from.recv(&mut packet)?, Instant::now());
            if free_at <= now + self.queue && !rand::random_bool(self.loss / 100.0) {
                free_at =
                    free_at.max(now) + Duration::from_secs_f64(8.0 * bytes as f64 / self.rate.0);
                flying.send((free_at + self.rtt / 2, packet[..bytes].to_vec()))?;
            }
        }
    }
}

fn deliver(flying: mpsc::Receiver<(Instant, Vec<u8>)>, to: &Iface) {
    for (due, packet) in flying {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let _lost_if_the_device_is_down = to.send(&packet);
    }
}

fn main() -> anyhow::Result<()> {
    let link = &Link::parse();
    let open = |side: usize| Iface::without_packet_info(&link.devices[side], Mode::Tun);
    let (east, west) = (&open(0)?, &open(1)?);
    thread::scope(|threads| {
        let [there, back] = [(east, west), (west, east)].map(|(from, to)| {
            let (admitted, flying) = mpsc::channel();
            threads.spawn(move || deliver(flying, to));
            threads.spawn(move || link.admit(from, &admitted))
        });
        [there, back].into_iter().try_for_each(|way| way.join().expect("it does not panic"))
    })
}
