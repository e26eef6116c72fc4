"""Two sites made by hand in a network namespace of the script's own, with real TCP and QUIC through a rate limit. Needs root."""

import re
import subprocess

from sites_by_hand import Sites


def sh(line: str, **more) -> str:
    return subprocess.run(
        line, shell=True, check=True, text=True, capture_output=True, **more
    ).stdout


def pair_two_sites(sites: Sites) -> None:
    for site in "east", "west":
        nodes = {f"{site[0]}{n}": "catalog,link,storage" for n in (1, 2, 3)}
        sites.site(site, {**nodes, f"{site[0]}h": "host"})
    sites.run("site", "pair", "east", "west")


def wan_port(sites: Sites) -> int:
    return int(
        re.search(r'wan_address = ".*:(\d+)"', (sites.home / "e1/node/node.toml").read_text())[1]
    )


def firewall(table: str, hook: str, *rules: str) -> None:
    lines = "\n".join(rules)
    sh(
        "nft -f -",
        input=f"table ip {table} {{\n chain rules {{\n type filter hook {hook} priority 0\n{lines}\n }}\n}}\n",
    )


def limit_rate(sites: Sites, mbit: int) -> None:
    """Limits what east's link nodes answer, which is all the data of a copy to west."""
    sh("ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1")
    sh("tc qdisc add dev lo root handle 1: htb")
    sh("tc class add dev lo parent 1: classid 1:1 htb rate 10gbit")
    sh(f"tc qdisc add dev lo parent 1:1 handle 2: tbf rate {mbit}mbit burst 16k latency 100ms")
    east = ", ".join(
        node["address"].split(":")[0] for node in sites.nodes.values() if node["site"] == "east"
    )
    match = f"ip saddr {{ {east} }} meta l4proto {{ tcp, udp }} th sport {wan_port(sites)}"
    firewall("wan", "output", f"{match} meta priority set 1:1")
