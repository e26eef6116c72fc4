"""Calls a local cluster's HTTPS API directly, as docs/api.md does with curl."""

from __future__ import annotations

import http.client
import json
import os
import re
import ssl
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any


class Api:
    def __init__(self, home: Path, site: str, token: str | None = None) -> None:
        section = (home / "config.toml").read_text().split(f"[sites.{site}]")[1].split("[sites.")[0]
        self.home, self.site = home, site
        self.addresses = re.findall(r'https://([^":]+):(\d+)', section)
        self.token = token or re.search(r'token = "(.*)"', section).group(1)
        self.tls = ssl.create_default_context(cafile=str(home / f"{site}-ca.pem"))
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def connect(self, node: int = 0, timeout: float = 60) -> http.client.HTTPSConnection:
        host, port = self.addresses[node]
        return http.client.HTTPSConnection(host, int(port), context=self.tls, timeout=timeout)

    def call(
        self, method: str, path: str, body: Any = None, node: int = 0, timeout: float = 60
    ) -> tuple[int, Any]:
        """Returns the status, and the reply as JSON if it is that. Bytes are sent as they are."""
        connection = self.connect(node, timeout)
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        try:
            connection.request(method, path, data, headers)
            reply = connection.getresponse()
            raw = reply.read()
        finally:
            connection.close()
        is_json = "json" in (reply.getheader("Content-Type") or "") and raw
        return reply.status, json.loads(raw) if is_json else raw

    def ok(self, method: str, path: str, body: Any = None, **options: Any) -> Any:
        status, reply = self.call(method, path, body, **options)
        if status != 200:
            raise RuntimeError(f"{method} {path}: {status} {reply}")
        return reply

    def credential(
        self, name: str, role: str, project: str | None = None, valid_for_s: int | None = None
    ) -> Api:
        token = "fs1_" + os.urandom(24).hex()
        query = f"?project={project}" if project else ""
        self.ok(
            "POST",
            f"/v1/credentials{query}",
            {"name": name, "role": role, "token": token, "valid_for_s": valid_for_s},
        )
        return Api(self.home, self.site, token)


def as_project(
    cluster: Any, project: str, role: str = "operator"
) -> Callable[..., tuple[int, Any]]:
    """The command line with a project's own credential at both sites. It returns the exit status and the JSON."""
    text = (cluster.home / "config.toml").read_text()
    for site in ("east", "west"):
        admin = Api(cluster.home, site)
        text = text.replace(admin.token, admin.credential(role, role, project).token)
    config = cluster.home / f"{project}-{role}.toml"
    config.write_text(text)

    def run(*words: object, timeout: float = 150) -> tuple[int, Any]:
        command = [str(cluster.program), *map(str, words), "--json", "--config", str(config)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        try:
            return done.returncode, json.loads(done.stdout or done.stderr.strip().splitlines()[-1])
        except (ValueError, IndexError):
            return done.returncode, {"error": done.stderr.strip()}

    return run


def must(result: tuple[int, Any]) -> Any:
    if result[0]:
        raise RuntimeError(result[1])
    return result[1]
