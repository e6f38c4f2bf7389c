#!/usr/bin/env python3
"""Damages the store of a local cluster whose input is trimmed, and then drains or kills a worker.

  run.py TIDEWATER NEW_DIR BASE_PORT CASE... [--s3 S3_URL FILER_URL]

A case is lose, flip or back, then + and drain, kill or wait. `lose` and `flip` strike the oldest large pack of each
writer, and `back` puts the store back by 25 s. With --s3, the store is SeaweedFS, and is damaged through its filer.
Exits with 1 unless every case recovers and `verify` passes.
"""
import argparse, json, os, re, subprocess, sys, time, urllib.error, urllib.request
from pathlib import Path

parser = argparse.ArgumentParser()
for name in "tidewater", "dir", "port":
    parser.add_argument(name)
parser.add_argument("cases", nargs="+")
parser.add_argument("--s3", nargs=2)
args = parser.parse_args()
VICTIM, CASE_SECONDS, PATIENCE = "worker-0", 45, 90


class Directory:
    root = Path(args.dir, "store")

    def sizes(self):
        files = {}
        for path in self.root.glob("lane-*/*"):
            try:
                files[str(path.relative_to(self.root))] = path.stat().st_size
            except FileNotFoundError:
                pass
        return files

    def get(self, name): return (self.root / name).read_bytes()
    def put(self, name, data): (self.root / name).write_bytes(data)
    def delete(self, name): (self.root / name).unlink(missing_ok=True)


class Filer:
    def call(self, method, name, data=None):
        headers = {"Accept": "application/json", "Content-Type": "application/octet-stream"}
        try:
            return urllib.request.urlopen(urllib.request.Request(f"{args.s3[1]}/{name}", data, headers, method=method)).read()
        except urllib.error.HTTPError as error:
            raise FileNotFoundError(name) if error.code == 404 else error

    def entries(self, folder):
        return {e["FullPath"].rsplit("/", 1)[1]: e.get("FileSize", 0) for e in json.loads(self.get(folder + "?limit=10000"))["Entries"] or []}

    def sizes(self):
        return {f"{lane}/{name}": size for lane in self.entries("") if lane.startswith("lane-") for name, size in self.entries(lane + "/").items()}

    def get(self, name): return self.call("GET", name)
    def put(self, name, data): self.call("PUT", name, data)
    def delete(self, name): self.call("DELETE", name)


store = Filer() if args.s3 else Directory()


def command(*words): return [args.tidewater, *words, "--dir", args.dir]
def run(*words): return subprocess.run(command(*words), check=True, stdout=subprocess.PIPE, text=True).stdout
def status(): return json.loads(run("status", "--json"))
def bins(now): return next(worker["bins"] for worker in now["workers"] if worker["name"] == VICTIM)
def is_calm(now): return now["running"] and not now["problems"] and not now["movesPending"]


def until(condition):
    start = time.time()
    while not condition(now := status()):
        if time.time() - start > PATIENCE:
            sys.exit(f"  not within {PATIENCE} s: {now['problems']}")
        time.sleep(0.3)
    return time.time() - start


def oldest_large_packs():
    oldest = {}
    for name, size in store.sizes().items():
        match = re.fullmatch(r"(lane-0-\d+/w\d+)-s(\d+)-\d+\.pack", name)
        if match and size > 100_000:
            oldest[match[1]] = min(oldest.get(match[1], (sys.maxsize, "")), (int(match[2]), name))
    return [name for _, name in oldest.values()]


def read_all(names):
    for name in names:
        try:
            yield name, store.get(name)
        except FileNotFoundError:
            pass


def damage(kind):
    if kind == "back":
        backup = dict(read_all(name for name in store.sizes() if not name.endswith(".tmp")))
        time.sleep(25)
        now = store.sizes().keys()
        for name in backup.keys() - now:
            store.put(name, backup[name])
        names = now - backup.keys()
    else:
        names = oldest_large_packs()
    if kind == "flip":
        for name, data in read_all(names):
            data = bytearray(data)
            data[::4096] = bytes(byte ^ 1 for byte in data[::4096])
            store.put(name, bytes(data))
    else:
        for name in names:
            store.delete(name)
    return len(names)


def play(case):
    kind, then = case.split("+")
    before = status().get("store", {}).get("foundFiles", 0)
    pid = next(node["pid"] for node in json.load(open(f"{args.dir}/cluster.json"))["nodes"] if node["name"] == VICTIM)
    print(f"{case}: {damage(kind)} files", flush=True)
    if then == "drain":
        run("drain", VICTIM)
        print(f"  drained after {until(lambda now: bins(now) == 0):.1f} s")
        run("undrain", VICTIM)
    elif then == "kill":
        os.kill(pid, 9)
        time.sleep(10)
        print("  while it is down:", *status()["problems"][:3], sep="\n    ")
        run("node", "start", VICTIM)
        print(f"  calm {until(is_calm):.1f} s after its start")
    else:
        print(f"  found and gone after {until(lambda now: now['store']['foundFiles'] > before and is_calm(now)):.1f} s")
    until(is_calm)
    run("rebalance", "--wait")
    print(" ", status().get("store"), flush=True)
    time.sleep(6)


seconds = 50 + CASE_SECONDS * len(args.cases)
settings = ["input-retention=15s", "checkpoint-interval=2s", "cleanup-interval=3s"]
run("up", "--base-port", args.port, "--workers", "3", "--coordinators", "1", "--lanes", "2", "--bins", "32",
    "--worker-memory", "400m", "--param", "window=5s", *[word for each in settings for word in ("--set", each)],
    *(["--store", args.s3[0]] if args.s3 else []))
verify = subprocess.Popen(command("verify", "--follow", f"{seconds}s", "--patience", "90s"))
load = subprocess.Popen(command("load", "--rate", "1000", "--vehicles", "5000", "--state", "200m", "--prefill", "--duration", f"{seconds - 10}s"),
                        stdout=subprocess.DEVNULL)
try:
    time.sleep(40)
    for case in args.cases:
        play(case)
    print("Load was still running:", load.poll() is None)
    print(run("status"), flush=True)
    sys.exit(verify.wait())
finally:
    verify.kill()
    load.kill()
    run("down")
