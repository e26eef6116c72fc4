"""Whether `status`, the metrics and the web page's data say the same."""

import json
import re
import ssl
import tomllib
import urllib.request

from verdict import until


def get(sites, name: str, path: str) -> str:
    site = tomllib.loads(sites.config.read_text())["sites"][name]
    trust = ssl.create_default_context(cafile=sites.home / site["ca"])
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
    )
    request = urllib.request.Request(
        site["urls"][0] + path, headers={"Authorization": f"Bearer {site['token']}"}
    )
    return opener.open(request, timeout=40).read().decode()


def comes_to_name(sites, site: str, problem: str, *series: str) -> bool:
    """Whether all three come to have a problem that matches this pattern, with these series at 1."""

    def agree():
        status, night = sites.status(site), json.loads(get(sites, site, "/v1/night"))
        lines = get(sites, site, "/metrics").splitlines()
        return (
            "ok" not in (status["state"], night["status"]["state"])
            and any(re.search(problem, it) for it in status["problems"])
            and any(re.search(problem, it["text"]) for it in night["problems"])
            and "flockshift_status_ok 0" in lines
            and all(f"flockshift_status_{it} 1" in lines for it in series)
        )

    return bool(until(agree, 60, 1))


def becomes_ok(sites, site: str) -> bool:
    def is_ok():
        is_well = sites.status(site)["state"] == "ok"
        return is_well and "flockshift_status_ok 1" in get(sites, site, "/metrics")

    return bool(until(is_ok, 60, 1))


def seen(sites, site: str) -> str:
    status = sites.status(site)
    return f"{site} is {status['state']}, healthy {status['healthy']}: {status['problems']}"
