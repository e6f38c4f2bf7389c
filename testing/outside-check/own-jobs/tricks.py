#!/usr/bin/env python3
"""Sends records that break Tricky.java's code, and checks that each costs one record and at most 30 s."""
import argparse, sys, time
from pathlib import Path
from local import Cluster, expect, failures, within

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=Path)
parser.add_argument("folder", type=Path, help="a new folder")
parser.add_argument("steps", nargs="+", help="PLACE/TRICK, crash, surroundings, drift=crash|move, or with --old: stopped, rolling")
parser.add_argument("--old", type=Path, help="the release that builds and creates the job")
parser.add_argument("--base-port", type=int, default=7000)
parser.add_argument("--workers", default="2")
parser.add_argument("--set", action="append", default=[])
args = parser.parse_args()
cluster = Cluster(args.old or args.release, args.folder, args.base_port)
others, rounds, unanswered = [f"other{n}" for n in range(40)], 0, []


def counts(sink, field):
    values = cluster.read(sink)
    return [[int(value.split()[field]) for value in values.get(key, [])] for key in others]


def others_go_on(after, began):
    global rounds
    rounds += 1
    cluster.send("in", *(f"{key}:fine" for key in others))
    went = within(150, lambda: all(len(values) >= rounds for values in counts("second", -1)))
    expect(f"after {after}, other keys went on in {time.time() - began:.0f} s", went and time.time() - began <= 30, cluster.status())


def costs_one_record(key, step):
    """Its key goes on with the state that it had, and `status` names it."""
    place = step.split("/")[0]
    cluster.send("in", f"{key}:after")
    last = within(60, lambda: [value for value in cluster.read("second").get(key, []) if value.startswith("after")])
    wanted = {"later": "3 {} 2", "timer": "3 {} 3", "closing": "3 {} 3"}.get(place, "2 {} 2").format(key)
    expect("its key goes on", last == [f"after {wanted}"], last)
    rejects = within(20, lambda: cluster.read("tricky.rejects").get(key))
    expect("it is rejected once", rejects and len(rejects) == 1, rejects)
    named = within(10, lambda: [r for r in cluster.status()["rejected"]["latest"] if r["key"] == key and "Tricky" in str(r["stack"])])
    expect(f"status names it: {[(r['input'], r['reason']) for r in named]}", named, cluster.status()["rejected"])


def drift(how):
    """The output holds a process id, so the next owner must stop before it sends more."""
    cluster.send("in", "drifter:event/drift")
    sent = within(20, lambda: cluster.read("first").get("drifter"))
    if how == "crash":
        cluster.crash("worker")
    else:
        place = cluster.tidewater("key", "drifter", "--json").stdout
        cluster.tidewater("drain", next(name for name in cluster.pids("worker") if name in place))
    named = within(40, lambda: [p for p in cluster.status()["problems"] if "determin" in p])
    cluster.send("in", "drifter:after")
    time.sleep(5)
    expect(f"status says that the replay differs: {named}", named, cluster.status())
    expect("no more is sent", cluster.read("first")["drifter"] == sent, cluster.read("first")["drifter"])


try:
    cluster.up("--job", cluster.jar("Tricky"), "--workers", args.workers, *(f"--set={setting}" for setting in args.set))
    others_go_on("the start", time.time())
    for number, step in enumerate(args.steps):
        key, began = f"bad{number}", time.time()
        if step == "crash":
            cluster.crash("worker")
        elif step == "stopped":
            cluster.tidewater("down")
            cluster.release = args.release
            cluster.tidewater("up")
            began = time.time()
        elif step == "rolling":
            cluster.release = args.release
            cluster.restart_each(["broker", "coordinator", "worker"])
            began = time.time()
        elif step == "surroundings":
            cluster.send("in", *(f"place{n}:surroundings" for n in range(20)))
            time.sleep(3)
            seen = {values[0] for key, values in cluster.read("first").items() if key.startswith("place")}
            expect(f"all workers have the same surroundings: {seen}", len(seen) == 1 and "1,234.5 I Thu Jan 01 00:00:00 UTC" in min(seen))
        elif step.startswith("drift"):
            drift(step.split("=")[1])
            sys.exit(bool(failures))
        else:
            cluster.send("in", f"{key}:before", f"{key}:{step}")
            time.sleep(3)
            if cluster.release == args.old:
                unanswered.append((key, step))
                time.sleep(30)
                continue
            unanswered.append((key, step))
        others_go_on(step, began)
        while unanswered:
            costs_one_record(*unanswered.pop())
    time.sleep(3)
    expect("no input counts twice", counts("first", 1) == counts("second", -1) == [list(range(1, rounds + 1))] * len(others))
    expect("the windows add up", within(10, lambda: set(map(sum, counts("windows", 0))) == {rounds}), counts("windows", 0))
    cluster.verify()
    problems = [problem for problem in cluster.status()["problems"] if "evicted again and again" not in problem]
    expect("status has no problem but the restarts", not problems, problems)
finally:
    cluster.tidewater("down", check=False)
sys.exit(bool(failures))
