"""Runs commands without raising, and calls a local cluster's HTTP API directly."""

from __future__ import annotations

import http.client
import json
import os
import subprocess
from typing import Any

from api_calls import Api
from cluster import Cluster

SMALL = ("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB")


def start(c: Cluster, *words: object) -> subprocess.Popen[str]:
    env = {**os.environ, "FLOCKSHIFT_CONFIG": str(c.home / "config.toml")}
    command = [str(c.program), *map(str, words), "--json"]
    pipe = subprocess.PIPE
    return subprocess.Popen(
        command, env=env, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True
    )


def finish(process: subprocess.Popen[str], timeout: float = 120) -> tuple[int, Any]:
    """The exit status (124 for a timeout) and the JSON document."""
    try:
        out, err = process.communicate(timeout=timeout)
    except subprocess.TimeoutExpired:
        process.kill()
        process.communicate()
        return 124, {"error": f"no end in {timeout} s"}
    try:
        return process.returncode, json.loads(out)
    except ValueError:
        return process.returncode, {"error": err[-400:]}


def attempt(c: Cluster, *words: object, timeout: float = 120) -> tuple[int, Any]:
    return finish(start(c, *words), timeout)


def call(
    c: Cluster, site: str, path: str, body: Any = None, node: int = 0, timeout: float = 60
) -> tuple[int, Any]:
    """A GET, or with a body a POST. The status is 0 if no reply came."""
    try:
        return Api(c.home, site).call("GET" if body is None else "POST", path, body, node, timeout)
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": repr(error)}
