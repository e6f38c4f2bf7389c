#!/usr/bin/env python3
"""well.py CONFIG   waits three minutes at most until the job runs with no problem or lag, and every replica is in sync."""
import json, os, subprocess, sys, time, urllib.request
from pathlib import Path

settings = dict(line.split(" = ", 1) for line in Path(sys.argv[1]).read_text().splitlines() if " = " in line)


def status():
    for address in settings["api"].split(","):
        request = urllib.request.Request(f"{address}/api/status", headers={"Authorization": f"Bearer {os.environ['TIDEWATER_TOKEN']}"})
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=3))
        except OSError:
            pass


def complaints(now):
    if not now:
        return ["no leader answers"]
    listing = subprocess.run(["kcat", "-b", settings["kafka"], "-LJ", "-m", "3"], capture_output=True, text=True)
    if listing.returncode:
        return ["no broker answers"]
    return (["not running"] * (not now["running"]) + now["problems"]
            + [f"{w['name']} is down or lags" for w in now["workers"] if not w["alive"] or w["lagMs"] > 5000]
            + [f"{topic['topic']} is not in sync" for topic in json.loads(listing.stdout)["topics"]
               if any(len(partition["isrs"]) < 3 for partition in topic["partitions"])])


began, good = time.time(), 0
while good < 3:
    found = complaints(now := status())
    good = 0 if found else good + 1
    if found and time.time() > began + 180:
        sys.exit(f"FAILED: not well after three minutes: {str(found)[:1500]}")
    time.sleep(1)
print(f"ok: well after {time.time() - began:.0f} s; store {now.get('store')}")
