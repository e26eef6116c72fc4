#!/usr/bin/env python3
"""trials.py NAME | --list: short scripted trials, for promises that a random load does not reach."""
import datetime, gzip, http.client, lzma, random, socket, ssl, stat, struct, tarfile
from concurrent.futures import ThreadPoolExecutor
from rig import *
noise, TRIALS = os.urandom, {}
def trial(work): TRIALS[work.__name__] = work; return work
def one(s): s.site("east", {"e1": ALL})
def put(s, name, vms, *flags, snap="one"):
    site, flock = name.split(":"); return s.do("import", s.file_of(flock, vms if isinstance(vms, dict) else {"a": {"root": vms}}), site, "--snapshot", snap, *flags)
def load(s, name, vms, *flags, **more):
    if not (r := put(s, name, vms, *flags, **more))["ok_"]: raise RuntimeError(r)
    return r
def show(s, name, *flags): return s.do("show", name, *flags)
def names(s, name, *flags): return [it["name"] for it in show(s, name, *flags)["snapshots"] or []]
def uri(s, name, *flags, vm=0): return show(s, name, *flags)["vms"][vm]["disks"][0]["nbd_uri"]
def disk(s, name, *flags, timeout=60, vm=0): return Disk(uri(s, name, *flags, vm=vm), timeout)
def write(s, name, at, data, *flags, vm=0): k = disk(s, name, *flags, vm=vm); k.write(at, data); k.flush(); k.close()
def read(s, name, n, *flags, vm=0): k = disk(s, name, *flags, vm=vm); data = k.read(0, n); k.close(); return data
def up(s, name, *flags): return s.must("launch", name, "--disks-only", *flags)
def root(s, name, *flags): got = s.images(name, *flags); return got if isinstance(got, str) else got["a"]["root"]
def no(r, *words): return not r["ok_"] and r["code"] not in ("no json", "no answer") and all(w in f"{r['code']} {r['error']}" for w in words)
def job(s, r): return s.do("job", "show", r["job"], quiet=True)
def st(s, site="east"): return s.do("status", site, quiet=True)
def gcs(s, site="east", n=3): return [s.do("gc", site) for _ in range(n)]
def crossed(s, site="west"): return sum(c["received_bytes"] for c in st(s, site)["link"]["classes"])
def packs(s, n): return [p for d in s.nodes[n]["data"] for p in d.glob("store/packs/*.pack")]
def wipe(s, *nodes):
    for n in nodes:
        for d in s.nodes[n]["data"]: shutil.rmtree(d); d.mkdir()
def spoil(s, n, needle):
    """Flips a byte of these stored bytes in the node's packs."""
    hits = 0
    for p in packs(s, n):
        if (at := p.read_bytes().find(needle)) >= 0:
            with open(p, "r+b") as f: f.seek(at); f.write(bytes([needle[0] ^ 1])); hits += 1
    return hits
def waits(work, seconds):
    """What the work returned or raised, or "waits"."""
    out = ["waits"]
    def run():
        try: out[0] = work()
        except Exception as e: out[0] = e
    t = threading.Thread(target=run, daemon=True); t.start(); t.join(seconds); return out[0]
def stores(s, count, site="east", racks=None, more=()):
    """A node for everything but storage, which holds most seats with its helpers, and storage nodes s0..."""
    s.found(site, "e1", "catalog,link,host")
    for i in range(count): s.join(site, f"s{i}", "storage", more=["--rack", f"r{i % (racks or count)}", *more])
    s.seat_catalog_apart(site); s.settle(site)
def token(s, site="east"): return re.search(r'token = "(.*)"', s.config.read_text().split(f"[sites.{site}]")[1])[1]
def tls(s, site="east"): c = ssl.create_default_context(cafile=str(s.home / f"{site}-ca.pem")); c.verify_flags &= ~ssl.VERIFY_X509_STRICT; return c
def api(s, node, method, path, body=None, key=None, headers={}):
    site, (ip, port) = s.nodes[node]["site"], s.nodes[node]["address"].split(":"); c = http.client.HTTPSConnection(ip, int(port) + 1, context=tls(s, site), timeout=90)
    key = token(s, site) if key is None else key
    c.request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), {"Content-Type": "application/json", **({"Authorization": f"Bearer {key}"} if key else {}), **headers})
    r = c.getresponse(); raw = r.read(); c.close(); out = json.loads(raw, object_hook=Reply) if "json" in (r.getheader("Content-Type") or "") and raw else raw.decode(errors="replace")
    s.rec("http", node=node, method=method, path=path, status=r.status, out=str(out)[:400]); return r.status, out
def tenant(s, project, role="operator", sites=("east", "west")):
    text = s.config.read_text()
    for x in sites: text = text.replace(token(s, x), s.must("credential", "create", x, f"{project}-{role}", "--role", role, "--project", project)["token"])
    (file := s.home / f"{project}-{role}.toml").write_text(text); return ["--config", file]
def sh(*w, **more): return subprocess.run([*map(str, w)], check=True, capture_output=True, **more)

