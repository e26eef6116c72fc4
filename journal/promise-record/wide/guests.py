"""Trials with real QEMU guests. TINY_GUEST names the folder that scripts/tiny-guest.sh prints."""
def register(names):
    globals().update({k: v for k, v in names.items() if not k.startswith("__")})
    if os.environ.get("TINY_GUEST"):
        for work in guest_life, guest_moves, guest_drain, guest_refusals: TRIALS[work.__name__] = with_qemus(work)
def qemus(s):
    def mine(p):
        try: line = (p / "cmdline").read_bytes(); return b"qemu-system" in line.split(b"\0")[0] and f"{s.home}/".encode() in line
        except OSError: return False
    return [int(p.name) for p in Path("/proc").glob("[0-9]*") if mine(p)]
def with_qemus(work):
    def run(s):
        try: work(s)
        finally: s.stop(*s.nodes); [os.kill(pid, signal.SIGKILL) for pid in qemus(s)]
    return run
def tiny(words, memory="128MiB", **disks):
    g = Path(os.environ["TINY_GUEST"]).resolve()
    return {"root": (g / "root.raw").read_bytes(), **disks, "memory": f'"{memory}"', "kernel": f'"{g}/vmlinuz"', "initrd": f'"{g}/initrd.img"', "cmdline": f'"console=ttyS0 quiet no_timer_check {words}"'}
def console(s, name, vm=0):
    path = (s.do("show", name, quiet=True)["vms"] or [Reply()] * 9)[vm]["console"]; return Path(path).read_text(errors="replace") if path and Path(path).exists() else ""
def wrote(s, name, vm=0): return max(map(int, re.findall(r"FLOCK-WROTE (\d+)\s", console(s, name, vm))), default=0)
def runs(s, name, vm=0, seconds=150): n = wrote(s, name, vm); return until(lambda: wrote(s, name, vm) > n + 2, seconds, .5) and "FLOCK-FAILED" not in console(s, name, vm)
def boots(s): return sum(p.read_text(errors="replace").count("FLOCK-READY") for p in s.home.glob("*/data/host/consoles/*"))
def guest_life(s):
    s.found_pair(); load(s, "east:f", {"a": tiny("flock=write flock=disks", second=bytes(MIB))}); s.must("launch", "east:f"); need(lambda: runs(s, "east:f"), 0, "the guest")
    s.rule("D10", isinstance(waits(lambda: write(s, "east:f", 0, b"x"), 20), NbdError)); s.rule("H12", until(lambda: "FLOCK-DISK second 2048" in console(s, "east:f"), 60, 1))
    s.must("disk", "add", "east:f", "a", "third", "--size", "2MiB"); s.must("disk", "resize", "east:f", "a", "second", "3MiB"); s.rule("I14", until(lambda: all(t in console(s, "east:f") for t in ("third 4096", "second 6144")), 90, 1))
    s.rule("I14", all(no(s.do(*w)) for w in (["disk", "resize", "east:f", "a", "second", "1MiB", "--yes"], ["disk", "rm", "east:f", "a", "second", "--yes"], ["vm", "set", "east:f", "a", "--cpus", 2], ["restore", "east:f@one", "--vm", "a"])))
    s.stop("e1"); time.sleep(2); s.start("e1"); s.rule("H1", runs(s, "east:f") and boots(s) == 1); n = wrote(s, "east:f")
    s.stop("e1"); [os.kill(pid, signal.SIGKILL) for pid in qemus(s)]; time.sleep(1); s.start("e1"); s.rule("H3 D1", until(lambda: "boot 2" in console(s, "east:f"), 150, 1) and runs(s, "east:f") and int(re.search(r"WROTE (\d+)", console(s, "east:f"))[1]) > n)
    [os.kill(pid, signal.SIGSTOP) for pid in qemus(s)]; r = s.do("stop", "east:f", "--timeout", "3s"); s.rule("H11 H5", no(r), r); s.rule("H11 H8", s.do("stop", "east:f", "--force")["ok_"] and until(lambda: not qemus(s), 20))
    s.must("launch", "east:f"); need(lambda: runs(s, "east:f"), 0, "the guest"); time.sleep(5); s.must("link", "cap", "east", "west", "6mbit"); r = s.must("move", "east:f", "west", timeout=400)
    s.rule("B9 B3", job(s, r)["bytes_remaining"] > 0 and runs(s, "west:f"), r)
