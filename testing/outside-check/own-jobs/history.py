#!/usr/bin/env python3
"""Gives Bridged.java two days of history while workers are killed, and then changes its topics. Compares with a model."""
import argparse, random, sys, time
from collections import Counter
from pathlib import Path
from local import Cluster, expect, failures, run, within

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=Path)
parser.add_argument("folder", type=Path, help="a new folder")
parser.add_argument("--seed", type=int, required=True)
parser.add_argument("--base-port", type=int, default=7000)
parser.add_argument("--set", action="append", default=[])
args = parser.parse_args()
rng, HOUR = random.Random(args.seed), 3_600_000
args.folder.mkdir()
host, cluster = (Cluster(args.release, args.folder / name, args.base_port + 50 * n) for n, name in enumerate(["kafka", "job"]))
cluster.kafka = host.kafka
addresses, found, times = {}, {}, {}


def topics(*lines):
    run(Path(__file__).parent.parent / "run-java", args.release, "own-jobs/Topics", host.kafka, input="\n".join(lines))


def visit(key, at, partition):
    found.setdefault(key, []).append(f"at{at} {addresses.get(key, 'null')}")
    return f"send visits {partition} {at} {key} at{at}"


def history():
    """The last partition of each topic stays idle. A few visits are dated 2099."""
    end = int(time.time()) * 1000 // HOUR * HOUR - HOUR
    for at in sorted(rng.sample(range(end - 48 * HOUR, end), 300_000)):
        number = int(3000 * rng.random() ** 2)
        key = f"key{number}"
        if rng.random() < 0.3:
            addresses[key] = f"street{at}" if rng.random() < 0.8 else "null"
            yield f"send addresses {rng.randrange(2)} {at} {key} {addresses[key]}".removesuffix(" null")
        else:
            times.setdefault(key, []).append(at)
            yield visit(key, at, rng.randrange(3))
        if rng.random() < 0.00002:
            yield f"send visits {rng.randrange(3)} 4070908800000 misdated at2099"


def sessions(ats):
    starts = [n for n in range(len(ats)) if n == 0 or ats[n] - ats[n - 1] >= HOUR // 2]
    return [str(end - start) for start, end in zip(starts, starts[1:] + [len(ats)])]


def holds(what, sink, wanted):
    def differences():
        got = cluster.read(sink)
        return [(key, got.get(key), values) for key, values in wanted.items() if got.get(key, []) != values]

    expect(f"{what}: {sum(map(len, wanted.values()))} in {sink}", within(120, lambda: not differences()), differences()[:1])


def goes_on(after, partition):
    topics(*(visit(f"key{n}", "now", partition) for n in range(300)))
    holds(f"after {after}", "found", found)


try:
    host.up("--job", host.jar("Tricky"), "--workers=1")
    topics("make addresses 3", "make visits 4", *history())
    cluster.up("--job", cluster.jar("Bridged"), "--workers=3", "--kafka", host.kafka, *(f"--set={setting}" for setting in args.set))
    cluster.crash("worker-1")
    cluster.tidewater("drain", "worker-0")
    cluster.crash("worker-2")
    cluster.tidewater("undrain", "worker-0")
    holds("history", "found", found)
    holds("history", "sessions", {key: sessions(ats) for key, ats in times.items()})
    holds("history", "hours", {key: [f"{start} {n}" for start, n in Counter(at // HOUR * HOUR for at in ats).items()] for key, ats in times.items()})
    goes_on("history", 3)
    topics("grow visits 6", "grow found 5")
    goes_on("partitions were added", 5)
    cluster.verify()
    topics("empty visits 6", "empty addresses 3")
    cluster.crash("worker")
    goes_on("the bridged topics were emptied, and a crash", 4)
    cluster.verify()
    cluster.tidewater("down")
    topics("empty found 5", "empty sessions 2", "empty hours 2")
    found.clear()
    cluster.tidewater("up")
    goes_on("a stop in which the sinks were emptied", 0)
    expect("status has no problem", not cluster.status()["problems"], cluster.status())
finally:
    for each in cluster, host:
        each.tidewater("down", check=False)
sys.exit(bool(failures))
