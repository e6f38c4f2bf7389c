#!/usr/bin/env python3
"""Sets a broker's clock two days ahead and then right, and then kills and starts another: for each, and for all at once.

It exits with 1 unless just the running brokers come into sync after each step.
Its argument is an unpacked release. It needs kcat, and what all-faults.py needs.
"""
import json, shutil, subprocess, sys, tempfile, time
from pathlib import Path

sys.dont_write_bytecode = True
from nodes import BROKERS, Cluster, addresses, isolate, wait_for

PATIENCE = 90
ALL = [0, 1, 2]


def in_sync(asked):
    """The brokers that this one takes to be in sync for every partition."""
    answer = subprocess.run(["kcat", "-LJ", "-m", "3", "-b", addresses([asked], 0)], capture_output=True)
    partitions = [] if answer.returncode else [each for topic in json.loads(answer.stdout)["topics"] for each in topic["partitions"]]
    return [broker for broker in ALL if partitions and all({"id": broker} in each["isrs"] for each in partitions)]


def settle(step, running=BROKERS):
    since, ids = time.monotonic(), [BROKERS.index(name) for name in running]
    if not wait_for(lambda: all(in_sync(name) == ids for name in running), PATIENCE):
        sys.exit(f"{step}: after {PATIENCE} s the brokers take {list(map(in_sync, BROKERS))} to be in sync. The logs are in {folder}")
    print(f"{step}: {ids} are in sync after {time.monotonic() - since:.0f} s", flush=True)


def set_clocks(names, seconds, lasting):
    for name in names:
        cluster.set_clock(name, seconds)
    time.sleep(lasting)


isolate()
folder = Path(tempfile.mkdtemp(prefix="clocks-set-right-"))
cluster = Cluster(Path(sys.argv[1]).resolve(), folder, {})
try:
    cluster.start(*BROKERS)
    cluster.command("create").check_returncode()
    settle("the start")
    for stepped in [[name] for name in BROKERS] + [BROKERS]:
        set_clocks(stepped, 2 * 86400, lasting=4)
        set_clocks(stepped, 0, lasting=20)
        settle(f"{stepped} set right")
        victim = BROKERS[(BROKERS.index(stepped[0]) + 1) % len(BROKERS)]
        cluster.kill(victim)
        settle(f"{victim} killed", [name for name in BROKERS if name != victim])
        cluster.start(victim)
        settle(f"{victim} started")
finally:
    cluster.kill(*cluster.processes)
print("Restarts:", sum(log.read_text().count("Starting again") for log in (folder / "logs").iterdir()))
shutil.rmtree(folder)
