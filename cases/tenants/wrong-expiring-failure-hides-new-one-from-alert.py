"""`FlockshiftJobFailed` fires for a job that has just failed, also if one of a week ago was pruned shortly before."""

import json
import os
import shutil
import subprocess
import tomllib
import urllib.parse
import urllib.request
from pathlib import Path

from sites_by_hand import main
from stepped_clock import restart_with_clocks
from verdict import Refused, need, skip, until

WEEK_S, TIDY_PERIOD_S = 7 * 24 * 3600, 900
RULES = Path(__file__).resolve().parents[2] / "packaging/alerts.yml"


def start_prometheus(sites, address):
    east = tomllib.loads(sites.config.read_text())["sites"]["east"]
    target = {
        "targets": [east["urls"][0].removeprefix("https://")],
        "labels": {"site": "east", "job": "flockshift"},
    }
    scrape = {
        "job_name": "flockshift-east",
        "scheme": "https",
        "authorization": {"credentials": east["token"]},
        "tls_config": {"ca_file": str(sites.home / east["ca"])},
        "static_configs": [target],
    }
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES)],
        "scrape_configs": [scrape],
    }
    (sites.home / "prometheus.yml").write_text(json.dumps(config))
    flags = [
        f"--config.file={sites.home}/prometheus.yml",
        f"--storage.tsdb.path={sites.home}/series",
        f"--web.listen-address={address}",
    ]
    return subprocess.Popen(["prometheus", *flags], stderr=subprocess.DEVNULL)


def trial(sites, control):  # In the control the first failure is only six days old, and stays.
    def values(query):
        url = f"http://{address}/api/v1/query?query={urllib.parse.quote(query)}"
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as reply:
                return [it["value"][1] for it in json.load(reply)["data"]["result"]]
        except OSError as error:
            raise Refused(error) from error

    def await_count(count):
        need(lambda: values("flockshift_status_jobs_failed") == [str(count)], 40, f"{count} jobs")

    def fail_a_job():
        _, error = sites.attempt("copy", "east:shop@one", "west")
        need(lambda: "failed" in error, 0, "a failed job")

    if not shutil.which("prometheus"):
        skip("this case needs Prometheus")
    sites.found_pair()
    clocks = restart_with_clocks(sites)
    for site in ("east", "west"):  # Two flocks of one name, so that copies fail.
        sites.settle(site)
        sites.load(site, "shop", {"a": os.urandom(1 << 20)})
    fail_a_job()

    address = f"{sites.net}.200:{sites.port}"
    prometheus = start_prometheus(sites, address)
    try:
        await_count(1)
        for clock in clocks.values():
            clock.set(WEEK_S * 6 // 7 if control else WEEK_S + 60, TIDY_PERIOD_S)
        await_count(1 if control else 0)
        fail_a_job()
        await_count(2 if control else 1)
        fires = bool(until(lambda: values('ALERTS{alertname="FlockshiftJobFailed"}'), 10))
    finally:
        prometheus.kill()
        prometheus.wait()
    return fires, f"a job has just failed, and the alert {'fires' if fires else 'is silent'}"


main(trial)
