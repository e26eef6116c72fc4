# Expected to fail: see the README's known issues.
"""While an evacuation crosses a link at a steady rate, the page's total time left is about the true one.

Only the page's script works that time out of `/v1/night`, so this reads the running page, in Chromium."""

import json
import os
import statistics
import subprocess
import time
import tomllib
from contextlib import contextmanager

from sites_by_hand import main
from verdict import SetUpFailed, need
from web_page import BROWSER

FLOCKS, MIB, RATE = 12, 4, "8mbit"
UNITS = {"s": 1, "min": 60, "h": 3600}


@contextmanager
def open_page(s, name):
    """Yields what reads one of the page's totals."""
    site = tomllib.loads(s.config.read_text())["sites"][name]
    options = [
        "--headless",
        "--no-sandbox",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
        "--ignore-certificate-errors",
        f"--user-data-dir={s.home / 'browser'}",
        "--remote-debugging-pipe",
    ]
    command = ["sh", "-c", 'exec "$@" 3<&0 4>&1 >/dev/null 2>&1', "sh", BROWSER, *options]
    browser = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def call(method, tab=None, **params):
        request = {"id": 1, "method": method, "params": params, **(tab or {})}
        browser.stdin.write(json.dumps(request).encode() + b"\0")
        while True:
            reply = json.loads(b"".join(iter(lambda: browser.stdout.read(1) or b"\0", b"\0")))
            if "id" in reply:
                return reply.get("result", {})

    def total(label):
        code = f"document.querySelector('[data-total=\"{label}\"] b')?.textContent"
        return call("Runtime.evaluate", tab, expression=code).get("result", {}).get("value")

    try:
        url = site["urls"][0].replace("//", f"//anyone:{site['token']}@")
        target = call("Target.createTarget", url=url)
        tab = call("Target.attachToTarget", flatten=True, **target)
        need(lambda: total("left"), 30, "the page")
        yield total
    finally:
        browser.terminate()
        browser.wait()


def trial(s, control):  # In the control the same bytes cross in one plain move.
    s.found_pair()
    s.run("link", "cap", "east", "west", RATE)
    for number, mib in enumerate([FLOCKS * MIB] if control else [MIB] * FLOCKS):
        s.load("east", f"f{number}", {"a": os.urandom(mib << 20)})
    with open_page(s, "east") as total:
        words = ["move", "east:f0", "west", "--keep-stopped"]
        job = s.run(*(words if control else ["site", "evacuate", "east", "west"]), "--detach")
        began, seen = time.monotonic(), []
        while not s.run("job", "show", job["job"])["ended"]:
            seen.append((time.monotonic(), total("time left")))
            time.sleep(2)
            if time.monotonic() > began + 200:
                raise SetUpFailed("the job did not end")
        took = (ended := time.monotonic()) - began

    middle = [(ended - at, text) for at, text in seen if 0.3 < (at - began) / took < 0.7]
    ratios = [
        float(text.split()[0]) * UNITS[text.split()[1]] / left
        for left, text in middle
        if text[0].isdigit()
    ]
    saw = ", ".join(f"{text} with {left:.0f} s left" for left, text in middle[::2])
    return not ratios or statistics.median(ratios) < 1.8, f"the page said {saw}"


main(trial)
