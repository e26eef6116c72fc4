"""Cuts single nodes of a `dev up` cluster off with nftables, in a network namespace of the script's own. Needs root."""

import re
import subprocess
import time
from pathlib import Path

GROUP = 41999


def setting(node, key):
    return re.search(
        rf'^{key} = "(.*)"', (Path(node["data_dir"]).parent / "node/node.toml").read_text(), re.M
    )[1]


def port(node, key="address"):
    return setting(node, key).rsplit(":", 1)[1]


def await_health(c, site):
    for _ in range(90):
        if c.works("status", site) and c.run("status", site)["healthy"]:
            return
        time.sleep(1)
    raise RuntimeError(f"{site} did not become healthy")


def restart_marked(c, node):
    """Restarts a node under a group of its own, by which the firewall knows its packets."""
    c.kill(node)
    subprocess.run(
        [c.program, "dev", "start", node["name"], "--dir", c.home],
        group=GROUP,
        check=True,
        capture_output=True,
    )
    time.sleep(2)


def mark(c, node):
    restart_marked(c, node)
    await_health(c, node["site"])


def drop(from_marked_to=(), from_anyone_to=()):
    """Drops packets by their destination ports."""
    rules = [f"meta skgid {GROUP} th dport {p} drop" for p in from_marked_to] + [
        f"th dport {p} drop" for p in from_anyone_to
    ]
    text = (
        "table ip cut {\n chain out {\n type filter hook output priority 0\n"
        + "\n".join(rules)
        + "\n }\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def cut_from_its_site(c, node, wan_too=False):
    """As if the marked node's interface to its own site were down. The one to the other site stays up, unless `wan_too`."""
    nodes = [n for n in c.dev("status")["nodes"] if n["name"] != node["name"]]
    out, into = (
        [port(n) for n in nodes if n["site"] == node["site"]],
        [port(node), port(node, "api_address")],
    )
    if wan_too:
        out += [port(n, "wan_address") for n in nodes if "link" in n["roles"]]
        into.append(port(node, "wan_listen"))
    drop(out, into)


def cut_from_other_site(c, node, other):
    """As if the marked node's interface to the other site were down. Its own site still reaches it."""
    drop([port(n, "wan_address") for n in c.nodes(other, "link")], [port(node, "wan_listen")])


def heal():
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