@trial
def formats(s):
    one(s); data = noise(MIB) + bytes(2 * MIB) + noise(MIB); h = s.home; (h / "b.raw").write_bytes(data); n = iter(range(99))
    def take(image, more=""):
        name = f"f{next(n)}"; (h / "f.toml").write_text(f'name = "{name}"\n[[vm]]\nname = "a"\ndisks = [{{ name = "root", image = "{image}"{more} }}]\n'); r = s.do("import", h / "f.toml", "east", "--snapshot", "s")
        return root(s, f"east:{name}@s") if r["ok_"] else r
    for ext, kind, *o in ("qcow2", "qcow2", "-c"), ("vmdk", "vmdk"), ("vhdx", "vhdx"), ("vhd", "vpc", "-o", "force_size=on"), ("vdi", "vdi"):
        sh("qemu-img", "convert", "-f", "raw", "-O", kind, *o, h / "b.raw", h / f"b.{ext}"); s.rule("I1", take(f"b.{ext}") == data, ext)
    (h / "c.raw.gz").write_bytes(gzip.compress(data)); (h / "c.qcow2.xz").write_bytes(lzma.compress((h / "b.qcow2").read_bytes(), preset=0))
    with tarfile.open(h / "c.ova", "w") as t: t.add(h / "b.vmdk", "b.vmdk")
    for it in "c.raw.gz", "c.qcow2.xz", "c.ova": s.rule("I1", take(it) == data, it)
    sh("qemu-img", "create", "-f", "qcow2", "-b", "b.qcow2", "-F", "qcow2", h / "o.qcow2"); sh("qemu-io", "-c", "write -P 7 100 5000", h / "o.qcow2")
    s.rule("I1", take("o.qcow2") == data[:100] + b"\7" * 5000 + data[5100:])
    up(s, "east:f0"); s.rule("I1", take(uri(s, "east:f0")) == data)
    shutil.copy(h / "b.qcow2", h / "q.img"); s.rule("I2", no(r := take("q.img"), "format"), r); s.rule("I2", take("q.img", ', format = "raw"') == (h / "q.img").read_bytes())
    sh("qemu-img", "create", "-f", "qcow2", "-b", h / "b.raw", "-F", "raw", h / "p.qcow2")
    with tarfile.open(h / "p.tar", "w") as t: t.add(h / "p.qcow2", "p.qcow2")
    s.rule("I2", isinstance(r := take("p.tar"), dict), "an archive's disk named a file outside it")
    for it in "b.qcow2", "b.vmdk", "b.vdi", "b.vhd", "c.raw.gz", "c.ova":
        whole = (h / it).read_bytes(); (h / f"short{it}").write_bytes(whole[:len(whole) * 2 // 3]); s.rule("I3", isinstance(take(f"short{it}"), dict), it)
    sh("qemu-img", "create", "-f", "qcow2", "-u", "-b", "none.raw", "-F", "raw", h / "orphan.qcow2", "4M"); s.rule("I3", isinstance(take("orphan.qcow2"), dict))
    for locked in "b.qcow2", "b.raw":
        q = subprocess.Popen(["qemu-nbd", "-f", locked[2:], "-k", h / "q.sock", h / locked]); need((h / "q.sock").exists, 20, "qemu-nbd"); time.sleep(1)
        for it in locked, {"b.qcow2": "o.qcow2", "b.raw": "p.qcow2"}[locked]: s.rule("I4", isinstance(take(it), dict), it)
        q.terminate(); q.wait()
    s.rule("I5", no(r := take("b.raw", ", colour = 1"), "4"), r)
    for w in ("export", "east:f1", "s3:bucket/x"), ("site", "backup", "east", "s3:bucket/x"), ("import", "s3:bucket/x", "east"): s.rule("U13", not s.do(*w)["ok_"] and not (h / "s3:bucket").exists(), w)
    out = h / "out"; s.must("export", "east:f1", out); files = [p for p in out.rglob("*") if p.is_file()]
    s.rule("I9", all(p.stat().st_mode & 0o77 == 0 for p in files)); s.rule("I8", (out / "a/root.raw").stat().st_blocks * 512 < 3 * MIB)
    s.rule("I9", no(s.do("export", "east:f8", out)) and (out / "a/root.raw").read_bytes() == data); s.rule("I9", s.do("export", "east:f8", out, "--force")["ok_"])

@trial
def imports(s):
    s.found_pair(); data = noise(24 * MIB); file = s.file_of("big", {"a": {"root": data}, "b": {"root": data[::-1]}})
    for pause in .1, .2, .3, .45, .7:
        s.do("import", file, "east", "--snapshot", "one", timeout=pause); got = s.images("east:big@one")
        s.rule("I6", got == {"a": {"root": data}, "b": {"root": data[::-1]}} or isinstance(got, str) and not show(s, "east:big")["ok_"], pause)
    s.do("import", file, "east", "--snapshot", "one")
    for pause in .05, .1, .15, .2, .3, .5:
        out = s.home / f"o{pause}"; s.do("export", "east:big@one", out, timeout=pause)
        s.rule("I9", all(p.read_bytes() in (data, data[::-1]) for p in out.glob("*/root.raw")) and (not (out / "flock.toml").exists() or len(list(out.glob("*/root.raw"))) == 2)); shutil.rmtree(out, ignore_errors=True)
    before = st(s)["stored_bytes"]; new = data[:MIB] + noise(4096) + data[MIB + 4096:]; load(s, "east:big", {"a": {"root": new}, "b": {"root": data[::-1]}}, "--update", snap="two")
    s.rule("I7", st(s)["stored_bytes"] - before < 60000 and root(s, "east:big@two") == new and root(s, "east:big@one") == data)
    s.rule("I7", no(put(s, "east:big", new, "--update", snap="x"), "--discard")); s.rule("I7", no(put(s, "east:big", {"a": {"root": new[:-1]}, "b": {"root": data}}, "--update", snap="x"), "--discard"))
    before = st(s)["stored_bytes"]; load(s, "east:zero", bytes(16 * MIB)); s.rule("I12", st(s)["stored_bytes"] - before < 4096)
    load(s, "west:twin", data); load(s, "east:mine", data); before = crossed(s); s.must("copy", "east:mine", "west"); s.rule("I12 M24 B8", crossed(s) - before < 30000, crossed(s) - before)
    s.must("copy", "east:big@one", "west"); before = crossed(s); s.must("copy", "east:big@two", "west"); s.rule("M24 I13", crossed(s) - before < 30000, crossed(s) - before)
    s.must("project", "set", "east", "small", "--disk", "1MiB"); before = st(s)["stored_bytes"]; s.rule("I5 Q8", no(put(s, "east:f", noise(4 * MIB), "--project", "small"), "conflict") and st(s)["stored_bytes"] - before < MIB)
    name = "é" * 64; load(s, f"east:{name}", {"a": {f"d{i}": noise(i * 100) for i in range(26)}}); s.rule("I11", [len(s.images(f"east:{name}")["a"][f"d{i}"]) for i in (0, 25)] == [0, 2500])
    s.rule("I11", no(put(s, f"east:{name}x", b"x")) and no(s.do("disk", "add", f"east:{name}", "a", "more", "--size", "1MiB")))
    load(s, "east:many", {f"v{i}": {"root": b"%d" % i} for i in range(1024)}); s.rule("I11", len(show(s, "east:many")["vms"]) == 1024 and no(s.do("vm", "add", "east:many", s.file_of("x", {"n": {"root": b"x"}}))))
    s.must("disk", "resize", "east:zero", "a", "root", "64TiB"); up(s, "east:zero"); end = (64 << 40) - 5; write(s, "east:zero", end, b"hello"); s.must("move", "east:zero", "west"); k = disk(s, "west:zero"); s.rule("I11", k.read(end - 1, 6) == b"\0hello"); k.close()
    s.must("job", "wait", s.must("job", "ls", "west", "--name", "zero")["jobs"][0]["job"]); s.rule("I11", no(s.do("disk", "resize", "west:zero", "a", "root", (64 << 40) + 1)))
    key = s.must("credential", "create", "east", "x", "--role", "operator")["token"]; code, opened = api(s, "e1", "POST", "/v1/flocks/big/export", {"snapshot": "two"})
    unique = noise(24 * MIB); load(s, "east:big", {"a": {"root": unique}, "b": {"root": data}}, "--update", snap="three"); load(s, "east:big", {"a": {"root": data}, "b": {"root": data}}, "--update", snap="four")
    p = s.begin("export", "east:big@three", s.home / "held"); need(lambda: list((s.home / "held").rglob(".partial*")) or p.poll() is not None, 30, "the export", .002); p.send_signal(signal.SIGSTOP)
    s.must("rm", "east:big@three", "--yes"); gcs(s); p.send_signal(signal.SIGCONT); said = p.communicate(); s.rule("I10", p.returncode == 0 and (s.home / "held/a/root.raw").read_bytes() == unique, said)

@trial
def interface(s):
    s.site("east", {"e1": ALL, "e2": ALL, "e3": ALL}); s.site("west", {"w1": ALL}); s.must("site", "pair", "east", "west"); load(s, "east:f", noise(MIB)); described = json.loads(sh(s.program, "openapi").stdout)
    for path, methods in described["paths"].items():
        for m in methods:
            for node, key in ("e1", ""), ("e2", "fs1_wrong"): s.rule("Q1 R17", api(s, node, m.upper(), re.sub(r"{\w+}", "f", path), {} if m == "post" else None, key)[0] == 401, path)
    for path in "/v1/flocks", "/v1/flocks/f", "/v1/limits", "/v1/projects", "/v1/networks", "/v1/whoami": s.rule("R17", len({json.dumps(api(s, n, "GET", path)) for n in s.of("east")}) == 1, path)
    for want, m, path, body in [(400, "POST", "/v1/flocks/f/snapshot", {"colour": 1}), (400, "GET", "/v1/flocks?colour=1", None), (400, "GET", "/v1/jobs?state=odd", None), (404, "GET", "/v1/flocks/none", None), (404, "GET", "/v1/none", None), (400, "POST", "/v1/flocks/f/snapshot", b"{")]:
        code, out = api(s, "e1", m, path, body); s.rule("R13", code == want and out["code"] and out["error"], (path, code, out))
    body = {"to": "west", "request_id": "late"}; first = api(s, "e1", "POST", "/v1/flocks/g/copy", body); load(s, "east:g", noise(4096)); again = api(s, "e2", "POST", "/v1/flocks/g/copy", body)
    s.rule("R12", first[0] == again[0] == 404, (first, again)); later = {"Flockshift-Asked": datetime.datetime.now(datetime.UTC).isoformat()}
    done = api(s, "e3", "POST", "/v1/flocks/g/copy", body, headers=later); s.rule("R12", done[0] == 200, done); s.rule("R11", api(s, "e1", "POST", "/v1/flocks/g/copy", body)[1]["job"] == done[1]["job"])
    s.must("job", "wait", done[1]["job"]); s.settle("east"); status = st(s)
    for n in s.of("east"):
        m = dict(re.findall(r"(?m)^flockshift_status_(\w+) (\S+)$", api(s, n, "GET", "/metrics")[1])); s.rule("R8", float(m["healthy"]) == 1 and float(m["stored_bytes"]) == status["stored_bytes"] and float(m["jobs_open"]) == 0, (m, status))
    mine = s.must("credential", "create", "east", "p", "--role", "admin", "--project", "p")["token"]
    for path, own in ("/", 200), ("/v1/night", 403): s.rule("R9", [api(s, "e1", "GET", path, key=k)[0] for k in ("", mine, None)] == [401, own, 200], path)
    s.rule("Q15", token(s) not in (text := json.dumps(s.must("audit", "east"))) and mine not in text); load(s, "east:h", b"x", "--project", "p")
    seen = api(s, "e1", "GET", "/v1/audit", key=mine)[1]["entries"]; s.rule("Q15", seen and all("p" in (e["project"], e["credential_project"]) for e in seen), seen)
    page = lambda path, key=mine: api(s, "e1", "GET", "/v1/overview" + path, key=key); others = lambda out: [it for it in ('"default', '"f"', '"g"', done[1]["job"]) if it in json.dumps(out)]
    s.rule("R9", until(lambda: len(page("/flocks", None)[1]["flocks"]) == 3 and len(others([page(it, None) for it in ("/flocks", "/jobs")])) == 4, 60, 1), "the site's token must see what the project's must not")
    for path in "", "/ages", "/flocks", "/flocks?search=g", "/flocks/h", "/jobs", "/jobs?flock=default/g", "/plans": code, out = page(path); s.rule("R9", code == 200 and not others(out), (path, code, out))
    out = page("")[1]; s.rule("R9", (out["project"], out["whole"], out["flocks"]["total"], out["totals"]["jobs"], len(page("/flocks")[1]["flocks"])) == ("p", None, 1, 0, 1), out)
    for want, path in (403, "/nodes"), (404, "/flocks/g"), *((403, it + "?project=default") for it in ("", "/ages", "/flocks", "/flocks/g", "/jobs", "/plans")): s.rule("R9", (got := page(path))[0] == want, (path, got))
    s.rule("Q1", not any(mine.encode() in p.read_bytes() for p in s.home.glob("e?/data/catalog/*.redb")))
    for _ in range(230): api(s, "e1", "POST", "/v1/flocks/none/stop", {})
    seen = s.must("audit", "east", "none", "stop", "--limit", 500)["entries"]; s.rule("Q17", len(seen) >= 101, len(seen))
    ip, port = s.nodes["e1"]["address"].split(":")
    def shake(port, most):
        c = tls(s); c.maximum_version = most; c.check_hostname = False; c.verify_mode = ssl.CERT_NONE
        try:
            with c.wrap_socket(socket.create_connection((ip, port), 5)) as k: return k.version()
        except OSError: return None
    s.rule("Q25", shake(int(port) + 1, ssl.TLSVersion.TLSv1_2) == "TLSv1.2" and shake(int(port) + 1, ssl.TLSVersion.TLSv1_3) == "TLSv1.3" and not shake(int(port), ssl.TLSVersion.TLSv1_2))
    idle = tls(s).wrap_socket(socket.create_connection((ip, int(port) + 1), 60), server_hostname=ip); t0 = now(); waits(lambda: [idle.recv(999) for _ in range(5)], 50); s.rule("Q7", 10 < now() - t0 < 45, now() - t0)
    s.stop("e1"); s.rule("R16", s.do("snapshot", "east:f@x")["ok_"]); s.start("e1"); s.settle("east"); s.signal("e1", signal.SIGSTOP); s.rule("R16", s.do("snapshot", "east:f@y")["ok_"])
    s.stop(*s.of("east")); s.rule("R16", no(r := s.do("ls", "east"), "unavailable") and 6 < r["took_"] < 30, r); s.rule("R15", s.do("ls")["exit_"] == 2)

@trial
def tenants(s):
    s.found_pair(); T, P = tenant(s, "p"), ["--project", "p"]; data = noise(2 * MIB); load(s, "east:secret", data); load(s, "east:f", data, *T)
    r = s.must("copy", "east:f", "west", *T); s.rule("Q5", all(r[k] is None for k in ("link_bytes", "chunks_sent", "bytes_remaining")) and r["took_"] >= 2, r); r = s.must("move", "east:f", "west", "--dry-run", *T); s.rule("Q5", r["link_bytes"] is None and r["seconds"] is None, r)
    s.rule("Q4", all(no(s.do(*w, *T), "forbidden") for w in (["status", "east"], ["gc", "east"], ["show", "east:secret", "--project", "default"], ["project", "set", "east", "p", "--jobs", 9])))
    s.rule("E18", no(s.do("site", "evacuate", "east", "west", *T), "forbidden"))
    up(s, "east:f", *T); before = uri(s, "east:f", *T); s.must("project", "set", "west", "p", "--memory", "1MiB")
    for flags in [], ["--dry-run"]: s.rule("Q10", no(r := s.do("move", "east:f", "west", *flags, *T), "memory") and uri(s, "east:f", *T) == before, r)
    s.must("protect", "east:f", "west", "--every", "2s", "--keep-last", 1, *T); s.rule("W12", until(lambda: any(it["kind"] == "quota" for it in st(s, "west")["unready"]), 60, 1))
    s.rule("Q18", until(lambda: [e for e in s.must("audit", "west", "prune")["entries"] if "site east" in e["credential"]], 60, 1))
    r = s.do("site", "failover", "east", "west", "--force", "--even-if-up"); s.rule("E6", not r["ok_"] and show(s, "west:f", *T)["state"] == "copy", r)
    s.must("project", "set", "west", "p", "--memory", "none"); s.rule("W12", until(lambda: not st(s, "west")["unready"], 60, 1)); s.must("protect", "east:f", "--off", *T)
    k = disk(s, "east:f", *T); s.must("project", "set", "east", "p", "--disk-iops", 20); time.sleep(1); other = disk(s, "east:f", *T); t0 = now()
    with ThreadPoolExecutor() as pool: list(pool.map(lambda c: [c.read(0, 512) for _ in range(30)], [k, other]))
    s.rule("Q13", now() - t0 > 2.5, now() - t0); s.must("project", "set", "east", "p", "--disk-iops", "none", "--disk-throughput", "1MiB"); time.sleep(1); t0 = now()
    for _ in range(12): k.write(0, data[:MIB // 4])
    s.rule("Q13", now() - t0 > 2.3, now() - t0); k.close(); other.close(); s.must("project", "set", "east", "p", "--disk-throughput", "none")
    nic = lambda mac: {"a": {"root": b"x" * 4096, "nics": f'[{{ mac = "{mac}", network = "net" }}]'}}
    s.must("network", "set", "east", "net", "--bridge", "br9"); s.rule("H19", no(put(s, "east:n", nic("52:54:00:0a:00:01"), *T), "net"))
    s.must("network", "grant", "east", "net", "p", "--mac-prefix", "52:54:00:0a"); s.rule("H20", no(put(s, "east:n", nic("52:54:00:0b:00:01"), *T))); s.rule("H19", put(s, "east:n", nic("52:54:00:0a:00:01"), *T)["ok_"])
    for prefix in ["--mac-prefix", "52:54:00"], ["--mac-prefix", "52:54:00:0a:01"], []: s.rule("H20", no(s.do("network", "grant", "east", "net", "q", *prefix)))
    s.rule("H20", s.do("network", "grant", "east", "net", "q", "--mac-prefix", "52:54:00:0b")["ok_"]); s.rule("H19 M8", no(r := s.do("move", "east:n", "west", *T), "net") and show(s, "east:n", *T)["home"] == "east", r)
    s.must("network", "revoke", "east", "net", "p"); s.rule("H21", no(r := s.do("launch", "east:n", *T), "net"), r)
    s.must("project", "set", "east", "r", "--disk", "8MiB"); R = tenant(s, "r"); file = lambda i: s.file_of(f"f{i}", {"a": {"root": noise(3 * MIB)}})
    with ThreadPoolExecutor() as pool: done = list(pool.map(lambda f: s.do("import", f, "east", *R), [file(i) for i in range(5)]))
    s.rule("Q8", sum(r["ok_"] for r in done) <= 2, done)

@trial
def locks(s):
    s.found_pair(); s.join("east", "e2", "storage"); s.settle("east"); data = noise(MIB); load(s, "east:f", data); s.must("project", "set", "east", "default", "--lock", "1h")
    s.rule("Q21", no(s.do("rm", "east:f@one", "--yes"), "lock")); s.must("snapshot", "east:f@two"); s.rule("Q21", no(s.do("rm", "east:f@two", "--yes"), "lock"))
    s.rule("Q24", s.do("copy", "east:f@one", "west")["ok_"] and root(s, "east:f@one") == data and s.do("restore", "east:f@one")["ok_"] and s.do("launch", "east:f@one", "--as", "c", "--disks-only")["ok_"])
    s.rule("Q21", s.do("rm", "west:f@one", "--yes")["ok_"]); s.must("project", "set", "east", "default", "--lock", "none"); s.rule("Q20", no(s.do("rm", "east:f@one", "--yes"), "lock"))
    s.rule("Q23", no(r := s.do("node", "remove", "east", "e2", "--force"), "lock"), r); s.rule("Q23", no(s.do("lock", "east:f@one", "--until", "367d")) and no(s.do("project", "set", "east", "x", "--lock", "367d")))
    load(s, "west:g", data); up(s, "west:g"); s.must("protect", "west:g", "--every", "1s", "--keep-last", 1); first = need(lambda: [n for n in names(s, "west:g") if n.startswith("auto") and s.do("lock", f"west:g@{n}", "--until", "8s")["ok_"]], 30, "a lock")[0]
    time.sleep(4); s.rule("Q19", first in names(s, "west:g")); s.rule("Q24", until(lambda: first not in names(s, "west:g"), 60, 1))
    s.rule("W4", no(s.do("protect", "west:g", "--every", "1h", "--keep-last", 3073)))

@trial
def moves(s):
    s.found_pair(); data = noise(6 * MIB); load(s, "east:f", data); up(s, "east:f"); late = noise(2 * MIB); write(s, "east:f", 0, late); data = late + data[2 * MIB:]; old = names(s, "east:f")
    r = s.must("move", "east:f", "west", "--dry-run"); s.rule("M27", 4 * MIB < r["link_bytes"] < 9 * MIB and names(s, "east:f") == old and not show(s, "west:f")["ok_"], r)
    s.sever(); t0 = now(); s.rule("R3", until(lambda: st(s)["cut_off_sites"], 30)); s.rule("M19", no(r := s.do("copy", "east:f", "west")) and r["took_"] < 60, r)
    j = s.must("move", "east:f", "west", "--detach", "--when", "complete"); s.rule("M7", until(lambda: job(s, j)["state"] == "stalled", 40) and read(s, "east:f", len(data)) == data); s.rule("M17", not s.do("job", "wait", j["job"], "--timeout", "2s")["ok_"])
    s.rule("I15", no(r := s.do("disk", "add", "east:f", "a", "x", "--size", "1MiB", timeout=40)) or r["ok_"] and job(s, j)["step"] and None, r)
    s.heal(); s.must("link", "cap", "east", "west", "8mbit"); t0 = now()
    while not (v := show(s, "west:f"))["state"] == "running": need(lambda: now() - t0 < 120, 0, "the move")
    s.sever(); s.rule("M3 M7", read(s, "west:f", len(data)) == data); s.rule("M22", now() - t0 > 4, now() - t0); s.heal(); s.rule("M17", s.do("job", "wait", j["job"])["ok_"])
    s.rule("R7", 0 < job(s, j)["downtime_s"] < now() - t0); s.rule("M15", until(lambda: sum(n.startswith("move") for n in names(s, "west:f")) == 1, 20), names(s, "west:f"))
    load(s, "east:twin", b"a"); load(s, "west:twin", b"b"); s.rule("M13", no(s.do("copy", "east:twin", "west")) and no(s.do("move", "east:twin", "west")) and root(s, "west:twin") == b"b")
    up(s, "east:twin"); write(s, "east:twin", 0, b"c"); old = [n for n in names(s, "east:twin")]; s.do("copy", "east:twin", "west"); s.rule("M15", names(s, "east:twin") == old, names(s, "east:twin"))
    s.must("link", "cap", "east", "west", "100kbit"); data = noise(8 * MIB); load(s, "east:g", data); up(s, "east:g"); r = s.must("move", "east:g", "west", "--within", "8s", "--timeout", "1s"); s.rule("M5", r["took_"] < 16, r["took_"])
    k = disk(s, "west:g"); t0 = now(); s.rule("M22 M23", k.read(4 * MIB, MIB) == data[4 * MIB:5 * MIB] and now() - t0 < 30); k.write(0, b"1" * 4096); k.flush()
    p = s.begin("snapshot", "west:g@at"); need(lambda: "at" in [it["name"] for it in show(s, "west:g")["arriving"]], 30, "the cut"); k.write(0, b"2" * 4096); k.flush()
    s.rule("I15", no(s.do("disk", "resize", "west:g", "a", "root", "9MiB"), "arriv")); s.rule("W22", no(s.do("site", "unpair", "east", "west"))); s.rule("W25", no(s.do("salvage", "west:g"))); s.rule("M18", no(s.do("job", "cancel", r["job"])))
    s.sever(); k.write(8192, b"3" * 4096); k.flush(); s.rule("D16", k.read(8192, 4096) == b"3" * 4096); k2 = disk(s, "west:g"); s.rule("D4 B3", waits(lambda: k2.read(7 * MIB, 65536), 7) == "waits"); s.rule("R3", until(lambda: st(s, "west")["stalled_flocks"], 20))
    s.heal(); s.must("rm", "east:g", "--yes"); gcs(s); s.must("link", "cap", "east", "west", "off"); p.communicate(); s.rule("M12 M11", p.returncode == 0 and root(s, "west:g@at") == b"1" * 4096 + data[4096:])
    s.must("link", "cap", "east", "west", "100kbit"); load(s, "east:h", data := noise(8 * MIB)); up(s, "east:h"); s.must("move", "east:h", "west"); write(s, "west:h", 100, b"part"); s.sever(); r = s.do("stop", "west:h"); s.rule("D16", r["ok_"] and r["took_"] < 30, r)
    s.heal(); s.must("link", "cap", "east", "west", "off"); s.rule("D16", root(s, "west:h") == data[:100] + b"part" + data[104:])

@trial
def queues(s):
    s.found_pair(); s.must("link", "cap", "east", "west", "6mbit"); s.must("job", "limits", "west", "--copies", 1); jobs = []
    for i in range(3): load(s, f"east:f{i}", noise(3 * MIB))
    for i in range(3): jobs.append(s.must("copy", f"east:f{i}", "west", "--detach")); time.sleep(1)
    while not all((seen := s.must("job", "ls", "east", quiet=True)["jobs"]) and j["ended"] for j in s.must("job", "ls", "east", quiet=True)["jobs"]):
        seen = s.must("job", "ls", "west", quiet=True)["jobs"]; s.rule("M21", sum(not j["ended"] and j["state"] == "running" and 0 < (j["link_bytes"] or 0) < 2.5 * MIB for j in seen) <= 1, seen); time.sleep(1)
    s.must("job", "limits", "west", "--copies", 32)
    for f, size in ("low", 3), ("high", 4): load(s, f"east:{f}", noise(size * MIB))
    low, high = (s.must("move", f"east:{f}", "west", "--when", "complete", "--priority", f, "--keep-stopped", "--detach") for f in ("low", "high")); ends = [s.must("job", "wait", j["job"])["ended"] for j in (high, low)]; s.rule("M23", ends[0] < ends[1], ends)
    s.rule("M6", show(s, "west:low")["state"] == "stopped"); s.must("link", "cap", "east", "west", "1mbit"); load(s, "east:busy", noise(65536).ljust(8 * MIB, b"\0")); up(s, "east:busy"); k, over = disk(s, "east:busy"), threading.Event()
    s.rule("H7 H5", no(r := s.do("stop", "east:busy")) and r["took_"] < 20 and k.read(0, 1), r); s.rule("H5 M8", no(r := s.do("move", "east:busy", "west")) and k.read(0, 1), r)
    def busy():
        while not over.wait(.02): k.write(random.randrange(120) * 65536, noise(65536))
    (t := threading.Thread(target=busy, daemon=True)).start(); time.sleep(.3); r = s.do("move", "east:busy", "west", "--when", "complete", "--max-pause", "1s", "--force", timeout=240); s.rule("M4", no(r) and t.is_alive() and show(s, "east:busy")["state"] == "running", r); over.set()

@trial
def homes(s):
    s.found_pair(); load(s, "east:f", b"0" * 4096); up(s, "east:f")
    for i in "12": write(s, "east:f", 0, i.encode() * 4096); s.must("snapshot", f"east:f@s{i}")
    for i in "21": s.must("copy", f"east:f@s{i}", "west")
    s.rule("M14", root(s, "west:f") == b"2" * 4096); s.rule("W15", no(s.do("promote", "west:f"))); s.rule("E7", no(r := s.do("site", "failover", "east", "west", "--force")) and show(s, "west:f")["state"] == "copy", r)
    s.sever(); s.rule("W15", no(s.do("promote", "west:f"))); r = s.must("promote", "west:f", "--force"); s.rule("W14", r["snapshot"] == "s2", r); s.must("rm", "west:f", "--yes"); s.heal(); time.sleep(12); write(s, "east:f", 0, b"3" * 4096); s.rule("W17", show(s, "east:f")["state"] == "running")
    s.must("protect", "east:f", "west", "--every", "2s", "--keep-last", 3); copied = lambda x: (show(s, f"{x}:f")["protection"] or Reply())["snapshot"]; need(lambda: copied("west"), 60, "a copy")
    s.sever(); old = set(names(s, "east:f")); s.rule("W2", until(lambda: len(set(names(s, "east:f")) - old) >= 2, 40)); s.rule("R5", all(until(lambda: st(s, x)["late_flocks"], 60, 1) for x in ("east", "west"))); s.heal()
    s.must("move", "east:f", "west"); write(s, "west:f", 0, b"4" * 4096); s.rule("W3", until(lambda: root(s, "east:f") == b"4" * 4096, 60, 1)); s.must("protect", "west:f", "east", "--every", "1h")
    time.sleep(6); last = need(lambda: copied("east"), 60, "a copy"); s.must("rm", f"east:f@{last}", "--yes"); s.rule("W8", until(lambda: copied("east") in names(s, "east:f") and copied("east") >= last[:20], 60, 1))
    old = names(s, "west:f"); s.must("protect", "west:f", "--off"); s.rule("W3", set(old) <= set(names(s, "west:f")))
    s.must("stop", "west:f"); s.rule("W11", until(lambda: (show(s, "east:f")["at_home"] or {}).get("running") is False, 30)); s.must("rm", "west:f", "--yes"); s.rule("W11", until(lambda: show(s, "east:f")["deleted_at_home"], 30))
    r = s.do("site", "failover", "west", "east", "--force", "--even-if-up"); s.rule("E6", show(s, "east:f")["state"] == "copy", r); s.rule("W15", s.do("promote", "east:f")["ok_"] and root(s, "east:f") == b"4" * 4096)
    s.must("copy", "east:f", "west"); s.stop("e1"); s.nodes["e1"]["process"] = None; s.config.write_text(re.sub(r"(?s)\[sites.east\].*?(?=\[sites|\Z)", "", s.config.read_text())); s.nodes["e1"]["site"] = "old"; s.site("east", {"e9": ALL})
    s.rule("W21", no(s.do("site", "pair", "east", "west"))); s.must("site", "pair", "east", "west", "--replace"); s.rule("W21", no(r := s.do("promote", "west:f"), "--force"), r); s.rule("W21", s.do("promote", "west:f", "--force")["ok_"])

@trial
def plans(s):
    s.found_pair(); file = s.home / "plan.toml"
    def plan(text, *flags): file.write_text('from = "east"\nto = "west"\n' + text); return s.do("plan", "run", file, *flags)
    step = lambda f, more="", kind="move": f'[[{kind}]]\nflock = "{f}"\n{more}\n'
    for f in "abcd": load(s, f"east:{f}", noise(MIB)); up(s, f"east:{f}")
    s.rule("E13", no(r := plan(step("a") + step("b", "colour = 1")), "8"), r); s.rule("E13", no(plan(step("a") + step("a", kind="copy")))); s.rule("E13", not s.must("ls", "west")["flocks"])
    k = disk(s, "east:a"); r = plan(step("a") + step("b", 'after = ["a"]')); s.rule("E14 E12", not r["ok_"] and not show(s, "west:b")["ok_"] and show(s, "east:b")["state"] == "running", r); k.close()
    t0 = now(); r = plan(step("a") + step("b", 'after = ["a"]'), "--at", "5s"); s.rule("E16", r["ok_"] and now() - t0 > 4.5, r); a, b = (job(s, it) for it in sorted(r["flocks"], key=lambda it: it["flock"])); s.rule("E14", a["created"] < b["created"])
    r = plan(step("a") + step("b")); s.rule("E16", r["ok_"] and all(it["state"] == "skipped" for it in r["flocks"]), r)
    r = plan(step("c", 'priority = "low"', "copy") + step("d", 'priority = "high"', "copy")); c, d = (job(s, it) for it in sorted(r["flocks"], key=lambda it: it["flock"])); s.rule("E15", d["created"] < c["created"])
    s.must("link", "cap", "east", "west", "100kbit"); write(s, "east:c", 0, noise(MIB)); r = plan(step("c", 'when = "complete"'), "--by", "5s"); s.rule("E16", not r["ok_"] and show(s, "east:c")["state"] == "running", r)
    r = s.must("site", "evacuate", "east", "west", "--detach"); time.sleep(2); s.rule("E3", no(x := s.do("move", "west:a", "east")), x); s.rule("E3", s.do("copy", "west:b", "east")["ok_"]); load(s, "east:new", b"new"); s.must("link", "cap", "east", "west", "off")
    s.rule("E3 E1", s.do("job", "wait", r["job"])["ok_"] and show(s, "west:new")["state"] == "stopped"); s.rule("E3", s.do("move", "west:a", "east")["ok_"])

@trial
def copies(s):
    stores(s, 6, racks=3); data = noise(3 * MIB); load(s, "east:f", data); s.settle("east"); r = s.must("verify", "east:f@one"); s.rule("S1 S21", r["copies_min"] == 3, r); needles = [data[at:at + 24] for at in range(5000, len(data), 200000)]
    held = {n: b"".join(p.read_bytes() for p in packs(s, n)) for n in s.nodes if n[0] == "s"}
    for it in needles: s.rule("S1 S15", len({int(n[1]) % 3 for n, b in held.items() if it in b}) == 3 or not any(it in b for b in held.values()))
    s.rule("U11", not any(needles[0] in p.read_bytes() for p in s.home.glob("*/node/**/*") if p.is_file()))
    s.rule("S19", no(s.do("node", "remove", "east", "s0")) and no(s.do("node", "remove", "east", "e1", "--force")))
    for it in needles: spoil(s, "s0", it)
    s.rule("S2", root(s, "east:f@one") == data); s.do("verify", "east:f@one"); s.rule("S7", until(lambda: s.do("verify", "east:f@one")["copies_min"] == 3 and all(it in b"".join(p.read_bytes() for p in packs(s, "s0")) for it in needles if it in held["s0"]), 60, 2))
    s.stop("s1"); shutil.rmtree(s.home / "s1/data/store/index"); s.start("s1"); s.rule("S8", until(lambda: s.do("verify", "east:f@one")["copies_min"] == 3, 60, 2)); s.settle("east")
    up(s, "east:f"); s.stop("s0", "s3", "s1"); new = noise(MIB); write(s, "east:f", 0, new); s.rule("S4", s.do("snapshot", "east:f@two")["ok_"] and root(s, "east:f@two") == new + data[MIB:]); s.rule("R2", st(s)["state"] == "at_risk")
    s.stop("s2"); gcs(s); s.rule("S9 G6", not any("damaged" == str(d.get("kind")) for d in st(s)["damaged"] if isinstance(d, dict))); [s.start(n) for n in ("s0", "s3", "s1", "s2")]; s.settle("east", 150)
    s.rule("S9 G6", root(s, "east:f@one") == data and root(s, "east:f@two") == new + data[MIB:] and not st(s)["damaged"])
    s.stop("s5"); s.must("node", "remove", "east", "s5", "--force"); s.rule("S19", until(lambda: s.do("verify", "east:f@two")["copies_min"] == 3, 90, 2)); s.may_exit.add("s5"); s.start("s5"); s.rule("Q26", until(lambda: s.exit_status("s5") == 3, 40))

@trial
def losses(s):
    s.found_pair(); data = noise(4 * MIB); load(s, "east:f", data); s.must("copy", "east:f", "west"); other = noise(4 * MIB); load(s, "east:g", other)
    s.stop("e1"); need(lambda: spoil(s, "e1", data[MIB + 99:MIB + 120]) and spoil(s, "e1", other[MIB + 99:MIB + 120]), 0, "the packs"); s.start("e1"); need(lambda: st(s)["ok_"], 60, "east")
    s.do("verify", "east:f@one"); s.rule("S12", until(lambda: root(s, "east:f@one") == data, 90, 2))
    s.rule("S11 S2", isinstance(root(s, "east:g@one"), str)); s.rule("S21", not s.do("verify", "east:g@one")["ok_"]); s.rule("S10", until(lambda: "g@one" in json.dumps(st(s)["problems"] + st(s)["damaged"]) or '"g"' in json.dumps(st(s)["damaged"]), 60, 1) and st(s)["state"] == "at_risk", st(s))
    s.rule("S11", no(r := s.do("copy", "east:g@one", "west")), r); s.rule("S11", no(r := s.do("move", "east:g", "west", "--disks-only")), r); up(s, "east:g"); k = disk(s, "east:g"); s.rule("S11 D4", waits(lambda: k.read(MIB, 4096), 5) == "waits")
    k2 = disk(s, "east:g"); k2.write(MIB + 10, b"part"); k2.write(3 * MIB, b"w" * 4096); k2.flush(); gcs(s); s.rule("D17", k2.read(3 * MIB, 4096) == b"w" * 4096)
    load(s, "east:again", other); s.rule("S13", until(lambda: root(s, "east:g@one") == other, 60, 2)); s.rule("D17", k2.read(MIB, 4096) == other[MIB:MIB + 10] + b"part" + other[MIB + 14:MIB + 4096]); s.rule("S13", until(lambda: not st(s)["damaged"], 90, 2), st(s)["damaged"])

@trial
def older_disks(s):
    stores(s, 3); s.site("west", {"w1": ALL}); s.must("site", "pair", "east", "west"); all3 = ["s0", "s1", "s2"]; s.stop(*all3)
    for n in all3: sh("cp", "-a", "--sparse=always", s.home / n / "data", s.home / n / "old"); s.start(n)
    s.settle("east"); data, sent = noise(5 * MIB), noise(5 * MIB); load(s, "east:f", data); load(s, "east:g", sent); load(s, "west:h", sent); gcs(s, n=1); s.stop(*all3)
    for n in all3: shutil.rmtree(s.home / n / "data"); (s.home / n / "old").rename(s.home / n / "data"); s.start(n)
    need(lambda: put(s, "east:new", data)["ok_"], 90, "an import", 2); s.rule("S14", root(s, "east:new") == data); s.must("copy", "west:h", "east"); s.stop("w1"); s.rule("S14", root(s, "east:h") == sent)

@trial
def full(s):
    s.site("east", {"e1": ALL}); s.found("west", "w1", ALL, more=["--capacity", "48MiB"]); s.must("site", "pair", "east", "west"); data = noise(12 * MIB); load(s, "west:a", data); load(s, "east:big", noise(60 * MIB)); up(s, "east:big")
    for flags in ["--dry-run"], []: s.rule("G10 M8", no(r := s.do("move", "east:big", "west", *flags)) and show(s, "east:big")["state"] == "running", r)
    s.rule("S16", no(r := put(s, "west:b", noise(60 * MIB)), "full"), r); s.rule("S16", root(s, "west:a") == data); s.stop("w1"); s.start("w1"); need(lambda: st(s, "west")["ok_"], 60, "west"); s.rule("S16", root(s, "west:a") == data)
    s.do("rm", "west:b", "--imports"); before = st(s, "west")["stored_bytes"]; freed = gcs(s, "west"); after = st(s, "west")["stored_bytes"]; s.rule("G4 G2", after < 13 * MIB and abs(sum(r["bytes_freed"] for r in freed) - (before - after)) <= .05 * before, (before, after, freed))
    load(s, "west:pad", noise(16 * MIB)); s.must("disk", "resize", "west:a", "a", "root", "400MiB"); up(s, "west:a"); k, done, last = disk(s, "west:a", timeout=150), [], None
    try:
        for i in range(12, 400): b = noise(MIB); k.write(i * MIB, b); done.append(b)
    except NbdError as e: last = str(e)
    s.rule("D15", last and "error 28" in last, last); s.rule("D15", k.read(0, 12 * MIB) == data and all(k.read((12 + i) * MIB, MIB) == b for i, b in enumerate(done))); s.rule("S16", s.do("rm", "west:pad", "--yes")["ok_"] and all(r["ok_"] for r in gcs(s, "west")))

@trial
def voters(s):
    s.site("east", {"e1": ALL, "e2": "storage", "e3": "storage", "e4": "storage"}); seats = lambda: [n["name"] for n in st(s)["nodes"] or [] if n["votes"]]; s.rule("C3", until(lambda: len(seats()) == 3, 60, 1))
    for n in "e5", "e6": s.join("east", n, "storage")
    s.rule("C3", until(lambda: len(seats()) == 5, 90, 1)); s.settle("east"); data = noise(MIB); load(s, "east:f", data); up(s, "east:f"); k = disk(s, "east:f"); a, b, c, *_ = [n for n in seats() if n != "e1"]
    s.stop(a, b); s.rule("C3 S4", until(lambda: s.do("snapshot", "east:f@x")["ok_"], 40)); s.start(a); s.start(b); s.settle("east"); k.read(0, MIB)
    s.stop(a, b, c); r = s.do("snapshot", "east:f@y"); s.rule("C5", no(r, "unavailable") and k.read(0, MIB) == data, r); s.rule("C9", no(r := s.do("site", "recover", "--dir", s.home / "e1/node")), r); [s.start(n) for n in (a, b, c)]; s.settle("east")
    s.stop(a)
    with open(s.home / a / "data/catalog/catalog.redb", "r+b") as f: size = f.seek(0, 2); f.seek(4096); f.write(noise(min(size - 4096, 4 * MIB)))
    s.start(a); s.rule("C7", until(lambda: st(s)["healthy"], 120, 1) and "x" in names(s, "east:f"), st(s)["problems"]); a = next(n for n in seats() if n != "e1")
    s.stop(a); t0 = now(); s.rule("C4", until(lambda: len(now_ := seats()) == 5 and a not in now_, 150, 2) and now() - t0 > 50, now() - t0)

@trial
def link_node(s):
    s.site("east", {"e1": ALL, "e2": "catalog,storage,host", "e3": "catalog,storage,host"}); data = noise(MIB); load(s, "east:f", data); s.stop("e1"); r = s.do("site", "recover", "--dir", s.home / "e2/node", "--lost", "e1")
    s.nodes["e2"]["roles"] = ALL; s.list_urls("east"); s.rule("C26 C9 C8", r["lost_nothing"] and until(lambda: root(s, "east:f@one") == data, 90, 1), r)

@trial
def restores(s):
    s.site("east", {"e1": ALL, "e2": "storage", "e3": "storage"}); s.site("west", {"w1": ALL}); s.must("site", "pair", "east", "west"); data, late = noise(MIB), noise(2 * MIB); load(s, "east:f", data); load(s, "east:c", noise(4 * MIB))
    s.must("link", "cap", "east", "west", "100kbit"); j = s.must("copy", "east:c", "west", "--detach"); need(lambda: show(s, "west:c")["arriving"], 40, "the copy"); s.must("site", "backup", "east", "b1"); generations = [r["generation"] for r in gcs(s, n=2)]
    load(s, "east:late", late); s.must("site", "backup", "east", "b2"); D = ["--dir", s.home / "e1/node"]; s.stop("e1", "e2", "e3"); r = s.do("site", "restore", "b1", *D, "--force"); s.rule("C12", no(r, "e2", "e3"), r)
    [s.start(n) for n in s.of("east")]; s.settle("east"); s.rule("C12", root(s, "east:late") == late); up(s, "east:f")
    def restore(file): s.stop("e1"); s.must("site", "restore", file, *D, "--force"); s.start("e1"); return until(lambda: st(s)["healthy"], 120, 1)
    s.rule("C15", restore("b1") and not show(s, "east:late")["ok_"]); s.rule("C19", until(lambda: [it for it in s.do("job", "ls", "east")["jobs"] or [] if it["job"] == j["job"] and it["state"] == "unknown"], 60, 1)); time.sleep(8); restore("b2"); s.rule("C16", root(s, "east:late") == late)
    for _ in range(2):
        s.must("link", "cap", "east", "west", "off"); generations.append(need(lambda: s.do("gc", "east")["generation"], 90, "gc", 1)); restore("b2")
    s.rule("C24", generations == sorted(set(generations)), generations); s.rule("C19 C20", until(lambda: s.do("verify", "west:c@one")["ok_"], 90, 2))
    s.stop("e1"); s.describe("east", "n1", ALL); w = ["site", "init", "east", *s.options("n1"), "--backup", "b2", "--lost", "e1", "--force", "--complete", "--config", s.config.rename(s.home / "kept.toml"), "--write-config", s.config]
    step = re.search(r"`flockshift (node admit .+?)` on node (\w+)", s.do(*w)["error"] or ""); s.rule("C25", step); s.must(*step[1].split(), "--dir", s.home / step[2] / "node"); r = s.must(*w); s.start("n1")
    s.rule("C25", until(lambda: root(s, "east:late@one") == late, 120, 2), r)

@trial
def old_catalog(s):
    s.found("east", "e1", "catalog,link"); s.join("east", "h", "host")
    for n in "s0", "s1", "s2": s.join("east", n, "storage")
    s.settle("east"); load(s, "east:f", data := noise(MIB)); up(s, "east:f"); s.must("site", "backup", "east", "b"); k = disk(s, "east:f"); k.write(0, b"1" * 4096); k.flush()
    s.cut(["h"], ["e1"]); s.stop("e1"); s.must("site", "restore", "b", "--dir", s.home / "e1/node", "--force"); s.start("e1"); need(lambda: st(s)["ok_"], 60, "east")
    s.rule("C13", (r := waits(lambda: (k.write(0, b"2" * 4096), k.flush(), "confirmed")[2], 10)) != "confirmed", r)

@trial
def vouching(s):
    stores(s, 3); load(s, "east:f", data := noise(MIB)); up(s, "east:f"); k = disk(s, "east:f", timeout=200); s.stop("s0", "s1", "s2"); time.sleep(8); r = s.do("snapshot", "east:f@x")
    s.rule("C14", st(s)["ok_"] and not r["ok_"], r); done = []; threading.Thread(target=lambda: done.append(k.write(0, b"x")), daemon=True).start(); time.sleep(3); s.rule("C14 S1", not done); [s.start(n) for n in ("s0", "s1", "s2")]
    s.rule("C14", until(lambda: done, 90) and until(lambda: s.do("snapshot", "east:f@y")["ok_"], 60) and root(s, "east:f@y") == b"x" + data[1:])

@trial
def sockets(s):
    s.site("east", {"e1": "catalog,link,storage", "h1": "host", "h2": "host"}); load(s, "east:f", {v: {"root": bytes(8 * MIB)} for v in "abcd"}); r = up(s, "east:f"); hosts = lambda: [vm["host"] for vm in show(s, "east:f")["vms"]]
    for vm in r["vms"]: u = vm["disks"][0]["nbd_uri"]; Disk(u).close(); s.rule("D9", (s.home / vm["host"] / "r").stat().st_mode & 7 == 0)
    first = hosts(); s.rule("H10", first.count("h1") == 2, first); s.must("stop", "east:f"); up(s, "east:f"); s.rule("H10", hosts() == first); s.rule("D8", isinstance(waits(lambda: Disk(u).read(0, 1), 20), Exception))
    for _ in range(5):
        k, data = disk(s, "east:f"), noise(4 * MIB); k.sock.sendall(b"".join(struct.pack(">IHHQQI", 0x25609513, 0, 1, i, i * 65536, 65536) + data[i * 65536:][:65536] for i in range(64)) + k._goodbye); k.hang_up(); s.rule("D7", until(lambda: read(s, "east:f", 4 * MIB) == data, 20))
        k = disk(s, "east:f"); k.sock.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, 4 * MIB) + noise(4 * MIB)); k.hang_up(); write(s, "east:f", 0, data); time.sleep(.3); s.rule("D7", read(s, "east:f", 4 * MIB) == data)
    many = [Disk(u := uri(s, "east:f"))]; many += [Disk(u) for _ in range(249)]; s.rule("D6", many[-1].read(0, 99) == data[:99]); [k.close() for k in many]
    host = first[0]; s.stop(host); wipe(s, host); s.start(host); s.rule("H1 D8", until(lambda: waits(lambda: Disk(u).read(0, 4 * MIB), 20) == data, 60, 1))
    k = disk(s, "east:f", vm=first.index(next(h for h in first if h != host))); s.signal(host, signal.SIGSTOP); p = s.begin("snapshot", "east:f@cut"); worst, t0 = 0, now()
    while now() - t0 < 6: t = now(); k.write(0, b"x"); worst = max(worst, now() - t)
    s.rule("D18", worst < 4, worst); k.close(); s.stop(host); p.communicate(); s.rule("R4", until(lambda: st(s)["hostless_flocks"] and show(s, "east:f")["state"] == "unknown", 40, 1))
    up(s, "east:f"); s.rule("H2", host not in hosts() and read(s, "east:f", 4 * MIB) == data); s.start(host); time.sleep(3); s.rule("H2 D11", waits(lambda: Disk(u).write(0, b"stale"), 5) is not None and read(s, "east:f", 5) == data[:5])

@trial
def hooks(s):
    h = s.home; log = h / "hooks.log"; log.touch()
    scripts = dict(start=f'[ -e {h}/fail ] && {{ echo first >&2; echo the cause >&2; exit 1; }}; mkdir {h}/in-$2 || echo overlap >>{log}; sleep .2; echo "start $1 $2 $# $FLOCKSHIFT_UUID $FLOCKSHIFT_GENERATION_ID" >>{log}; touch {h}/on-$2; rmdir {h}/in-$2',
        stop=f'mkdir {h}/in-$2 || echo overlap >>{log}; echo "stop $1 $2" >>{log}; rmdir {h}/in-$2; [ -e {h}/hang ] && {{ echo $$ >{h}/pid; exec sleep 99; }}; [ -e {h}/deaf-$2 ] || rm -f {h}/on-$2', status=f'[ -e {h}/odd ] && {{ echo off; exit 1; }}; [ -e {h}/on-$2 ] && echo on || echo off')
    more = []
    for kind, text in scripts.items(): (h / kind).write_text(f"#!/bin/sh\n{text}\n"); (h / kind).chmod(0o755); more += [f"--{kind}-hook", h / kind]
    s.found("east", "e1", ALL, more=more); s.join("east", "e2", "host", more=more); s.found("west", "w1", ALL, more=more); s.must("site", "pair", "east", "west"); s.settle("east"); ID = str(uuid.uuid4())
    vms = {"a": {"root": b"a" * 4096, "uuid": f'"{ID}"'}, "b": {"root": b"b" * 4096, "after": '["a"]'}, "c": {"root": b"c" * 4096, "after": '["b"]'}}; load(s, "east:f", vms)
    def calls(*w, kind="start"):
        n = len(log.read_text().splitlines()); s.must(*w); return [l.split() for l in log.read_text().splitlines()[n:] if l.startswith(kind)]
    a = lambda c: next(it[4:] for it in c if it[2] == "a"); c = calls("launch", "east:f", "--disks-only"); first = a(c)
    s.rule("H4", [it[2] for it in c] == list("abc"), c); s.rule("H14 H24", c[0][1:5] == ["default/f", "a", "3", ID], c); s.rule("H18", "<disk" in json.dumps(s.must("libvirt", "east:f", "a")))
    s.rule("H4", [it[2] for it in calls("stop", "east:f", kind="stop")] == list("cba")); s.rule("H23", a(calls("launch", "east:f", "--disks-only")) == first)
    (h / "deaf-a").touch(); r = s.do("stop", "east:f", "--timeout", "4s"); s.rule("H6 H5", no(r) and until(lambda: (h / "on-b").exists() and (h / "on-c").exists(), 40), r); (h / "on-a").unlink(); (h / "deaf-a").unlink(); s.rule("H6", until((h / "on-a").exists, 40))
    (h / "odd").touch(); s.rule("H17", no(s.do("stop", "east:f", "--timeout", "4s"))); (h / "odd").unlink(); need(lambda: all((h / f"on-{v}").exists() for v in "abc"), 60, "the guests")
    (h / "hang").touch(); r = s.do("stop", "east:f", "--timeout", "3s"); s.rule("H16", no(r) and until(lambda: not Path(f"/proc/{(h / 'pid').read_text().strip()}").exists(), 15), r); (h / "hang").unlink()
    s.must("stop", "east:f"); up(s, "east:f"); s.stop("e1", "e2"); [(h / f"on-{v}").unlink() for v in "abc"]; [shutil.rmtree(h / n / "r") for n in ("e1", "e2")]; n = len(log.read_text().splitlines()); s.start("e1"); s.start("e2")
    s.rule("H3", until((h / "on-c").exists, 90) and [l.split()[2] for l in log.read_text().splitlines()[n:]] == list("abc"), log.read_text().splitlines()[n:]); s.settle("east")
    (h / "on-c").unlink(); c = calls("move", "east:f", "west"); s.rule("H9", not (h / "on-c").exists(), c); s.rule("H23", a(c) == first); s.must("job", "wait", s.must("job", "ls", "west")["jobs"][-1]["job"])
    s.must("snapshot", "west:f@s"); s.must("stop", "west:f"); s.must("restore", "west:f@s"); c = a(calls("launch", "west:f", "--disks-only")); s.rule("H23 H24", c[0] == ID and c[1] != first[1]); s.must("stop", "west:f")
    d = a(calls("launch", "west:f@s", "--as", "g", "--disks-only")); s.rule("H23", d[1] not in (c[1], first[1])); s.must("stop", "west:g"); s.must("export", "west:f@s", h / "out"); s.rule("H24", ID in (h / "out/flock.toml").read_text())
    (h / "fail").touch(); r = s.do("move", "west:f", "east", "--disks-only"); s.rule("H14", no(r, "the cause"), r); s.rule("M9", until(lambda: (v := show(s, "east:f"))["home"] == "east" and not v["depends_on_source"], 60) and root(s, "east:f") == b"a" * 4096); s.rule("H15", "overlap" not in log.read_text())

@trial
def installing(s):
    s.found("east", "e1", ALL, data=[s.home / "e1/d0", s.home / "e1/d1"]); s.join("east", "e2", "storage"); s.join("east", "e3", "storage"); s.site("west", {"w1": ALL}); s.must("site", "pair", "east", "west"); s.settle("east"); load(s, "east:f", data := noise(8 * MIB))
    s.rule("U2", s.do("site", "pair", "east", "west")["ok_"] and s.rejoin("e2")["changed"] is False and s.do("site", "init", "east", *s.options("e1"), "--write-config", s.config)["changed"] is False)
    s.stop("e2"); s.nodes["e2"]["more"] = ["--rack", "far"]; s.rule("U2", s.rejoin("e2")["changed"]); s.start("e2"); s.rule("U2", until(lambda: "far" in [n["rack"] for n in st(s)["nodes"]], 40)); s.settle("east")
    s.stop("e2", "e3"); (s.home / "e2/data").rename(s.home / "aside"); (s.home / "e3/data").rename(s.home / "e2/data"); s.start("e2"); s.rule("U4", until(lambda: s.exit_status("e2"), 30)); s.stop("e2")
    (s.home / "e2/data").rename(s.home / "e3/data"); (s.home / "aside").rename(s.home / "e2/data"); file = s.home / "e2/data/store/format"; kept = file.read_bytes(); file.write_bytes(re.sub(rb"\d+", b"99", kept)); s.start("e2")
    s.rule("U8", until(lambda: s.exit_status("e2"), 30), (kept, s.log("e2")[-300:])); s.stop("e2"); file.write_bytes(kept); cert = s.home / "e3/node/cert.pem"; old = cert.read_bytes(); end = lambda: ssl._ssl._test_decode_cert(str(cert))["notAfter"]; was = ssl.cert_time_to_seconds(end())
    s.start("e2"); s.start("e3"); s.settle("east"); s.rule("U6", until(lambda: cert.read_bytes() != old, 60) and ssl.cert_time_to_seconds(end()) >= was)
    size = lambda d: sum(p.stat().st_size for p in (s.home / "e1" / d).glob("store/packs/*.pack")); s.stop("e1"); before = size("d0"), size("d1"); shutil.rmtree(s.home / "e1/d1"); (s.home / "e1/d1").mkdir(); s.start("e1")
    s.rule("U5", until(lambda: s.do("verify", "east:f@one")["copies_min"] == 3, 90, 2) and size("d0") + size("d1") < 1.15 * sum(before), (before, size("d0"), size("d1")))
    s.join("west", "w2", ALL); s.join("west", "w3", "catalog,storage"); s.list_urls("west"); s.settle("west"); time.sleep(15); s.stop("w1"); s.rule("U3", s.do("copy", "east:f", "west")["ok_"] and root(s, "west:f") == data)

@trial
def lab(s):
    D, C = ["--dir", s.home / "lab"], ["--config", s.home / "lab/config.toml"]; data = noise(MIB); size = ["--nodes", 1, "--hosts", 1, "--link-nodes", 1]
    try:
        s.must("dev", "up", *D, *size); load(s, "east:f", data, *C); pids = [n["pid"] for n in s.must("dev", "status", *D)["nodes"]]; s.must("dev", "down", *D)
        s.rule("U12", until(lambda: not any(Path(f"/proc/{p}/cmdline").exists() and Path(f"/proc/{p}/cmdline").read_bytes() for p in pids), 20)); s.must("dev", "up", *D); s.rule("U12", root(s, "east:f", *C) == data)
    finally: s.do("dev", "down", *D)
    s.rule("U1", (r := s.do("demo", timeout=400))["ok_"], r)

@trial
def stalled_copy(s):
    stores(s, 4); s.site("west", {"w1": ALL}); s.must("site", "pair", "east", "west"); data = noise(4 * MIB); load(s, "east:f", data); load(s, "east:junk", noise(8 * MIB)); s.must("link", "cap", "east", "west", "100kbit"); gcs(s, n=1)
    j = s.must("copy", "east:f", "west", "--detach"); need(lambda: show(s, "west:f")["arriving"], 40, "the copy"); s.sever(); s.stop("s3"); time.sleep(5); before = st(s)["stored_bytes"]; s.must("rm", "east:junk", "--yes"); r = gcs(s, n=4)
    s.rule("G7 G3", st(s)["stored_bytes"] < before / 2, r); gcs(s, "west", 4); time.sleep(65); gcs(s); gcs(s, "west"); s.heal(); s.must("link", "cap", "east", "west", "off"); s.rule("G8 B4", s.do("job", "wait", j["job"])["ok_"] and root(s, "west:f") == data)

@trial
def journals(s):
    stores(s, 3); data = noise(8 * MIB); load(s, "east:f", data); s.join("east", "h", "host"); s.settle("east"); s.must("node", "maintenance", "east", "e1", "on"); up(s, "east:f"); s.must("node", "maintenance", "east", "e1", "off"); host = show(s, "east:f")["vms"][0]["host"]
    big = noise(4 * MIB); write(s, "east:f", 0, big); s.stop(host); gcs(s, n=4) if host != "e1" else None; s.start(host); need(lambda: st(s)["healthy"], 90, "east"); s.must("stop", "east:f", "--force"); s.rule("G9", root(s, "east:f") == big + data[4 * MIB:])
    up(s, "east:f"); mark = noise(4096); write(s, "east:f", 0, mark); write(s, "east:f", 8192, noise(4096)); everyone = list(s.nodes); s.stop(*everyone); hits = 0
    for p in [p for p in s.home.glob("s?/data/**/*") if p.is_file() and "journal" in str(p.relative_to(s.home))]:
        if (at := p.read_bytes().find(mark[100:130])) >= 0:
            with open(p, "r+b") as f: f.seek(at); f.write(noise(30)); hits += 1
    need(lambda: hits >= 2, 0, "the journals"); [s.start(n) for n in everyone]; s.rule("D12", until(lambda: st(s)["state"] == "at_risk" and "f" in str(st(s)["problems"]), 90, 1), st(s))
    s.do("stop", "east:f", "--force"); r = s.do("restore", "east:f@one"); s.rule("D13", r["ok_"] and any(n.startswith("salvaged") for n in names(s, "east:f")) and root(s, "east:f") == data, r)

@trial
def repeats(s):
    """Each request is made, undone, and repeated under its id at another link node. It must stay undone."""
    s.site("east", {"e1": ALL, "e2": ALL, "e3": "storage"}); s.site("west", {"w1": ALL}); s.must("site", "pair", "east", "west"); load(s, "east:f", noise(MIB)); second = s.home / "second.toml"
    second.write_text(re.sub(r'urls = \["[^"]*", ', "urls = [", s.config.read_text())); (plan := s.home / "plan.toml").write_text('from = "east"\nto = "west"\n[[copy]]\nflock = "f"\n'); g = s.file_of("g", {"a": {"root": b"g"}})
    def facts():
        time.sleep(.5); status = st(s); flocks = [(x, f["name"], f["state"], f["priority"]) for x in ("east", "west") for f in s.must("ls", x, quiet=True)["flocks"]]
        lists = [{k: v for k, v in s.must(*w, quiet=True).items() if k != "took_"} for w in (["credential", "ls", "east"], ["network", "ls", "east"], ["job", "limits", "east"], ["project", "ls", "east"])]
        return json.dumps([flocks, [names(s, f"{x}:{f}") for x, f, *_ in flocks], lists, status["link"]["paired"], st(s, "west")["link"]["paired"], [n["state"] for n in status["nodes"]]])
    for asked, *undone in [
        ["credential create east c --role operator", "credential revoke east c"], ["credential create east d --role operator"], ["credential revoke east d", "credential create east d --role admin"],
        ["network set east n --bridge a", "network set east n --bridge b"], ["network grant east n p", "network revoke east n p"], ["network grant east n p"], ["network revoke east n p", "network grant east n p"], ["network rm east n", "network set east n --bridge c"],
        ["job limits east --moves 3", "job limits east --moves 4"], ["link cap east west 1gbit", "link cap east west off"], ["project set east p --cpus 1", "project set east p --cpus 2"],
        ["node maintenance east e3 on", "node maintenance east e3 off"], ["node maintenance east e3 off", "node maintenance east e3 on"], ["node maintenance east e3 off"], ["node drain east e2", "node maintenance east e2 off"],
        ["site unpair east west", "site pair east west"], ["site unpair east west --force", "site pair east west"], ["site pair east west", "site unpair east west"], ["site pair east west"],
        ["snapshot east:f@s", "rm east:f@s --yes"], ["launch east:f@one --as c --disks-only", "stop east:c", "rm east:c --yes"], [f"import {g} east --snapshot s", "rm east:g --yes"], [f"import {g} east --snapshot s"], ["rm east:g --yes", f"import {g} east --snapshot s"],
        [f"import {g} east --snapshot t --update", "rm east:g@t --yes"], ["copy east:f@one west", "rm west:f --yes"], [f"plan run {plan}", "rm west:f --yes"], ["prune east:f --keep-last 1", "snapshot east:f@a", "snapshot east:f@b"],
        ["launch east:f --disks-only", "stop east:f"], ["stop east:f", "launch east:f --disks-only"], ["move east:f west", "move west:f east"], ["site evacuate east west", "site failback west east"],
        ["site failover east west --force --even-if-up", "site failback west east"], ["protect east:f --every 1h --priority high", "protect east:f --every 1h --priority low", "protect east:f --off"], ["vm set east:g a --cpus 2", "vm set east:g a --cpus 3"]]:
        w = [*asked.split(), "--request-id", uuid.uuid4().hex]
        if not s.do(*w)["ok_"] or not undone: continue
        for it in undone: need(lambda: s.do(*it.split())["ok_"], 40, it, 1)
        need(lambda: all(j["ended"] for j in s.must("job", "ls", quiet=True)["jobs"]), 60, "the jobs"); before = facts(); r = s.do(*w, "--config", second); after = facts(); s.rule("R11", before == after, (asked, r, before, after))

@trial
def crowd(s):
    s.found_pair(); flocks = [f"f{i}" for i in range(54)]
    for f in flocks: load(s, f"east:{f}", noise(4096)); s.must("protect", f"east:{f}", "west", "--every", "4s", "--keep-last", 2)
    up(s, "east:f0"); time.sleep(20)
    for _ in range(3):
        write(s, "east:f0", 0, data := noise(4096)); s.rule("W10", until(lambda: root(s, "west:f0") == data, 120, 1))
    old = names(s, "east:f9"); time.sleep(10); s.rule("W10", names(s, "east:f9") == old and show(s, "west:f9")["protection"]["age_s"] < 40)
    with ThreadPoolExecutor(40) as pool: done = list(pool.map(lambda i: api(s, "e1", "POST", f"/v1/flocks/f{i % 54}/stop", {})[0], range(1, 400)))
    s.rule("C6", set(done) <= {200, 409, 503}, set(done)); r = s.do("site", "failover", "east", "west", "--force", "--even-if-up", timeout=300); s.rule("E5 E12", r["ok_"] and r["plan"]["total"]["done"] == 54 and root(s, "west:f0") == data, r["error"])

@trial
def project_limits(s):
    s.found_pair(); mine = s.must("credential", "create", "east", "k", "--role", "backup", "--project", "p")["token"]; load(s, "east:f", noise(4096), "--project", "p"); ip, port = s.nodes["e1"]["address"].split(":")
    s.rule("Q16", api(s, "e1", "POST", "/v1/flocks/f/snapshot", {"snapshot": "first"}, mine)[0] in (200, 400))
    def flood(_):
        c, codes = http.client.HTTPSConnection(ip, int(port) + 1, context=tls(s), timeout=90), []
        for _ in range(1500): c.request("POST", "/v1/flocks/none/snapshot", "{}", {"Authorization": f"Bearer {mine}", "Content-Type": "application/json"}); r = c.getresponse(); r.read(); codes.append(r.status)
        return codes
    with ThreadPoolExecutor(8) as pool: codes = sum(pool.map(flood, range(8)), [])
    old = names(s, "east:f", "--project", "p"); s.rule("Q16", 8000 < codes.count(404) < 11500 and api(s, "e1", "POST", "/v1/flocks/f/snapshot", {}, mine)[0] == 409 and names(s, "east:f", "--project", "p") == old, codes.count(404))
    s.rule("Q16", s.must("audit", "east", "flocks/f/snapshot", "--credential", "k", "--project", "p")["entries"])
    T = tenant(s, "q"); load(s, "east:a", noise(4096), *T); other = api(s, "e1", "POST", "/v1/flocks/f/export?project=p", {"snapshot": "one"}); key = re.search(r'token = "(.*)"', Path(T[1]).read_text())[1]
    s.rule("Q6", api(s, "e1", "POST", "/v1/flocks/f/export?project=p", {"snapshot": "one"}, key)[0] == 403)
    s.must("project", "set", "east", "q", "--disk", "33MiB"); clients = []
    for i in range(4):
        p = s.begin("import", s.file_of(f"i{i}", {"a": {"root": noise(32 * MIB)}}), "east", *T); before = st(s)["stored_bytes"]
        until(lambda: st(s)["stored_bytes"] > before + 20 * MIB or p.poll() is not None, 60, .01); p.send_signal(signal.SIGSTOP); clients.append(p); s.do("rm", f"east:i{i}", "--yes", *T) if p.poll() is not None else None
    [p.kill() for p in clients]; s.rec("held", bytes=st(s)["stored_bytes"])
    for i in range(4): s.do("rm", f"east:i{i}", "--imports", *T)
    s.rule("I10", not st(s)["imports"]); up(s, "east:a", *T); s.must("snapshot", "east:a@s", *T); s.must("stop", "east:a", *T); use = next(p["usage"] for p in s.must("project", "ls", "east")["projects"] if p["name"] == "q")
    flocks = [show(s, f"east:{f['name']}", *T) for f in s.must("ls", "east", *T)["flocks"]]; s.rule("Q9", (use["cpus"], use["snapshots"], use["disk_bytes"]) == (len(flocks), sum(len(v["snapshots"]) for v in flocks), sum(v["vms"][0]["disks"][0]["size"] for v in flocks)), use)

@trial
def filling(s):
    s.site("east", {"e1": ALL}); s.found("west", "w1", ALL, more=["--capacity", "64MiB"]); s.must("site", "pair", "east", "west"); s.must("link", "cap", "east", "west", "100kbit"); load(s, "east:f", data := noise(20 * MIB)); load(s, "west:pad", b"x"); j = s.must("move", "east:f", "west", "--disks-only")
    s.rule("G10", no(r := put(s, "west:big", noise(50 * MIB))), r); s.do("rm", "west:big", "--imports"); gcs(s, "west"); s.must("disk", "resize", "west:pad", "a", "root", "400MiB"); up(s, "west:pad"); k = disk(s, "west:pad")
    waits(lambda: [k.write(i * MIB, noise(MIB)) for i in range(400)], 60); need(lambda: st(s, "west")["nodes"][0]["full"], 60, "a full site", 1); s.must("link", "cap", "east", "west", "off"); s.rule("G11", until(lambda: job(s, j)["state"] == "stalled", 60, 1), job(s, j))
    s.do("stop", "west:pad", "--force"); need(lambda: s.do("rm", "west:pad", "--yes")["ok_"], 60, "the deletion", 1); s.rule("G5 G11", s.do("job", "wait", j["job"], timeout=480)["ok_"] and root(s, "west:f") == data, job(s, j))

@trial
def stale_catalog(s):
    s.found("east", "e1", "catalog,link,host"); s.join("east", "s0", "storage"); s.settle("east"); load(s, "east:f", noise(MIB)); s.stop("e1", "s0"); h = s.home
    for n in "e1", "s0":
        if (h / n / "data/catalog").exists(): sh("cp", "-a", "--sparse=always", h / n / "data/catalog", h / n / "catalog.old")
        sh("cp", "-a", h / n / "node", h / n / "node.old"); s.start(n)
    s.settle("east"); load(s, "east:late", noise(4 * MIB)); gcs(s, n=4); before = st(s)["stored_bytes"]; s.stop("e1", "s0"); s.clear_memory("e1", "s0")
    for n in "e1", "s0":
        for new, old in ("data/catalog", "catalog.old"), ("node", "node.old"):
            if (h / n / old).exists(): shutil.rmtree(h / n / new); (h / n / old).rename(h / n / new)
        s.start(n)
    need(lambda: st(s)["stored_bytes"], 90, "east", 1); r = gcs(s, n=8); s.rule("G12", st(s)["stored_bytes"] >= before and "generation" in str([(it["error"], it["warnings"]) for it in r]), r)

@trial
def late_node(s):
    s.site("east", {"e1": ALL}); load(s, "east:f", data := noise(6 * MIB)); s.must("site", "backup", "east", "b")
    for n in "e2", "e3", "e4": s.join("east", n, "storage")
    s.settle("east"); s.stop("e1", "e2", "e3", "e4"); wipe(s, "e1"); s.must("site", "restore", "b", "--dir", s.home / "e1/node", "--force", "--complete", "--lost", "e2", "e3", "e4"); s.start("e1"); need(lambda: st(s)["ok_"], 90, "east", 1); s.do("verify", "east:f@one"); time.sleep(10)
    s.rule("C17", "is damaged" not in str(st(s)["problems"]), st(s))
    for n in "e2", "e3", "e4": s.rejoin(n); s.start(n)
    s.rule("C17 S5", until(lambda: root(s, "east:f@one") == data, 120, 2))

@trial
def one_job(s):
    s.found_pair(); load(s, "east:f", noise(4 * MIB)); up(s, "east:f"); s.must("link", "cap", "east", "west", "100kbit"); j = s.must("move", "east:f", "west", "--when", "complete", "--detach"); need(lambda: job(s, j)["link_bytes"], 60, "the move")
    s.rule("M20", no(s.do("move", "east:f", "west", "--detach"))); s.rule("M20", s.do("stop", "east:f", "--force")["ok_"] and show(s, "east:f")["state"] == "stopped"); s.do("job", "cancel", j["job"])
    s.must("link", "cap", "east", "west", "off"); s.drop(["meta l4proto udp"]); load(s, "east:g", data := noise(4 * MIB)); r = s.do("copy", "east:g", "west"); s.rule("M26", r["ok_"] and r["took_"] < 40 and root(s, "west:g") == data, r); s.heal()
    up(s, "east:g"); k = disk(s, "east:g"); k.sock.sendall(struct.pack(">IHHQQI", 0x25609513, 2, 6, 1, 0, 4096)); s.rule("D5", struct.unpack(">IIQ", k._take(16))[1] == 0 and k.read(0, 8192) == bytes(4096) + data[4096:8192]); data = bytes(4096) + data[4096:]
    k.read(2 * MIB, 65536); k.close(); s.must("snapshot", "east:g@profiled"); s.must("launch", "east:g@profiled", "--as", "c", "--disks-only"); s.rule("D19", read(s, "east:c", 4 * MIB) == data)

@trial
def last_release(s):
    if not (old := os.environ.get("OLD_RELEASE")): return
    new, s.program = s.program, Path(old); s.found_pair(); load(s, "east:f", data := noise(4 * MIB)); up(s, "east:f"); u = uri(s, "east:f"); write(s, "east:f", 5, b"old"); s.must("copy", "east:f@one", "west"); s.program = new
    s.rule("U10", not (r := s.do("ls", "east"))["ok_"] and len(set(re.findall(r"0\.\d+|protocol \d+", r["error"]))) > 1, r); s.stop("e1"); s.start("e1"); need(lambda: st(s)["ok_"], 90, "east", 1); j = s.must("copy", "east:f", "west", "--detach")
    s.rule("U9 U8", until(lambda: waits(lambda: Disk(u).read(0, 4 * MIB), 20) == (want := data[:5] + b"old" + data[8:]), 60, 1)); s.rule("U9", not job(s, j)["ended"]); s.stop("w1"); s.start("w1")
    s.rule("U9 U8", s.do("job", "wait", j["job"])["ok_"] and root(s, "west:f@one") == data and root(s, "west:f") == data[:5] + b"old" + data[8:])

@trial
def job_place(s):
    s.found_pair(); P = ["--project", "p"]; load(s, "east:f", noise(MIB), *P); s.must("project", "set", "east", "p", "--jobs", 1); s.must("protect", "east:f", "west", "--every", "1s", *P); time.sleep(5)
    j = s.must("site", "evacuate", "east", "west", "--detach"); s.rule("E1 E15 S22", (r := s.do("job", "wait", j["job"], "--timeout", "45s"))["ok_"], r["error"])

@trial
def blank_copy(s):
    s.found_pair(); load(s, "east:slow", noise(16 * MIB)); load(s, "east:blank", bytes(MIB)); load(s, "east:f", b"f"); s.must("job", "limits", "west", "--copies", 1); s.must("link", "cap", "east", "west", "200kbit")
    for f in "slow", "blank": s.must("copy", f"east:{f}@one", "west", "--detach"); time.sleep(4)
    j = s.must("site", "evacuate", "east", "west", "--match", "f", "--detach"); s.rule("E1 S22 R13", (r := s.do("job", "wait", j["job"], "--timeout", "60s"))["ok_"], r["error"])

try: import guests, more; guests.register(globals()); more.register(globals())
except ImportError: pass
if sys.argv[1] == "--list": print(*TRIALS); sys.exit()
enter_namespace(); Rig(sys.argv[1]).play(TRIALS[sys.argv[1]])
