"""A confirmed removal outlasts a restore, also if the link node that was removed answered the command itself.

The site loses its catalog just after the reply, and is restored from an earlier backup. The removed node must not serve again.
In the control the other link node answers the command."""

import re
import shutil

from sites_by_hand import Sites, main
from verdict import need, until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def only(name: str) -> list[object]:
        urls = f'urls = ["https://{sites.nodes[name]["address"].split(":")[0]}:{sites.port + 1}"]'
        config = sites.home / f"{name}.toml"
        config.write_text(re.sub(r"(?m)^urls = .*$", urls, sites.config.read_text()))
        return ["--config", config]

    def serves() -> bool:
        return sites.attempt("ls", "east", *only("retired"), timeout=10)[0]

    sites.site("east", {"head": "catalog,link,storage", "retired": "link"})
    need(serves, 60, "the second link node")
    sites.run("site", "backup", "east", "backup.json")
    asked = only("head" if control else "retired")
    is_confirmed, said = sites.attempt("node", "remove", "east", "retired", "--force", *asked)
    if not is_confirmed:
        return not control, f"the removal failed: {said}"
    sites.stop("head", "retired")
    shutil.rmtree(sites.home / "head/data/catalog")

    sites.restore("head", sites.home / "backup.json")
    sites.start("head")
    need(lambda: sites.run("ls", "east", *only("head")), 60, "the restored catalog")
    sites.start("retired")
    until(lambda: sites.exit_status("retired") is not None or serves(), 30)
    is_back = serves()
    return not is_back, f"the removed node {'serves again' if is_back else 'stays out'}"


main(trial)
