//! One host's part of a clone's private networks: a learning Ethernet switch, with no I/O.

use std::collections::HashMap;

use format::Name;

use super::{FRAME_BYTES_MAX, Frame};

/// Frames for further addresses go to every port.
const ADDRESSES_MAX: usize = 4096;
const HEADER_BYTES: usize = 14;

#[derive(Clone, Debug, PartialEq)]
pub enum Port {
    /// Card number `card` of one of this host's VMs.
    Card { vm: Name, card: usize, network: usize },
    /// Leads to the switch of another host, on every network.
    Host(Name),
    /// On every network.
    Check,
}

pub struct Switch {
    ports: Vec<Port>,
    /// The port at which each address was last heard on each network.
    heard: HashMap<(usize, [u8; 6]), usize>,
}

impl Switch {
    pub fn new(ports: Vec<Port>) -> Self {
        Self { ports, heard: HashMap::new() }
    }

    pub fn ports(&self) -> &[Port] {
        &self.ports
    }

    /// The ports by which a frame leaves that has come in at port `from`.
    pub fn route(&mut self, from: usize, frame: &Frame) -> Vec<usize> {
        let Frame { network, bytes } = frame;
        let (&[to, sender, ..], _) = bytes.as_chunks::<6>() else { return Vec::new() };
        if !(HEADER_BYTES..=FRAME_BYTES_MAX).contains(&bytes.len()) {
            return Vec::new();
        }
        let (key, is_group) = ((*network, sender), sender[0] & 1 == 1);
        if !is_group && (self.heard.len() < ADDRESSES_MAX || self.heard.contains_key(&key)) {
            self.heard.insert(key, from);
        }
        let may_leave = |port: &usize| match (&self.ports[from], &self.ports[*port]) {
            _ if *port == from => false,
            // Every host sends to every other itself, so this would make a loop.
            (Port::Host(_), Port::Host(_)) => false,
            (_, Port::Card { network: own, .. }) => own == network,
            _ => true,
        };
        let known = self.heard.get(&(*network, to));
        known.map_or(0..self.ports.len(), |port| *port..port + 1).filter(may_leave).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: u8 = 0xff;

    fn switch() -> Switch {
        let name = |text: &str| Name::new(text).unwrap();
        let card = |vm, network| Port::Card { vm: name(vm), card: 0, network };
        let hosts = ["h1", "h2"].map(|host| Port::Host(name(host)));
        Switch::new([&[card("a", 0), card("b", 0), card("c", 1), Port::Check], &hosts[..]].concat())
    }

    fn frame(network: usize, sender: u8, to: u8) -> Frame {
        Frame { network, bytes: [[to; 6], [sender; 6], [0; 6]].concat().into() }
    }

    #[test]
    fn a_broadcast_stays_on_its_network_and_crosses_to_each_host_once() {
        let mut switch = switch();
        assert_eq!(switch.route(0, &frame(0, 2, ALL)), [1, 3, 4, 5]);
        assert_eq!(switch.route(2, &frame(1, 4, ALL)), [3, 4, 5]);
        assert_eq!(switch.route(4, &frame(0, 6, ALL)), [0, 1, 3]);
    }

    #[test]
    fn an_address_is_found_where_it_was_last_heard_on_that_network() {
        let mut switch = switch();
        switch.route(0, &frame(0, 2, ALL));
        assert_eq!(switch.route(4, &frame(0, 6, 2)), [0]);
        assert_eq!(switch.route(0, &frame(0, 2, 6)), [4]);
        assert_eq!(switch.route(2, &frame(1, 4, 2)), [3, 4, 5]);
        switch.route(1, &frame(0, 2, ALL));
        assert_eq!(switch.route(3, &frame(0, 8, 2)), [1]);
    }

    #[test]
    fn a_guest_can_neither_capture_broadcasts_nor_fill_the_table() {
        let mut switch = switch();
        switch.route(1, &frame(0, ALL, 2));
        assert_eq!(switch.route(0, &frame(0, 2, ALL)), [1, 3, 4, 5]);
        for number in 0..2 * ADDRESSES_MAX as u32 {
            let bytes = [&[ALL; 6][..], &[0, 0], &number.to_be_bytes(), &[0; 2]].concat().into();
            switch.route(1, &Frame { network: 0, bytes });
        }
        assert_eq!(switch.heard.len(), ADDRESSES_MAX);
        for length in [0, HEADER_BYTES - 1, FRAME_BYTES_MAX + 1] {
            let bytes = vec![ALL; length].into();
            assert!(switch.route(0, &Frame { network: 0, bytes }).is_empty());
        }
    }
}
