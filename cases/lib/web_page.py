"""Reads a site's web page in Chromium. A case that imports this is skipped without it."""

import shutil
import subprocess
import tomllib

from verdict import skip

BROWSER = shutil.which("chromium") or skip("this case needs Chromium")


def page(sites, name, view):
    site = tomllib.loads(sites.config.read_text())["sites"][name]
    options = [
        "--headless",
        "--no-sandbox",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
        "--ignore-certificate-errors",
        f"--user-data-dir={sites.home / 'browser'}",
        "--virtual-time-budget=8000",
        "--dump-dom",
    ]
    url = site["urls"][0].replace("//", f"//anyone:{site['token']}@") + f"/#/{view}"
    html = subprocess.run([BROWSER, *options, url], capture_output=True, text=True, timeout=60)
    return html.stdout