def guest_moves(s):
    s.found_pair(); hook = s.home / "arrive"; hook.write_text(f'#!/bin/sh\necho "$1 $2" >{s.home}/arrived; echo no route >&2; exit 1\n'); hook.chmod(0o755)
    with open(s.home / "w1/node/node.toml", "a") as f: f.write(f'arrive_hook = "{hook}"\n')
    s.stop("w1"); s.start("w1"); load(s, "east:f", {"a": tiny("flock=write")}); s.must("launch", "east:f"); need(lambda: runs(s, "east:f"), 0, "the guest"); s.settle("west"); s.must("copy", "east:f", "west"); s.must("link", "cap", "east", "west", "8mbit")
    def sending(): j = s.must("move", "east:f", "west", "--live", "--max-pause", "5s", "--detach"); need(lambda: "memory" in job(s, j)["step"], 90, "the memory"); return j
    j = sending(); s.sever(); s.rule("L6", runs(s, "east:f")); s.heal(); s.must("job", "cancel", j["job"]); need(lambda: job(s, j)["ended"], 90, "the end"); s.rule("L7 P8", runs(s, "east:f") and until(lambda: len(qemus(s)) == 1, 60))
    j = sending(); s.stop("e1"); s.start("e1"); need(lambda: job(s, j)["ended"], 150, "the end"); s.rule("L7 P8", runs(s, "east:f") and until(lambda: len(qemus(s)) == 1, 60) and boots(s) == 1)
    s.must("link", "cap", "east", "west", "off"); r = need(lambda: (r := s.do("move", "east:f", "west", "--live", "--max-pause", "5s", timeout=200))["ok_"] and r, 300, "a live move")
    s.rule("L1 P8", runs(s, "west:f") and "FLOCK-READY" not in console(s, "west:f") and until(lambda: len(qemus(s)) == 1, 60)); s.rule("L2 L3", job(s, r)["pause_ms"] <= 5000, job(s, r)); s.rule("L14", job(s, r)["memory_bytes"] < 100 * MIB, job(s, r))
    s.rule("L13", until(lambda: "no route" in (show(s, "west:f")["vms"][0]["error"] or ""), 30) and (s.home / "arrived").read_text() == "default/f a\n")
def guest_drain(s):
    s.site("east", {"e1": "catalog,link,storage", "h1": "host", "h2": "host"}); load(s, "east:f", {"a": tiny("flock=write")}); s.must("launch", "east:f"); need(lambda: runs(s, "east:f"), 0, "the guest"); where = lambda: show(s, "east:f")["vms"][0]["host"]; host = where()
    r = s.do("node", "drain", "east", host, "--wait", timeout=300); s.rule("L11", runs(s, "east:f") and "boot 2" not in console(s, "east:f") and (where() != host) == r["ok_"], r); s.must("node", "maintenance", "east", host, "off"); host = where()
    s.cut(["h1"], ["h2"]); r = s.do("node", "drain", "east", host, "--wait", timeout=200); s.rule("L12 L11", no(r) and where() == host and runs(s, "east:f"), r); s.heal(); s.must("node", "maintenance", "east", host, "off")
    n = wrote(s, "east:f"); s.stop(host); s.must("launch", "east:f"); s.rule("H2", where() != host and runs(s, "east:f") and int(re.search(r"WROTE (\d+)", console(s, "east:f"))[1]) > n); s.start(host); s.rule("H2", until(lambda: len(qemus(s)) == 1, 60))
def guest_refusals(s):
    s.found_pair(); s.join("east", "h", "host"); s.settle("east"); s.must("node", "maintenance", "east", "e1", "on"); load(s, "east:f", {"a": {**tiny("flock=write"), "freeze": "true"}}); s.must("launch", "east:f"); s.must("node", "maintenance", "east", "e1", "off"); need(lambda: runs(s, "east:f"), 0, "the guest")
    s.rule("W13", no(r := s.do("snapshot", "east:f@frozen")) and "frozen" not in names(s, "east:f") and runs(s, "east:f"), r)
    s.must("link", "cap", "east", "west", "8mbit"); j = s.must("move", "east:f", "west", "--live", "--max-pause", "5s", "--detach"); need(lambda: "memory" in job(s, j)["step"], 90, "the memory"); host = show(s, "east:f")["vms"][0]["host"]
    s.signal(host, signal.SIGSTOP); s.do("job", "cancel", j["job"], timeout=10); time.sleep(5); s.signal(host, signal.SIGCONT); s.rule("L7", runs(s, "east:f") and until(lambda: len(qemus(s)) == 1, 90)); s.must("stop", "east:f", "--force")
    load(s, "east:n", {"a": {**tiny("flock=write"), "nics": '[{ mac = "52:54:00:0a:00:01", network = "nobridge" }]'}}); s.rule("H22", s.do("launch", "east:n@one", "--as", "c")["ok_"] and runs(s, "east:c") and no(s.do("launch", "east:n@one", "--as", "d", "--network"))); s.must("stop", "east:c", "--force")
    (s.home / "vars.fd").write_bytes(store := noise(131072)); load(s, "east:u", {"a": {"root": bytes(MIB), "memory": '"128MiB"', "firmware_vars": f'"{s.home}/vars.fd"'}}); s.rule("H13", no(r := s.do("launch", "east:u")), r)
    s.must("export", "east:u@one", s.home / "u"); s.rule("H13", any(p.read_bytes() == store for p in (s.home / "u/a").iterdir() if p.is_file()))
