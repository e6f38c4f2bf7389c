#!/usr/bin/env python3
"""Aims at two rules, under the fleet job's load and beside a producer that counts what Kafka confirms.

With `clocks`, each broker's clock is ahead in turn, and then each is killed and started. With `cut`, a broker is paused again and
again, which resembles a queue of new connections, while a worker is cut off from another broker.
With `stay`, a worker stays cut off from a broker, and must get bins only once it reaches that again.
It exits with 1 if a confirmed record is lost, that worker is not evicted, the job does not recover, or `verify` fails.
Its arguments are an unpacked release and those faults. It needs confluent_kafka, and what all-faults.py needs.
"""
import itertools, shutil, signal, subprocess, sys, tempfile, threading, time
from collections import Counter
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[2] / "experiments/restores"))
from nodes import BROKERS, COORDINATORS, WORKERS, Cluster, addresses, isolate, wait_for
from rig import records, say

CONFIG, PATIENCE = {"bootstrap.servers": addresses(BROKERS, 0), "log_level": 0}, 180


def expect(what, test):
    since = time.monotonic()
    if not wait_for(test, PATIENCE):
        sys.exit(f"Not within {PATIENCE} s: {what}.\n{cluster.command('status').stdout}The logs are in {folder}")
    say(f"After {time.monotonic() - since:.0f} s {what}.")


def is_well():
    status = cluster.api("status")
    return status and status["running"] and not status["binsWaiting"] and not status["problems"] and all(
        worker["alive"] and worker["lagMs"] < 2000 for worker in status["workers"])


def logged(names, *words):
    lines = [line for name in names for line in (folder / "logs" / f"{name}.log").read_text().splitlines()]
    return [line for line in lines if all(word in line for word in words)]


def produce():
    producer, numbers = Producer(CONFIG | {"enable.idempotence": True, "max.in.flight": 1}), itertools.count()
    while not is_over.wait(0.02):
        producer.produce("numbers", str(next(numbers)), on_delivery=lambda error, record: error or confirmed.add(record.value()))
        producer.poll(0)
    producer.flush(60)


def set_clocks_back():
    for name in reversed(BROKERS):
        cluster.set_clock(name, 3600)
        time.sleep(3)
        cluster.set_clock(name, 0)
    admin = AdminClient(CONFIG)
    partitions = lambda: [each for topic in admin.list_topics(timeout=PATIENCE).topics.values() for each in topic.partitions.values()]
    for name in BROKERS:
        expect("all brokers are in sync", lambda: all(len(each.isrs) == len(each.replicas) for each in partitions()))
        cluster.kill(name)
        before = len(confirmed)
        expect("Kafka confirms records", lambda: len(confirmed) > before + 500)
        cluster.start(name)


def cut_beside_pauses():
    evictions = lambda: logged(COORDINATORS, "Evicting worker-0")
    before, lags = len(evictions()), []

    def pause():
        cluster.signal(signal.SIGSTOP, "broker-0")
        time.sleep(1.5)
        cluster.signal(signal.SIGCONT, "broker-0")
        lags.append(max((worker["lagMs"] for worker in (cluster.api("status") or {}).get("workers", [])), default=0))
        return len(evictions()) > before

    cluster.command("rebalance", "--wait", timeout=PATIENCE).check_returncode()
    with cluster.cut("worker-0", ["broker-1"], ["in", "out"]):
        expect("the worker that is cut off is evicted", pause)
    say(f"{max(evictions())}\nThe largest lag was {max(lags)} ms.")


def stay_cut_off():
    bins = lambda: [worker["bins"] for worker in (cluster.api("status") or {}).get("workers", []) if worker["name"] == "worker-1"]
    with cluster.cut("worker-1", ["broker-1"], ["in", "out"]):
        expect("the worker that is cut off has no bins", lambda: bins() == [0])
        plans = cluster.command("plan", "list").stdout.count("\n")
        if wait_for(lambda: any(bins()), 45) or cluster.command("plan", "list").stdout.count("\n") > plans:
            sys.exit(f"It was offered bins while it was cut off. The logs are in {folder}")
        expect("status names the broker", lambda: "cannot reach the broker at" in cluster.command("status").stdout)
    expect("it has bins again", lambda: any(bins()))


isolate()
folder, confirmed, is_over = Path(tempfile.mkdtemp(prefix="restarts-and-queues-")), set(), threading.Event()
cluster = Cluster(Path(sys.argv[1]).resolve(), folder, {"durability": "replicated", "bins": 24, "standbys": 0})
try:
    cluster.start(*BROKERS)
    cluster.command("create").check_returncode()
    admin = AdminClient(CONFIG)
    admin.create_topics([NewTopic("numbers", 3, 3, config={"min.insync.replicas": "2"})])["numbers"].result()
    cluster.start(*COORDINATORS, *WORKERS)
    expect("the job runs", is_well)
    cluster.processes["load"] = subprocess.Popen(
        [cluster.release / "bin/tidewater", "load", "--config", cluster.config, "--rate", "200", "--vehicles", "2000", "--duration", "30m"],
        stdout=open(folder / "logs/load.log", "w"), stderr=subprocess.STDOUT)
    (counter := threading.Thread(target=produce, daemon=True)).start()
    expect("events arrive", lambda: any(worker["eventsPerSecond"] for worker in (cluster.api("status") or {}).get("workers", [])))
    for fault in sys.argv[2:]:
        {"clocks": set_clocks_back, "cut": cut_beside_pauses, "stay": stay_cut_off}[fault]()
        expect("the job has recovered", is_well)
    if cluster.kill("load"):
        sys.exit(f"The load has stopped. The logs are in {folder}")
    is_over.set()
    counter.join()
    held = Counter(record.value() for record in records(CONFIG["bootstrap.servers"], "numbers"))
    wrong, verdict = [number for number in confirmed if held[number] != 1], cluster.command("verify")
    say(f"{len(wrong)} of {len(confirmed)} confirmed records are not in the log exactly once.\n{verdict.stdout}")
    if wrong or verdict.returncode:
        sys.exit(f"The logs are in {folder}")
finally:
    cluster.kill(*cluster.processes)
shutil.rmtree(folder)
