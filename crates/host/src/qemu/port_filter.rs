//! Drops a guest's frames by their source addresses, before the bridge sees them.
//!
//! The filter belongs to the tap device. It holds while no agent runs, and goes with the device.

use ipnet::IpNet;

use crate::grant::{Claims, Senders};

/// Of classic BPF: an operation, how far to jump if a test holds and if it does not, and a value.
type Instruction = (u8, u8, u8, u32);

const LOAD_WORD: u8 = 0x20;
const LOAD_HALF: u8 = 0x28;
const LOAD_BYTE: u8 = 0x30;
const AND: u8 = 0x54;
const JUMP: u8 = 0x05;
const IF_EQUAL: u8 = 0x15;
const IF_AT_LEAST: u8 = 0x35;
/// Returns `TC_ACT_UNSPEC`, which leaves the frame to any filter of the operator's.
const PASS: Instruction = (0x06, 0, 0, u32::MAX);
const DROP: Instruction = (0x06, 0, 0, 2);

/// Offsets in a frame. The kernel has taken off its first VLAN tag.
const SOURCE_MAC: u32 = 6;
const PROTOCOL: u32 = 12;
const IPV4_SOURCE: u32 = 26;
const ARP_SENDER: u32 = 28;
const IPV6_NEXT_HEADER: u32 = 20;
const IPV6_HOP_LIMIT: u32 = 21;
const IPV6_SOURCE: u32 = 22;
const ICMPV6_TYPE: u32 = 54;
const ADVERTISED_NEIGHBOUR: u32 = 62;

/// Those that a guest uses before it has an address, and that are nobody's to grant.
const UNGRANTED: [&str; 3] = ["0.0.0.0/32", "::/128", "fe80::/10"];

/// Replaces the device's filters, each in one step. An unplugged guest hears nothing either.
pub async fn set(device: &str, senders: &Senders) -> Result<(), String> {
    tc(["qdisc", "replace", "dev", device, "clsact"]).await?;
    let heard = vec![if *senders == Senders::None { DROP } else { PASS }];
    let replace = async |direction, program: Vec<Instruction>| {
        let code = program.iter().map(|(op, yes, no, value)| format!(",{op} {yes} {no} {value}"));
        let code = program.len().to_string() + &String::from_iter(code);
        let place = ["filter", "replace", "dev", device, direction];
        let kind = "pref 1 handle 1 protocol all bpf direct-action bytecode".split(' ');
        tc(Vec::from_iter(place.into_iter().chain(kind).chain([code.as_str()]))).await
    };
    tokio::try_join!(replace("ingress", program(senders)), replace("egress", heard)).map(drop)
}

fn program(senders: &Senders) -> Vec<Instruction> {
    let (prefix, claims) = match senders {
        Senders::Any => return vec![PASS],
        Senders::None => return vec![DROP],
        Senders::Some { mac_prefix, claims } => (mac_prefix, claims),
    };
    let mut code = Vec::new();
    for (offset, octet) in (SOURCE_MAC..).zip(prefix.split_terminator(':')) {
        let octet = u32::from_str_radix(octet, 16).unwrap_or(u32::MAX);
        code.extend([(LOAD_BYTE, 0, 0, offset), (IF_EQUAL, 1, 0, octet), DROP]);
    }
    if !claims.is_any() {
        code.extend(hold_to(claims));
    }
    code.push(PASS);
    code
}

/// Like each of the parts below, it drops the frame or goes on after its last instruction.
fn hold_to(claims: &Claims) -> Vec<Instruction> {
    const ICMPV6: u32 = 58;
    const NEIGHBOUR_ADVERTISEMENT: u32 = 136;
    const EXTENSION_HEADERS: [u32; 5] = [0, 43, 44, 51, 60];
    let (protocol, next_header) = ((LOAD_HALF, PROTOCOL), (LOAD_BYTE, IPV6_NEXT_HEADER));
    let advertised = address(ADVERTISED_NEIGHBOUR, true, claims);
    let advertised = when((LOAD_BYTE, ICMPV6_TYPE), NEIGHBOUR_ADVERTISEMENT, advertised);
    // Neighbours believe only packets with the greatest hop limit. None needs a header to hide behind.
    let hidden = EXTENSION_HEADERS.map(|header| when(next_header, header, vec![DROP])).concat();
    let ipv6 = [
        address(IPV6_SOURCE, true, claims),
        when(next_header, ICMPV6, advertised),
        when((LOAD_BYTE, IPV6_HOP_LIMIT), 255, hidden),
    ];
    [
        // An LLC header, or a second VLAN tag, would hide an address too.
        vec![(LOAD_HALF, 0, 0, PROTOCOL), (IF_AT_LEAST, 1, 0, 0x0600), DROP],
        when(protocol, 0x8100, vec![DROP]),
        when(protocol, 0x88a8, vec![DROP]),
        when(protocol, 0x0800, address(IPV4_SOURCE, false, claims)),
        when(protocol, 0x0806, address(ARP_SENDER, false, claims)),
        when(protocol, 0x86dd, ipv6.concat()),
    ]
    .concat()
}

fn when((load, offset): (u8, u32), value: u32, then: Vec<Instruction>) -> Vec<Instruction> {
    let test = [(load, 0, 0, offset), (IF_EQUAL, 1, 0, value), (JUMP, 0, 0, then.len() as u32)];
    [&test[..], &then].concat()
}

/// Checks the IP address at `offset`.
fn address(offset: u32, is_ipv6: bool, claims: &Claims) -> Vec<Instruction> {
    let (ranges, mut code) = match claims {
        Claims::Only(own) => {
            let ungranted = UNGRANTED.iter().flat_map(|range| range.parse::<IpNet>());
            (Vec::from_iter(own.iter().copied().chain(ungranted)), vec![DROP])
        }
        Claims::Except(others) => (others.clone(), Vec::new()),
    };
    for range in ranges.into_iter().filter(|range| range.addr().is_ipv6() == is_ipv6) {
        let mut test = vec![match claims {
            Claims::Only(_) => (JUMP, 0, 0, code.len() as u32),
            Claims::Except(_) => DROP,
        }];
        let (start, mask) = match range {
            IpNet::V4(it) => (it.network().octets().to_vec(), it.netmask().octets().to_vec()),
            IpNet::V6(it) => (it.network().octets().to_vec(), it.netmask().octets().to_vec()),
        };
        let words = start.as_chunks().0.iter().zip(mask.as_chunks().0);
        for (at, (start, mask)) in (offset..).step_by(4).zip(words) {
            let (start, mask) = (u32::from_be_bytes(*start), u32::from_be_bytes(*mask));
            let is_equal = (IF_EQUAL, 0, test.len() as u8, start);
            test.splice(..0, [(LOAD_WORD, 0, 0, at), (AND, 0, 0, mask), is_equal]);
        }
        code.splice(..0, test);
    }
    code
}

async fn tc(words: impl IntoIterator<Item = &str>) -> Result<(), String> {
    let mut command = tokio::process::Command::new("tc");
    let path = std::env::var("PATH").unwrap_or("/usr/bin".into());
    let cause = match command.env("PATH", path + ":/usr/sbin:/sbin").args(words).output().await {
        Ok(output) if output.status.success() => return Ok(()),
        Ok(output) => String::from_utf8_lossy(&output.stderr).trim().replace('\n', "; "),
        Err(error) => error.to_string(),
    };
    Err(format!(
        "tc cannot hold its port to its project's MAC addresses ({cause}); install iproute2 on the \
         host, and start the node with CAP_NET_ADMIN as the packaged service does"
    ))
}
