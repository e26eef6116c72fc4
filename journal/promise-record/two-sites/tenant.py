"""A project under quotas: racing requests, each role's rights, revocation, the audit log and paging."""
import os, random, re, time, traceback, uuid
from cluster import *
from drills import each
QUOTA = dict(disk_bytes=6 << 20, snapshots=8, cpus=6)

def run(binary, folder, seed, until):
    record, rng = Record(folder / "record" / "tenant.jsonl"), random.Random(seed)
    admin, root, tmp = Cli(binary, folder, record, project="acme"), Cli(binary, folder, record), folder / "tmp-tenant"; tmp.mkdir()
    def credential(name, role):
        parts = re.split(r"(?=\[sites\.)", (folder / "config.toml").read_text())
        for site in SITES:
            token = admin.must("credential", "create", site, name, "--role", role)["token"]
            parts = [re.sub(r'token = ".*"', f'token = "{token}"', p) if p.startswith(f"[sites.{site}]") else p for p in parts]
        (folder / f"{name}.toml").write_text("".join(parts)); return Cli(binary, folder, record, f"{name}.toml")
    def listing(site): return admin.must("ls", site)["flocks"]
    def count(site):
        usage = lambda: next(p["usage"] for p in admin.must("project", "ls", site)["projects"] if p["name"] == "acme")
        first, views = usage(), [admin.decide("show", f"{site}:{f['name']}")[1] for f in listing(site)]
        is_still = first == usage() and not first["jobs"] and all("snapshots" in v and not v["job"] for v in views)
        record.add("usage", site=site, usage=first, quota=QUOTA, left=sum(v.get("state") == "copy" for v in views), snapshots=sum(len(v["snapshots"]) + len(v["arriving"]) for v in views) if is_still else None)
    def request(seed):
        rng = random.Random(seed); site = rng.choice(SITES); at, new = f"{site}:{rng.choice(names[site] or ['none'])}", f"t{uuid.uuid4().hex[:6]}"
        (tmp / f"{new}.toml").write_text(f'name = "{new}"\n[[vm]]\nname = "v"\ncpus = 1\nmemory = "64MiB"\ndisks = [{{ name = "a", image = "a.raw" }}]\n')
        words = rng.choice([["import", tmp / f"{new}.toml", site]] * 2 + [["snapshot", f"{at}@{new}"]] * 2 + [["rm", at, "--yes"], ["prune", at, "--keep-last", 1],
            ["disk", "add", at, "v", new, "--size", "1MiB"], ["disk", "resize", at, "v", "a", f"{rng.randint(1, 3)}MiB", "--yes"], ["vm", "set", at, "v", "--cpus", rng.randint(1, 4)],
            ["launch", at, "--as", new, "--disks-only"], ["stop", at, "--force"], ["copy", at, other(site)], ["move", at, other(site), "--keep-stopped", "--force"]])
        ok, out = who["operator"].decide(*words)
        if words[0] in ("stop", "rm"): record.add("never_refused", words=words, error=out.get("error") or "")
        if ok and words[0] == "snapshot": deeds.append((site, new))
    try:
        (tmp / "a.raw").write_bytes(os.urandom(4096) * 256); deeds = []
        for site in SITES: root.must("project", "set", site, "acme", "--disk", "6MiB", "--snapshots", 8, "--cpus", 6)
        who = {role: credential(role, role) for role in ("read-only", "backup", "operator", "admin")}
        while now() < until:
            names = {site: [f["name"] for f in listing(site)] for site in SITES}; each(request, [rng.random() for _ in range(5)])
            site = rng.choice(SITES); count(site); at = f"{site}:{rng.choice(names[site] or ['none'])}"
            denied = [["status", site], ["gc", site], ["project", "set", site, "acme", "--cpus", 99], ["lock", f"{at}@x", "--until", "1s"], ["show", f"{site}:f0", "--project", "default"], ["site", "evacuate", site, other(site)]]
            more = [["rm", at, "--yes"], ["stop", at], ["prune", at, "--keep-last", 1], ["protect", at, "--every", "1h"], ["export", at, tmp / "out"], ["audit", site], ["salvage", at], ["promote", at, "--force"]]
            role = rng.choice(list(who)); words = rng.choice(denied + more * (role in ("read-only", "backup")) + [["snapshot", at], ["copy", at, other(site)]] * (role == "read-only"))
            record.add("denied", role=role, words=[*map(str, words)], code=who[role].decide(*words)[1].get("code"))
            if rng.random() < .2:
                whole, paged, after = [f["name"] for f in listing(site)], [], []
                while True:
                    page = admin.must("ls", site, "--limit", 2, *after); paged += [f["name"] for f in page["flocks"]]; after = ["--after", page.get("next")]
                    if not page.get("next"): break
                if whole == [f["name"] for f in listing(site)]: record.add("paged", whole=whole, paged=paged)
            time.sleep(1)
        for site, name in deeds[-20:]: record.add("audited", name=name, entries=len(root.must("audit", site, name, "snapshot")["entries"]))
        admin.must("credential", "revoke", "east", "operator"); record.add("revoked", after="revoke", code=who["operator"].decide("ls", "east")[1].get("code"))
        for site in SITES:
            for f in listing(site): admin.decide("stop", f"{site}:{f['name']}", "--force"); admin.must("rm", f"{site}:{f['name']}", "--yes")
    except Stuck as stuck: record.add("stuck", error=str(stuck))
    except Exception: record.add("harness", error=traceback.format_exc())
