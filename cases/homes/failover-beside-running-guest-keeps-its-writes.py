"""A guest that runs on while its site has no link node is not stopped on suspicion, so a failover makes two writers.
Every write that it had confirmed must be kept once the two sites meet. In the control it writes only before the failover."""

from failed_over import FAILOVER, copied, kept_when_fenced, run_plan
from partitioned_sites import ALL, connect, jobs_end
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def write(text: str) -> str:
        guest.write(0, text.encode().ljust(4096, b"."))
        guest.flush()
        return text

    s.site("east", {"e1": "catalog,link,storage", "e2": "storage,host", "e3": "storage"})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    need(lambda: len(s.voters("e2")) == 3, 60, "three voters")
    copied(s, "shop")
    jobs_end(s, "east")
    guest = connect(s, "east:shop", timeout=60)
    s.stop("e1")
    last = write("before the failover")
    need(lambda: run_plan(s, *FAILOVER)["state"] == "done", 0, "the failover")
    if not control:
        last = write("beside the new home")
    s.start("e1")
    kept = kept_when_fenced(s, "east")
    return kept == last, f"east's last write was {last!r}, and it has kept {kept!r}"


main(trial)
