#!/usr/bin/env python3
"""Sets a broker's clock two days ahead and then right, and then kills and starts another: for each, and for all at once.
Then it steps two clocks while the third broker is down, and pauses each of the two, so that they need an election.

It exits with 1 unless just the running brokers come into sync after each step.
Its argument is an unpacked release. It needs kcat, confluent_kafka, and what all-faults.py needs.
"""
import json, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path

from confluent_kafka.admin import AdminClient, NewTopic

sys.dont_write_bytecode = True
from nodes import BROKERS, Cluster, addresses, isolate, wait_for

PATIENCE = 90
ALL = [0, 1, 2]
SOURCE = "fleet.telemetry"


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


def creates_topic(running):
    """That takes a leader among the controllers. The topic is deleted again, since it lacks the absent broker."""
    admin, name = AdminClient({"bootstrap.servers": addresses(running, 0), "log_level": 0}), "probe"
    admin.create_topics([NewTopic(name, 1, len(running))], request_timeout=5)[name].exception()
    return admin.delete_topics([name], request_timeout=5)[name].exception() is None


def check_stamps():
    """All clocks are right again, and so must be the time that each of the source's partitions gives a record."""
    kcat = lambda *words, **more: subprocess.check_output(["kcat", "-b", addresses(BROKERS, 0), *words], text=True, timeout=PATIENCE, **more)
    kcat("-P", "-t", SOURCE, "-K:", input="".join(f"{key}:x\n" for key in range(100)))
    stamps = [int(stamp) / 1000 for stamp in kcat("-C", "-t", SOURCE, "-eq", "-f", "%T\n").split()]
    if len(stamps) != 100 or any(abs(stamp - time.time()) > 2 * PATIENCE for stamp in stamps):
        sys.exit(f"At {time.time():.0f} s, the records have the times {sorted(set(stamps))}")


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
    away, *two = BROKERS
    cluster.kill(away)
    settle(f"{away} killed", two)
    set_clocks(two, 4 * 86400, lasting=4)
    set_clocks(two, 0, lasting=2)
    for name in two:
        cluster.signal(signal.SIGSTOP, name)
        time.sleep(6)
        cluster.signal(signal.SIGCONT, name)
        if not wait_for(lambda: creates_topic(two), PATIENCE):
            sys.exit(f"{name} paused: after {PATIENCE} s the controllers still create no topic. The logs are in {folder}")
        settle(f"{name} paused", two)
    cluster.start(away)
    settle(f"{away} started")
    check_stamps()
finally:
    cluster.kill(*cluster.processes)
shutil.rmtree(folder)
