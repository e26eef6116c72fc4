"""East is evacuated, and west is restored to before one of the flocks came. That flock runs nowhere, as east's `status`
says. The failback must bring it up, name it or fail.

In the control the backup is from after the evacuation."""

from chained_sites import mesh
from failed_over import copied, run_plan, served
from partitioned_sites import main
from verdict import need


def trial(s, control):
    mesh(s, "east", "west")
    for flock in "blog", "shop":
        copied(s, flock)
    s.run("site", "evacuate", "east", "west", *["--match", "blog"] * (not control))
    s.run("site", "backup", "west", "west.json")
    s.run("site", "evacuate", "east", "west")
    s.restart_restored("west1", s.home / "west.json")
    for flock in ["blog", "shop"][: 1 + control]:
        need(lambda it=flock: s.run("launch", f"west:{it}", "--disks-only"), 60, "the launch")
    is_ready = s.attempt("site", "failback", "west", "east", "--dry-run")[0]
    report = run_plan(s, "site", "failback", "west", "east")
    named = [it["flock"] for it in report["flocks"] + report["plan"].get("left_out", [])]
    saw = f"ready: {is_ready}; {report['state']}, naming {named}; shop serves {served(s, 'east:shop')}"
    return report["state"] != "done" or "shop" in named, saw


main(trial)
