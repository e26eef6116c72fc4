"""Sites made with `site init` and `node join`, as docs/installing.md makes them, each node a process."""

from __future__ import annotations

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from contextlib import closing, suppress
from pathlib import Path

from cluster import binary
from kept_logs import keep_logs
from verdict import (
    CONTROL,
    Refused,
    SetUpFailed,
    conclude,
    need,
    until,
)


class Sites:
    def __init__(self, program: Path | None = None) -> None:
        self.program = program or binary()
        self.home = Path(tempfile.mkdtemp(prefix="h"))
        self.config = self.home / "admin.toml"
        self.env = {**os.environ, "FLOCKSHIFT_CONFIG": str(self.config)}
        self.net = f"127.{random.randrange(16, 255)}.{random.randrange(1, 255)}"
        self.port = random.randrange(10000, 30000)
        self.nodes: dict[str, dict] = {}

    def run(self, *words: object, gives_word: bool = True, **more):
        """A blind restore that is refused is repeated with `--complete`, but only if that is true."""
        done = self.execute(*words, **more)
        if done.returncode and gives_word and self.is_complete(words, done.stderr):
            done = self.execute(*words, "--complete", **more)
        if done.returncode:
            raise Refused(" ".join((done.stderr or done.stdout).split())[-500:])
        return json.loads(done.stdout or "null")

    def is_complete(self, words: tuple[object, ...], refusal: str) -> bool:
        """Whether the refusal asks for the word, and names every storage node of the site."""
        if not (known := re.search(r"Known nodes: (.+?)\. Known paired sites", refusal)):
            return False
        own = Path(str(words[words.index("--dir") + 1])).parent.name
        site = self.nodes[own]["site"]
        stores = (
            name
            for name, node in self.nodes.items()
            if node["site"] == site and "storage" in node["roles"] and node["process"]
        )
        return {own, *known[1].split(", ")}.issuperset(stores)

    def execute(self, *words: object, timeout: float = 90, program: Path | None = None):
        command = [str(program or self.program), *map(str, words), "--json"]
        env = {**os.environ, "FLOCKSHIFT_CONFIG": str(self.config)}
        return subprocess.run(
            command, env=env, capture_output=True, text=True, timeout=timeout, cwd=self.home
        )

    def attempt(self, *words: object, **more) -> tuple[bool, object]:
        try:
            return True, self.run(*words, **more)
        except Refused as error:
            return False, str(error)
        except subprocess.TimeoutExpired:
            return False, "no answer in time"

    def records(self, site: str, file: str) -> dict:
        """Backs a site up with no key, and returns what the backup holds."""
        keyless = self.home / "keyless.toml"
        keyless.write_text(re.sub(r"(?m)^backup_key = .*$", "", self.config.read_text()))
        (self.home / file).unlink(missing_ok=True)
        words = "site", "backup", site, file, "--config", keyless
        try:
            self.run(*words)
        except Refused as error:
            # Earlier releases lack the option.
            if "--plain" not in str(error):
                raise
            self.run(*words, "--plain")
        return json.loads((self.home / file).read_text())

    def lose_config(self) -> list[object]:
        """Returns the option that names the copy which an operator keeps for its backup key."""
        return ["--config", self.config.rename(self.home / "kept.toml")]

    def options(self, name: str) -> list[object]:
        node = self.nodes[name]
        words = [
            "--name",
            name,
            "--address",
            node["address"],
            "--roles",
            node["roles"],
            "--dir",
            self.home / name / "node",
        ]
        for data in node["data"]:
            words += ["--data", data]
        if "host" in node["roles"]:
            words += ["--run-dir", self.home / name / "r", "--cache", "64MiB"]
        return words + list(node["more"])

    def describe(self, site: str, name: str, roles: str, more=(), data=None) -> None:
        address = f"{self.net}.{len(self.nodes) + 1}:{self.port}"
        data = data or [self.home / name / "data"]
        self.nodes[name] = dict(
            site=site, roles=roles, address=address, more=more, data=data, process=None
        )

    def found(self, site: str, name: str, roles: str, **more) -> None:
        self.describe(site, name, roles, **more)
        self.run("site", "init", site, *self.options(name), "--write-config", self.config)
        self.start(name)
        if not until(lambda: self.status(site), 60):
            raise SetUpFailed(f"site {site} did not come up")

    def join(self, site: str, name: str, roles: str, start: bool = True, **more) -> None:
        self.describe(site, name, roles, **more)
        self.rejoin(name)
        if start:
            self.start(name)

    def rejoin(self, name: str, token: str | None = None, **more):
        token = token or self.token(self.nodes[name]["site"])
        words = ["node", "join", "--token", token, *self.options(name)]
        try:
            return self.run(*words, **more)
        except Refused as error:
            if not (step := re.search(r"`flockshift (node admit .+?)`", str(error))):
                raise
        self.run(*step[1].split(), "--dir", self.home / self.fellow(name) / "node")
        return self.run(*words, **more)

    def admitted(self, *words: object, **more):
        """Runs a command that gives a machine a new key, and each `node admit` that its refusals print."""
        asked = set()
        while True:
            try:
                return self.run(*words, **more)
            except Refused as error:
                step = re.search(r"`flockshift (node admit .+?)` on node (\S+),", str(error))
                if not step or step[2] in asked:
                    raise
            asked.add(step[2])
            self.run(*step[1].split(), "--dir", self.home / step[2] / "node")

    def attempt_admitted(self, *words: object) -> tuple[bool, object]:
        try:
            return True, self.admitted(*words)
        except Refused as error:
            return False, str(error)

    def admit_as_logged(self, at: str, name: str) -> None:
        """Runs the `node admit` that the node `at` logs once it has refused the new key of `name`."""
        command = rf"run `flockshift (node admit {name} \w+)` here"
        steps = need(lambda: re.findall(command, self.log(at)), 60, f"{at} to refuse {name}")
        self.run(*steps[-1].split(), "--dir", self.home / at / "node")

    def fellow(self, name: str) -> str:
        """Another node of the same site that is running."""
        site = self.nodes[name]["site"]
        started = (
            it for it, node in self.nodes.items() if node["site"] == site and node["process"]
        )
        return next(it for it in started if it != name and self.exit_status(it) is None)

    def token(self, site: str) -> str:
        return self.run("node", "token", site)["token"]

    def site(self, site: str, nodes: dict[str, str], apart: bool = False) -> None:
        """Founds the site on the first node, joins the rest, lists every link node, and waits."""
        (first, roles), *rest = nodes.items()
        self.found(site, first, roles)
        for name, roles in rest:
            self.join(site, name, roles)
        if apart:
            self.seat_catalog_apart(site)
        self.list_urls(site)
        self.settle(site)

    def seat_catalog_apart(self, site: str) -> None:
        """Fills all five seats with catalog nodes, so that any storage nodes can be stopped."""

        def seated():
            own = {name: it for name, it in self.nodes.items() if it["site"] == site}
            return sorted(name for name, it in own.items() if "catalog" in it["roles"])

        first = seated()[0]
        for number in range(len(seated()), 5):
            name = f"{site}-voter{number}"
            self.join(site, name, "catalog", more=["--rack", name])
        need(lambda: self.voters(first) == seated(), 60, "the catalog nodes to be seated")

    def found_pair(self) -> None:
        """Founds east on e1 and west on w1, each with every role, and pairs them."""
        for site, name in ("east", "e1"), ("west", "w1"):
            self.site(site, {name: "catalog,link,storage,host"})
        self.run("site", "pair", "east", "west")

    def list_urls(self, site: str) -> None:
        def api(node: dict) -> str:
            host, port = node["address"].split(":")
            return f"https://{host}:{int(port) + 1}"

        urls = [api(n) for n in self.nodes.values() if n["site"] == site and "link" in n["roles"]]
        lines, inside = [], False
        for line in self.config.read_text().splitlines():
            inside = line == f"[sites.{site}]" or (inside and not line.startswith("["))
            lines.append(
                f"urls = {json.dumps(urls)}" if inside and line.startswith("urls") else line
            )
        self.config.write_text("\n".join(lines) + "\n")

    def group(self, name: str) -> int | None:
        """The group that the node runs under, if not the script's."""
        return None

    def start(self, name: str, program: Path | None = None, env: dict | None = None) -> None:
        command = [
            str(program or self.program),
            "node",
            "run",
            "--dir",
            str(self.home / name / "node"),
        ]
        with self.open_log(name) as log:
            self.nodes[name]["process"] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, **(env or {})},
                group=self.group(name),
            )

    def stop(self, *names: str, how: int = signal.SIGKILL) -> None:
        processes = [p for name in names if (p := self.nodes[name]["process"]) and p.poll() is None]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait()

    def clear_memory(self, *names: str) -> None:
        """Deletes what these stopped voters keep in their machines' memory, as a boot would."""
        marks = [bytes(self.home.resolve() / name / "node/catalog-mark") for name in names]
        for memo in Path(f"/dev/shm/flockshift-voters-{os.geteuid()}").glob("*"):
            with suppress(FileNotFoundError):
                if any(mark in memo.read_bytes() for mark in marks):
                    memo.unlink()

    def signal(self, name: str, how: int) -> None:
        self.nodes[name]["process"].send_signal(how)

    def exit_status(self, name: str) -> int | None:
        return self.nodes[name]["process"].poll()

    def listens(self, name: str) -> bool:
        host, port = self.nodes[name]["address"].rsplit(":", 1)
        with suppress(OSError), socket.create_connection((host, int(port)), timeout=5):
            return True
        return False

    def open_log(self, name: str):
        return open(self.home / name / "log", "ab")

    def log(self, name: str) -> str:
        return (self.home / name / "log").read_text(errors="replace")

    def status(self, site: str):
        return self.run("status", site, timeout=40)

    def settle(self, site: str, seconds: float = 90):
        def calm():
            status = self.status(site)
            return status["healthy"] and not status["rebalancing"] and status

        if not (status := until(calm, seconds)):
            raise SetUpFailed(
                f"{site} did not become healthy: {self.attempt('status', site)[1]!s:.600}"
            )
        return status

    def resume(self, site: str) -> None:
        """For a site that has started again while a partner is away, and is to run its flocks."""
        need(lambda: self.run("site", "resume", site, "--force"), 60, f"{site} to resume")

    def voters(self, name: str) -> list[str]:
        """As the node last heard of them."""
        return sorted(
            peer["name"]
            for peer in json.loads((self.home / name / "node/catalog-nodes.json").read_text())
        )

    def restore(self, name: str, backup: Path, lost=()):
        """Restores on a stopped node, and drops what newer logs hold. Returns the report.

        Stopped storage nodes that it asks for are run until it is done."""
        flags = ["--force", *(f"--lost={node}" for node in lost)]
        words = ["site", "restore", backup, "--dir", self.home / name / "node", *flags]
        try:
            return self.run(*words)
        except Refused as error:
            silent = re.search(r"the storage nodes (.+) do not answer", str(error))
            asked_for = silent[1].split(", ") if silent else []
            if not (stopped := [it for it in asked_for if self.exit_status(it) is not None]):
                raise
        try:
            for other in stopped:
                self.start(other)
            need(lambda: all(map(self.listens, stopped)), 60, f"{stopped} to listen")
            return self.run(*words)
        finally:
            self.stop(*stopped)

    def recover(self, name: str, lost=()):
        flags = [f"--lost={node}" for node in lost]
        return self.run("site", "recover", "--dir", self.home / name / "node", *flags)

    def restart_restored(self, name: str, backup: Path) -> None:
        """Kills the node, restores its catalog, starts it and waits for its site."""
        self.stop(name)
        self.restore(name, backup)
        self.start(name)
        self.settle(self.nodes[name]["site"])

    def load(
        self,
        site: str,
        flock: str,
        images: dict[str, bytes],
        snapshot: str = "one",
        *flags: str,
        **more,
    ) -> None:
        """Imports a flock with one VM for each image, whose disk is called `root`."""
        lines = [f'name = "{flock}"']
        for vm, content in images.items():
            image = self.home / f"{flock}-{vm}.raw"
            image.write_bytes(content)
            lines += [
                "[[vm]]",
                f'name = "{vm}"',
                f'disks = [{{ name = "root", image = "{image}" }}]',
            ]
        (self.home / f"{flock}.toml").write_text("\n".join(lines) + "\n")
        self.run(
            "import", self.home / f"{flock}.toml", site, "--snapshot", snapshot, *flags, **more
        )

    def export(self, name: str, **more) -> dict[str, bytes]:
        out = Path(tempfile.mkdtemp(dir=self.home)) / "out"
        self.run("export", name, out, **more)
        images = {image.parent.name: image.read_bytes() for image in out.glob("*/root.raw")}
        shutil.rmtree(out)
        return images

    def close(self) -> None:
        self.stop(*self.nodes)
        keep_logs(self.home)
        if os.environ.get("KEEP"):
            print("kept", self.home, file=sys.stderr)
        else:
            shutil.rmtree(self.home, ignore_errors=True)


def main(trial, program: Path | None = None, kind: type[Sites] = Sites) -> None:
    """Runs `trial(sites, control)`, which returns whether the product did right, and what it saw."""

    def on_new_sites():
        with closing(kind(program)) as sites:
            return trial(sites, CONTROL)

    conclude(on_new_sites)
