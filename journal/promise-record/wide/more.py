"""Trials for promises that the first run did not reach. Some only run the project's own cases, and record how they ended."""
import fcntl, glob, pathlib
REPO = pathlib.Path(__file__).resolve().parents[3]
def register(names):
    globals().update({k: v for k, v in names.items() if not k.startswith("__") and k != "register"})
    for work in sick_disk, open_imports, dns_cases, held_blocks_case, page: trial(work)
    if os.environ.get("TINY_GUEST"):
        for work in guest_slots, guest_no_room, guest_absent_source, guest_lost_host: TRIALS[work.__name__] = guests.with_qemus(work)
        for work in slowing_cases, refusal_cases, latch_cases: trial(work)
def project(s, ids, *command):
    """Exit status 1 breaks the promise. Any other but 0 is a failed set-up."""
    env = {k: v for k, v in os.environ.items() if k not in ("IN_OWN_NAMESPACE", "TOKIO_WORKER_THREADS")}
    done = subprocess.run([*map(str, command)], cwd=REPO, env={**env, "PYTHONPATH": str(REPO / "cases/lib"), "TMPDIR": str(s.home)}, stdout=(log := open(s.out / "said", "w+")), stderr=log); log.seek(0); said = log.read()[-1500:]
    s.rec("case", command=command, status=done.returncode, said=said); need(lambda: done.returncode < 2, 0, f"{command}: {said}"); s.rule(ids, done.returncode == 0, f"{command[-1]}: {said}")
def cases(s, ids, *names):
    s.home.chmod(0o755)
    for name in names: project(s, ids, sys.executable, *glob.glob(f"{REPO}/cases/*/{name}.py"))
def dns_cases(s): cases(s, "U7", "hang-site-cannot-restart-while-dns-is-out", "hang-dns-outage-takes-the-whole-site-down")
def held_blocks_case(s): cases(s, "B7 B8", "promise-blocks-that-only-the-destination-holds-cross-again")
def slowing_cases(s): cases(s, "L4", "promise-newer-qemu-does-not-slow-a-fast-guest")
def refusal_cases(s): cases(s, "L5", "promise-live-move-resumes-suspended-domain", "wrong-live-move-to-newer-qemu-is-refused")
def latch_cases(s): cases(s, "L10", "promise-latch-can-be-deleted-through-monitor", "promise-latch-can-be-taken-apart-through-monitor")
def page(s):
    if os.environ.get("PAGE"): project(s, "R10", "scripts/check-page.sh", s.program)

def sick_disk(s):
    (d := s.home / "both/data").mkdir(parents=True); image = s.home / "both.img"; sh("truncate", "-s", "768M", image); sh("mkfs.ext4", "-q", "-m0", image); sh("mount", "-o", "loop", image, d)
    try:
        s.site("east", {"e1": "catalog,link", "s1": "storage", "s2": "storage"}, apart=True); s.join("east", "both", "storage,host"); s.settle("east"); load(s, "east:f", data := noise(MIB)); up(s, "east:f"); k = disk(s, "east:f")
        is_up = lambda: next((n["up"] for n in st(s)["nodes"] or [] if n["name"] == "both"), None)
        def serves(): new = noise(4096); k.write(0, new); k.flush(); return k.read(0, MIB) == new + data[4096:]
        s.rec("fault", kind="stall"); sh("fsfreeze", "-f", d)
        try: s.rule("S17", until(lambda: is_up() is False, 60, 1), st(s)); s.rule("S17", waits(serves, 60) is True)
        finally: sh("fsfreeze", "-u", d)
        s.rule("S17", until(lambda: is_up() and st(s)["healthy"], 90, 1), st(s))
        s.rec("fault", kind="failed disk"); fd = os.open(d, os.O_RDONLY); fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 1)); os.close(fd)  # EXT4_IOC_SHUTDOWN
        s.rule("S17", until(lambda: is_up() is False, 60, 1), st(s)); s.rule("S17", waits(serves, 60) is True)
    finally: s.stop(*s.nodes); sh("umount", "-l", d)
