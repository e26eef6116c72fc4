"""A standby whose clock is hours behind exports its copy's true age: small while copies come, and growing once they stop."""

import os
import re

from api_calls import Api
from sites_by_hand import main
from stepped_clock import Clock
from verdict import need

HOUR_S = 3600


def trial(sites, control):  # In the control the standby's clock is right.
    def age_s():
        metrics = Api(sites.home, "west").ok("GET", "/metrics").decode()
        return int(re.search(r"protection_age_seconds\{.*\} (\d+)", metrics)[1])

    sites.found_pair()
    (sites.home / "config.toml").symlink_to(sites.config)
    clocks = {name: Clock(sites.home / name) for name in sites.nodes}
    # No clock goes back before its node's certificate.
    ahead_s = {"e1": 5 * HOUR_S, "w1": 5 * HOUR_S * control}
    for name, clock in clocks.items():
        sites.stop(name)
        clock.set(ahead_s[name])
        sites.start(name, env=clock.env)
    sites.settle("east")
    sites.settle("west")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("protect", "east:shop", "west", "--every", "10m")
    need(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    fresh_s = age_s()
    sites.stop("e1")
    clocks["w1"].set(ahead_s["w1"] + HOUR_S)
    late_s = age_s()
    return fresh_s < 300 and HOUR_S <= late_s < HOUR_S + 300, (
        f"a new copy is {fresh_s} s old, and an hour later {late_s} s"
    )


main(trial)
