"""`promote --force` takes no flock from a former partner, which would have nobody to ask when it came back.

Each of the two printed commands ends the refusal. In the control the sites stay paired."""

from failed_over import copied, served
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import need, until

WAYS_OUT = "site pair west east", "site unpair west east --force"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def take(flock: str) -> tuple[bool, object]:
        is_taken, said = s.attempt("promote", f"west:{flock}", "--force")
        if is_taken:
            s.run("launch", f"west:{flock}", "--disks-only")
        return is_taken, said

    s.found_pair()
    copied(s, "shop")
    copied(s, "mail")
    jobs_end(s, "east")
    if not control:
        s.run("site", "unpair", "east", "west")
    s.stop("e1")
    is_taken, said = take("shop")
    s.start("e1")
    need(lambda: served(s, "east:mail"), 60, "east to serve its flocks")
    if is_taken:
        is_fenced = until(lambda: s.run("show", "east:shop")["state"] == "copy", 30)
        return bool(is_fenced), f"west has taken shop, and east is fenced: {bool(is_fenced)}"
    if not all(f"`{it}`" in str(said) for it in WAYS_OUT):
        return False, f"the refusal is: {said}"

    s.run(*WAYS_OUT[0].split())
    if not take("shop")[0] or not until(lambda: s.run("show", "east:shop")["state"] == "copy", 60):
        return False, "once they are paired again, shop is not taken from east"
    for site in "east", "west":
        jobs_end(s, site)
    s.run("site", "unpair", "east", "west")
    s.stop("e1")
    s.run(*WAYS_OUT[1].split())
    return take("mail")[0], f"once east is given up, west serves {served(s, 'west:mail')} of mail"


main(trial)
