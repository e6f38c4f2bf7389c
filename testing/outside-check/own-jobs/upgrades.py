#!/usr/bin/env python3
"""Upgrades Wallets.java while it has state and open windows, and checks that state after a crash."""
import argparse, sys, time
from pathlib import Path
from local import Cluster, expect, failures, within

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=Path)
parser.add_argument("folder", type=Path, help="a new folder")
parser.add_argument("--base-port", type=int, default=7000)
args = parser.parse_args()
cluster, keys = Cluster(args.release, args.folder, args.base_port), [f"key{n}" for n in range(20)]


def pay(shop):
    cluster.send("payments", *(key + ':{"amount":0.10000000000000000001,"at":"2030-01-01T00:00:00.000000001Z"%s}' % shop for key in keys))


try:
    cluster.up("--job", cluster.jar("Wallets"), "--workers=2")
    for old, new in ("long balance", "long credit"), ("long balance", "double balance"), ("Instant last", "Object last"):
        refusal = cluster.tidewater("upgrade", "--job", cluster.jar("Wallets", old, new), "--dry-run", check=False)
        expect(f"`{new}` for `{old}` is refused", refusal.returncode == 1, refusal.stdout)
    jar = cluster.jar("Wallets", "// A new field goes here.", "private String note;")
    time.sleep(-time.time() % 60)
    pay(',"shop":"z"')
    pay("")
    cluster.tidewater("upgrade", "--job", jar, "--param=weight=100", "--param=life=3s", "--wait")
    pay(',"shop":"a"')
    cluster.crash("worker")
    pay("")
    common = "Plain[balance=9007199254740993] 2030-01-01T00:00:00.000000001Z false"
    wanted = [f"0.20000000000000000002 {{z=1, none=1}} {common}", f"0.30000000000000000003 {{z=1, none=1, a=1}} {common}"]
    expect("state is exact, and the new time to live reaches old values",
           within(30, lambda: [cluster.read("wallets").get(key, [])[2:] for key in keys] == [wanted] * 20), cluster.read("wallets"))
    for sink, totals in ("own", dict.fromkeys(keys, 202)), ("together", {"all": 4040}):
        expect(f"each version weighs its own inputs in `{sink}`",
               within(90, lambda: {key: sum(map(int, sums)) for key, sums in cluster.read(sink).items()} == totals), cluster.read(sink))
    cluster.verify()
finally:
    cluster.tidewater("down", check=False)
sys.exit(bool(failures))
