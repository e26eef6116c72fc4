# Expected to fail: see the README's known issues.
"""What a site wrote after its last copy outlasts `prune`, also if the night's copy of it had been given up."""

from failed_over import FAILOVER, copied, run_plan
from partitioned_sites import jobs_end, main, put, text_of
from verdict import need

WORK = "flushed after the last copy"


def trial(sites, control):  # The control runs no plan.
    def holders():
        names = [it["name"] for it in sites.run("show", "east:shop")["snapshots"]]
        return [it for it in names if text_of(sites.export(f"east:shop@{it}")["vm"]) == WORK]

    sites.found_pair()
    copied(sites, "shop")
    put(sites, "east:shop", WORK)
    sites.run("stop", "east:shop")
    sites.cut_link()
    if not control:
        (sites.home / "night.toml").write_text(
            'from = "east"\nto = "west"\n[[copy]]\nflock = "shop"\n'
        )
        need(
            lambda: run_plan(sites, "plan", "run", "night.toml", "--by", "3s")["state"] == "failed",
            0,
            "the deadline",
        )
    sites.run(*FAILOVER, "--even-if-up")

    sites.heal()
    jobs_end(sites, "west", 90), jobs_end(sites, "east", 90)
    sites.run("site", "failback", "west", "east")
    before = holders()
    removed = sites.run("prune", "east:shop", "--keep-daily", 7)["removed"]
    after = holders()
    return bool(
        after
    ), f"east's last writes were in {before}; prune removed {removed}, and left them in {after}"


main(trial)
