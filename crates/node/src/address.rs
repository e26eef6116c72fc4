//! The addresses that a node advertises, and what it binds for them.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, ensure};

fn split(address: &str) -> anyhow::Result<(&str, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts
        .filter(|(host, _)| !host.is_empty())
        .with_context(|| format!("{address:?} is not an address; write it as HOST:PORT"))
}

/// The host and the port of an address that other machines can reach.
pub(crate) fn advertised(address: &str) -> anyhow::Result<(&str, u16)> {
    ensure!(
        !address.parse().is_ok_and(|address: SocketAddr| address.ip().is_unspecified()),
        "other machines cannot reach {address}; give this machine's own name or address"
    );
    split(address)
}

/// What to bind for an advertised address. A machine's own name often resolves to loopback there,
/// so a name binds every interface, in both IP versions where one socket can take both.
pub(crate) fn bind_address(address: &str) -> anyhow::Result<SocketAddr> {
    let is_dual = std::fs::read("/proc/sys/net/ipv6/bindv6only").is_ok_and(|only| only == b"0\n");
    let any = if is_dual { IpAddr::from([0u16; 8]) } else { IpAddr::from([0u8; 4]) };
    Ok(address.parse().unwrap_or(SocketAddr::new(any, split(address)?.1)))
}

/// The hosts that a node's certificate must cover for HTTPS.
pub(crate) fn https_hosts(api_address: Option<&str>) -> Vec<String> {
    let host = api_address.and_then(|address| split(address).ok());
    host.map(|(host, _)| host.trim_matches(['[', ']']).to_owned()).into_iter().collect()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn a_host_name_is_served_in_every_ip_version_that_the_machine_has() {
        let listener = TcpListener::bind(super::bind_address("e1.example:0").unwrap()).unwrap();
        let port = listener.local_addr().unwrap().port();
        for loopback in ["127.0.0.1", "::1"] {
            let is_present = TcpListener::bind((loopback, 0)).is_ok();
            assert_eq!(TcpStream::connect((loopback, port)).is_ok(), is_present, "{loopback}");
        }
    }
}