def open_imports(s):
    """Each client is stopped in mid-upload, so that its import stays open."""
    one(s); T = tenant(s, "p", sites=["east"]); s.must("project", "set", "east", "p", "--disk", "128MiB"); stored = lambda: sum(p.stat().st_blocks * 512 for p in packs(s, "e1")); base, clients, refused = stored(), [], None
    try:
        for i in range(12):
            file, before = s.file_of(f"f{i}", {"a": {"root": noise(120 * MIB)}}), stored(); clients.append(p := s.begin("import", file, "east", *T))
            need(lambda: p.poll() is not None or stored() - before > 30 * MIB, 120, "an upload", .002); p.send_signal(signal.SIGSTOP); time.sleep(2); s.rec("held", bytes=stored() - base)
            if p.poll() == 0: raise RuntimeError("an import was committed before it could be stopped")
            if p.poll(): refused = p.communicate()[0]; break
        s.rec("refused", said=refused); s.rule("Q12", refused and "conflict" in refused, refused); before = stored(); s.rule("Q12", before - base < 256 * MIB * 1.02, f"{(before - base) // MIB} MiB are held, for a limit of 256")
        s.rule("Q12", no(r := put(s, "east:over", noise(100 * MIB), *T), "conflict") and stored() - before < MIB, (r, stored() - before))
    finally: [p.kill() for p in clients]
    for name in "over", *(f"f{i}" for i in range(len(clients))): s.do("rm", f"east:{name}", "--imports", "--yes", *T)
    s.rule("Q12", (r := put(s, "east:after", noise(100 * MIB), *T))["ok_"], r)

def guest_slots(s):
    (helper := s.home / "helper").write_text(sh(sys.executable, "-c", "import bridged_guests as b; print(b.HELPER)", cwd=REPO / "cases/lib", text=True).stdout); helper.chmod(0o755); one(s)
    settings = s.home / "e1/node/node.toml"; settings.write_text(re.sub(r"(?m)^bridge_helper = .*", f'bridge_helper = "{helper}"', settings.read_text()))
    s.stop("e1"); s.start("e1"); s.settle("east"); sh("ip", "link", "add", "br9", "type", "bridge"); s.must("network", "set", "east", "net", "--bridge", "br9")
    load(s, "east:f", {"a": {**guests.tiny("flock=write", second=bytes(MIB)), "nics": '[{ mac = "52:54:00:0a:00:01", network = "net" }]'}})
    def slot():
        s.must("launch", "east:f"); (pid,) = guests.qemus(s); (card,) = (w for w in Path(f"/proc/{pid}/cmdline").read_text().split("\0") if "virtio-net" in w); s.must("stop", "east:f", "--force"); need(lambda: not guests.qemus(s), 30, "QEMU's end"); return json.loads(card)["addr"]
    first = slot()
    for w in ["add", "east:f", "a", "third", "--size", "1MiB"], ["rm", "east:f", "a", "second", "--yes"], ["add", "east:f", "a", "fourth", "--size", "1MiB"], ["rm", "east:f", "a", "third", "--yes"]: s.must("disk", *w); s.rule("I17", slot() == first, w)
def apart(s):
    s.site("east", {"e1": "catalog,link,storage", "h": "host"}); s.site("west", {"w1": "catalog,link,storage", "g1": "host", "g2": "host"}); s.must("site", "pair", "east", "west")
    load(s, "east:f", {"a": guests.tiny("flock=write")}); s.must("launch", "east:f"); need(lambda: guests.runs(s, "east:f"), 0, "the guest"); s.must("copy", "east:f", "west")
