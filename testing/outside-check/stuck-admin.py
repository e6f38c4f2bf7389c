#!/usr/bin/env python3
"""The clock of Kafka's own admin client steps ahead and is set right. The client must still reach every broker.

It exits with 0 if so, 1 if not, and 2 if the run could not be made. It needs what all-faults.py needs.
"""
import argparse, os, subprocess, sys, tempfile, time, traceback
from pathlib import Path

sys.dont_write_bytecode = True
from nodes import BROKERS, COORDINATORS, HERE, Cluster, addresses, isolate

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=lambda path: Path(path).resolve(), help="an unpacked release")
parser.add_argument("--seconds", type=int, nargs="+", default=[0, 45, 600, 8 * 86400], help="the steps to try; 0 is the control")
args = parser.parse_args()


def answers(cluster, seconds):
    name = COORDINATORS[0]
    clock = {"LD_PRELOAD": cluster.folder / "clock.so", "CLOCK_FILE": cluster.folder / f"{name}.clock"}
    with subprocess.Popen([HERE / "run-java", args.release, "AskAdmin", addresses(BROKERS, 0)],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=os.environ | clock) as client:
        def ask(what):
            print(what, file=client.stdin, flush=True)
            return client.stdout.readline().strip()

        if (first := ask("offsets")) != "answered":
            raise RuntimeError(first)
        cluster.set_clock(name, seconds)
        for _ in range(3):
            ask("brokers")
            time.sleep(1)
        cluster.set_clock(name, 0)
        last = ask("offsets")
    print(f"After a step of {seconds} s: {last}", flush=True)
    return last == "answered"


isolate()
with tempfile.TemporaryDirectory() as folder:
    cluster = Cluster(args.release, Path(folder), {})
    try:
        cluster.start(*BROKERS)
        cluster.command("create").check_returncode()
        code = int(not all([answers(cluster, seconds) for seconds in args.seconds]))
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        cluster.kill(*cluster.processes)
sys.exit(code)
