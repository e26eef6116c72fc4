//! Drops a guest's frames by their source address, before the bridge sees them.
//!
//! The filter belongs to the tap device. It holds while no agent runs, and goes with the device.

use crate::grant::Senders;

/// Instructions of classic BPF.
const LOAD_BYTE: u8 = 0x30;
const JUMP_IF_EQUAL: u8 = 0x15;
const RETURN: u8 = 0x06;
/// `TC_ACT_UNSPEC`, which leaves the frame to any filter of the operator's.
const PASS: u32 = u32::MAX;
const DROP: u32 = 2;
const SOURCE_OFFSET: usize = 6;

/// Replaces the device's filter in one step.
pub async fn set(device: &str, senders: &Senders) -> Result<(), String> {
    tc(["qdisc", "replace", "dev", device, "clsact"]).await?;
    let (place, code) = (["filter", "replace", "dev", device], program(senders));
    let kind = "ingress pref 1 handle 1 protocol all bpf direct-action bytecode".split(' ');
    tc(Vec::from_iter(place.into_iter().chain(kind).chain([code.as_str()]))).await
}

fn program(senders: &Senders) -> String {
    let (octets, verdict) = match senders {
        Senders::Any => (Vec::new(), PASS),
        Senders::Prefix(prefix) => (prefix.split(':').collect(), PASS),
        Senders::None => (Vec::new(), DROP),
    };
    let mut code = Vec::new();
    for (i, octet) in octets.iter().enumerate() {
        let (octet, to_drop) =
            (u32::from_str_radix(octet, 16).unwrap_or(u32::MAX), 2 * (octets.len() - i) - 1);
        code.push(format!("{LOAD_BYTE} 0 0 {}", SOURCE_OFFSET + i));
        code.push(format!("{JUMP_IF_EQUAL} 0 {to_drop} {octet}"));
    }
    code.extend([verdict, DROP].map(|verdict| format!("{RETURN} 0 0 {verdict}")));
    format!("{},{}", code.len(), code.join(","))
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
