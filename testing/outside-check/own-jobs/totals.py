#!/usr/bin/env python3
"""Loads Totals.java while bins move, workers fail and its merge comes and goes. Checks that the totals add up."""
import argparse, os, random, sys, threading, time
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from local import Cluster, expect, failures, run, within

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=Path)
parser.add_argument("folder", type=Path, help="a new folder")
parser.add_argument("--seed", type=int, required=True)
parser.add_argument("--old", type=Path, help="the release that builds and creates the job")
parser.add_argument("--base-port", type=int, default=7000)
parser.add_argument("--set", action="append", default=[])
args = parser.parse_args()
cluster, rng, over, sent = Cluster(args.old or args.release, args.folder, args.base_port), random.Random(args.seed), threading.Event(), 0


def load(rng):
    global sent
    while not over.wait(0.2):
        cluster.send("pings", *(f"key{int(3000 * rng.random() ** 2)}:ping" for _ in range(1000)))
        sent += 1000


def strike():
    name, pid = rng.choice(list(cluster.pids("worker").items()))
    cluster.tidewater("move", f"{rng.randrange(16)}-{rng.randrange(16, 32)}", "--to", name, check=False)
    cluster.tidewater("rebalance", "--start=+2s", check=False)
    time.sleep(-time.time() % 1 + rng.uniform(0, 0.02))
    if rng.random() < 0.5:
        cluster.crash(name)
    else:
        os.kill(pid, SIGSTOP)
        time.sleep(rng.uniform(0.5, 3))
        os.kill(pid, SIGCONT)


def numbers(sink):
    return [int(value) for values in cluster.read(sink).values() for value in values]


def totals_in(exchange):
    """Only a total has a key and a value that begins with 2."""
    heads = run("kcat", "-C", "-b", cluster.kafka, "-t", f"totals.exchange.{exchange}", "-eq", "-f", r"\n<%K>%s", errors="replace").stdout
    return sum(heads.count(f"\n<{length}>\x02") for length in range(1, 9))


sender = threading.Thread(target=load, args=(random.Random(args.seed + 1),))
try:
    cluster.up("--job", cluster.jar("Totals"), "--workers=3", *(f"--set={setting}" for setting in args.set))
    sender.start()
    if args.old:
        cluster.release = args.release
        cluster.restart_each(["worker", "coordinator"])
    for merge in ".withMerge(Long::sum)", "", ".withMerge(Long::sum)":
        cluster.tidewater("upgrade", "--job", cluster.jar("Totals", "/* merge */", merge))
        for _ in range(4):
            strike()
    cluster.tidewater("upgrade", "--job", cluster.jar("Totals", "/* merge */", ".withMerge(Math::max)"))
    time.sleep(15)  # The wrong merge begins after 5 s, and must change no sum.
    over.set()
    sender.join()
    expect(f"all {sent} pings are counted", within(60, lambda: sum(numbers("each")) == sent), sum(numbers("each")))
    each = numbers("each")
    expect(f"each of {len(each)} counts is in three windows", within(30, lambda: sum(numbers("windows")) == 3 * len(each)), sum(numbers("windows")))
    expect("the sums lack only the counts of 13", sum(numbers("sums")) == sent - 13 * each.count(13), sum(numbers("sums")))
    expect(f"those {each.count(13)} are rejected", sum(map(len, cluster.read("totals.rejects").values())) == each.count(13) > 0)
    expect(f"totals were sent for count(): {(found := totals_in('all'))}", found)
    if not args.old:
        expect(f"none were sent for the job's own merge: {(found := totals_in('kinds'))}", not found)
    cluster.verify()
finally:
    over.set()
    cluster.tidewater("down", check=False)
sys.exit(bool(failures))
