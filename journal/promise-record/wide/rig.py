"""Sites in a network namespace of their own, and a record of every request, answer and rule."""
import json, os, re, shutil, signal, subprocess, sys, threading, time, traceback, uuid
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from nbd import Disk, NbdError
from partitioned_sites import ALL, PartitionedSites
from verdict import enter_namespace, need, until
MIB, now = 1 << 20, time.time
os.environ["TOKIO_WORKER_THREADS"] = "2"

class Reply(dict):
    def __missing__(self, key): return None
class Rig(PartitionedSites):
    def __init__(s, name):
        super().__init__(); s.name, s.t0, s.lock, s.bad, s.count, s.may_exit = name, now(), threading.Lock(), [], 0, set()
        s.out = Path(os.environ.get("OUT", "records")).resolve() / name; shutil.rmtree(s.out, ignore_errors=True); s.out.mkdir(parents=True)
        s.file = open(s.out / "record", "w", buffering=1)
    def rec(s, e, **f):
        with s.lock: s.file.write(json.dumps({"e": e, "t": round(now() - s.t0, 3), **f}, default=str) + "\n")
    def rule(s, ids, holds, saw=""):
        line = sys._getframe(1).f_lineno; s.count += 1; s.rec("rule", ids=ids, holds=bool(holds), line=line, **({} if holds else {"saw": str(saw)[:3000]}))
        if not holds: s.bad.append(f"{ids} (line {line}, {now() - s.t0:.1f} s): {str(saw)[:600]}")
        return bool(holds)
    def begin(s, *w, env={}):
        return subprocess.Popen([s.program, *map(str, w), "--json"], env={**s.env, **env}, cwd=s.home, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    def do(s, *w, timeout=90, quiet=False, env={}):
        """The reply, with `ok_` and `exit_` added."""
        t0, p = now(), s.begin(*w, env=env)
        try:
            text, err = p.communicate(timeout=timeout)
            try: out = json.loads(text, object_hook=Reply)
            except ValueError: out = Reply(code="no json", error=(text + err)[-600:])
        except subprocess.TimeoutExpired: p.kill(); p.communicate(); out = Reply(code="no answer", error="")
        out.update(ok_=p.returncode == 0, exit_=p.returncode, took_=now() - t0)
        if not quiet: s.rec("cmd", w=[*map(str, w)], t0=round(t0 - s.t0, 3), out=out)
        return out
    def must(s, *w, **more):
        out = s.do(*w, **more)
        if not out["ok_"]: raise RuntimeError(f"{w}: {out}")
        return out
    def of(s, site): return [n for n, it in s.nodes.items() if it["site"] == site]
    def sever(s, x="east", y="west", table="cut"): s.rec("fault", kind="cut", sites=[x, y]); s.cut(s.of(x), s.of(y), table)
    def stop(s, *names, **how): s.rec("fault", kind="kill", nodes=names); super().stop(*names, **how)
    def file_of(s, name, vms):
        """Writes a flock file. A VM's disks are bytes, and its other keys are TOML text."""
        lines, folder = [f'name = "{name}"'], s.home / f"in-{uuid.uuid4().hex[:8]}"; folder.mkdir()
        for vm, disks in vms.items():
            for d, data in disks.items():
                if not isinstance(data, str): (folder / f"{vm}-{d}.raw").write_bytes(data)
            lines += ["[[vm]]", f'name = "{vm}"', "disks = [" + ", ".join(f'{{ name = "{d}", image = "{vm}-{d}.raw", format = "raw" }}' for d, v in disks.items() if not isinstance(v, str)) + "]"]
            lines += [f"{k} = {v}" for k, v in disks.items() if isinstance(v, str)]
        (folder / "f.toml").write_text("\n".join(lines) + "\n"); return folder / "f.toml"
    def images(s, name, *flags, timeout=90):
        """{vm: {disk: bytes}}, or the failure's text."""
        out = s.home / f"out-{uuid.uuid4().hex[:8]}"; r = s.do("export", name, out, *flags, timeout=timeout); got = {}
        for p in out.glob("*/*.raw"): got.setdefault(p.parent.name, {})[p.stem] = p.read_bytes()
        shutil.rmtree(out, ignore_errors=True); return got if r["ok_"] else f"{r['code']}: {r['error']}"
    def play(s, work):
        status = 0
        try: work(s)
        except Exception: status = 2; s.rec("harness", why=traceback.format_exc()); why = traceback.format_exc()[-900:]
        for n, it in s.nodes.items():
            if it["process"] and (s.home / n / "log").exists():
                s.rule("S22", "panicked" not in s.log(n) and (s.exit_status(n) in (None, -9, -15, 0) or n in s.may_exit), f"{n} exited with {s.exit_status(n)}: {s.log(n)[-500:]}")
                (s.out / f"{n}.log").write_text("".join(l for l in s.log(n).splitlines(True) if s.bad or status or " INFO " not in l))
        s.close()
        print(s.name, "BAD" if s.bad else "HARNESS" if status else "ok", f"{s.count} checks, {now() - s.t0:.0f} s", *(f"\n    {b}" for b in s.bad[:8]), "\n    " + why if status else "", flush=True)
        os._exit(1 if s.bad else status)
