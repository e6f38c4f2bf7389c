#!/usr/bin/env python3
"""A broker's answer to a producer is lost, and its clock steps ahead before the retry. The record must be logged once.

It exits with 0 if so, 1 if not, and 2 if the run could not be made. It needs what all-faults.py needs.
"""
import argparse, subprocess, sys, tempfile, time, traceback
from pathlib import Path

sys.dont_write_bytecode = True
from nodes import BROKERS, HERE, Cluster, addresses, isolate, nft_table

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=lambda path: Path(path).resolve(), help="an unpacked release")
parser.add_argument("--days", type=int, nargs="+", default=[0, 2, 8], help="the steps to try; 0 is the control")
parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of the cluster")
args = parser.parse_args()


def copies(cluster, days):
    sender = cluster.processes["sender"] = subprocess.Popen(
        [HERE / "run-java", args.release, "SendOnce", addresses(BROKERS, 0)],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    leader = BROKERS[int(sender.stdout.readline())]
    nft_table("answers", "input", ["ct mark 0 tcp sport 7010-7012 drop"])
    print(file=sender.stdin, flush=True)
    time.sleep(1)
    cluster.set_clock(leader, days * 86400)
    time.sleep(4)
    cluster.set_clock(leader, 0)
    subprocess.run(["nft", "delete", "table", "ip", "answers"], check=True)
    count = int(sender.stdout.readline())
    print(f"After a step of {days} days, the log has the record {count} times.", flush=True)
    return count


isolate()
with tempfile.TemporaryDirectory() as folder:
    # Kafka looks for expired producers every ten minutes. This only spares the wait for that moment.
    settings = {"broker.producer.id.expiration.check.interval.ms": 1000} | dict(s.split("=", 1) for s in args.set)
    cluster = Cluster(args.release, Path(folder), settings)
    try:
        cluster.start(*BROKERS)
        cluster.command("create").check_returncode()
        code = int({copies(cluster, days) for days in args.days} != {1})
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        cluster.kill(*cluster.processes)
sys.exit(code)
