"""Replacing a site's only link node, as docs/nodes.md does it."""

import os
import re
import shutil
import signal

from partitioned_sites import ALL
from verdict import need, until


def add_link_role(s, name, how=signal.SIGKILL):
    """Restarts the node with that signal, if any."""
    settings, host = s.home / name / "node/node.toml", s.nodes[name]["address"].split(":")[0]
    lines = f'api_address = "{host}:{s.port + 1}"\nwan_address = "{host}:{s.port + 2}"\n'
    text = re.sub(r"^roles = \[", lines + 'roles = ["link", ', settings.read_text(), flags=re.M)
    settings.write_text(text)
    if how:
        s.stop(name, how=how)
        s.start(name)
    s.nodes[name]["roles"] += ",link"
    s.list_urls("east")


def replace_among_three_voters(
    s, others, heir, how=signal.SIGTERM, before=lambda: None, after=lambda: None
):
    """Loses e1, a voter with the link role, and gives that role to `heir` unless it has it.

    `before` and `after` run around the loss."""
    voters = dict.fromkeys(("e2", "e3"), "catalog,storage,host")
    s.site("east", {"e1": ALL, **voters, **others})
    need(lambda: all(len(s.voters(name)) == 3 for name in s.nodes), 60, "three voters")
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    before()
    s.stop("e1")
    shutil.rmtree(s.home / "e1")
    after()
    if "link" not in s.nodes[heir]["roles"]:
        add_link_role(s, heir, how)
    if until(lambda: s.run("show", "east:shop", timeout=20), 75):
        return True, "the site answers"
    return False, f"the site does not answer: {s.log('e2')[-600:]}"