def at_step(s, step, act):
    """Starts a live move, and acts within a few milliseconds of that step. Returns the command, or None if the step was missed."""
    p = s.begin("move", "east:f", "west", "--live", "--max-pause", "5s"); j = need(lambda: [j for j in s.must("job", "ls", "east", quiet=True)["jobs"] if j["kind"] == "move" and not j["ended"]], 30, "the job", .01)[0]["job"]
    ip, port = s.nodes["e1"]["address"].split(":"); c, key, steps = http.client.HTTPSConnection(ip, int(port) + 1, context=tls(s), timeout=90), {"Authorization": f"Bearer {token(s)}"}, {}
    while p.poll() is None:
        c.request("GET", f"/v1/jobs/{j}", headers=key); seen = json.loads(c.getresponse().read()).get("step") or ""; steps.setdefault(seen, now() - s.t0)
        if step in seen: act(); s.rec("fault", kind="at a step", steps=steps); return p
        time.sleep(.001)
    s.rec("missed", steps=steps, said=p.communicate())
def guest_no_room(s):
    s.found_pair(); load(s, "east:f", {"a": guests.tiny("flock=write")}); s.must("launch", "east:f"); need(lambda: guests.runs(s, "east:f"), 0, "the guest"); load(s, "west:big", {"a": {"root": b"x", "memory": '"1TiB"'}}); up(s, "west:big")
    s.rule("L5", no(r := s.do("move", "east:f", "west", "--live", "--max-pause", "5s"), "memory") and guests.runs(s, "east:f") and guests.boots(s) == 1, r); s.must("stop", "west:big")
    need(lambda: s.do("move", "east:f", "west", "--live", "--max-pause", "5s", timeout=200)["ok_"], 300, "the same move, with room")
def guest_absent_source(s):
    apart(s); file = Path(show(s, "east:f")["vms"][0]["console"]); p = at_step(s, "stopping", lambda: s.signal("w1", signal.SIGSTOP)); need(lambda: p, 0, "the pause"); time.sleep(1.5); s.signal("h", signal.SIGSTOP)
    before = file.stat().st_size; time.sleep(1); s.rec("moved", said=p.communicate(timeout=180)); need(lambda: p.returncode and file.stat().st_size == before, 0, "a failed move with a paused guest"); s.signal("h", signal.SIGCONT)
    s.rule("L9", until(lambda: file.stat().st_size > before + 50, 20)); s.signal("w1", signal.SIGCONT); s.rule("L9 P8", guests.runs(s, "east:f") and guests.boots(s) == 1 and until(lambda: len(guests.qemus(s)) == 1, 90))
def guest_lost_host(s):
    apart(s); (source,), theirs = guests.qemus(s), set(); n = guests.wrote(s, "east:f"); over = threading.Event()
    def watch():
        while not over.wait(.1): theirs.update(set(guests.qemus(s)) - {source})
    threading.Thread(target=watch, daemon=True).start(); p = at_step(s, "handing over", lambda: [os.kill(pid, signal.SIGSTOP) for pid in list(theirs)]); over.set(); need(lambda: p, 0, "the hand-over")
    host = need(lambda: (v := show(s, "west:f"))["home"] == "west" and v["vms"][0]["host"], 30, "west to take the guest"); need(lambda: p.poll() is None, 0, "a move that still waits"); s.stop(host); [os.kill(pid, signal.SIGKILL) for pid in theirs]
    said = json.loads(p.communicate(timeout=240)[0]); s.rec("moved", said=said); s.rule("L8", "memory was lost" in json.dumps(said), said)
    s.rule("L8 P8", guests.runs(s, "west:f") and "boot 2" in (text := guests.console(s, "west:f")) and int(re.search(r"WROTE (\d+)", text)[1]) > n and until(lambda: len(guests.qemus(s)) == 1, 60))
    s.rule("S22", until(lambda: job(s, said)["ended"], 90, 1), job(s, said)); s.rec("ended", job=job(s, said), exit=p.returncode); s.rule("L8", "memory was lost" in json.dumps(job(s, said)), job(s, said))
