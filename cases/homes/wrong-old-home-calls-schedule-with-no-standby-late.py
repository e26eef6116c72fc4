"""Once a flock whose schedule has no standby has moved away, its old home calls no copy late."""

from failed_over import copied
from sites_by_hand import Sites, main
from verdict import until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:  # In the control it has a standby.
    sites.found_pair()
    copied(sites, "shop")
    sites.run("protect", "east:shop", *["west"] * control, "--every", "5s")
    sites.run("site", "evacuate", "east", "west")
    late = until(lambda: [it for it in sites.status("east")["problems"] if "late" in it], 40, 1)
    site = (sites.run("show", "east:shop")["protection"] or {}).get("site")
    is_right = not late and (control or site != "east")
    return is_right, f"east reports {late}, and says that the snapshots are kept at {site}"


main(trial)
