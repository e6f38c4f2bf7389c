"""Faults that all-faults.py aims at one mechanism. Each scene reads the ledgers with kcat, only to know when to strike."""
import contextlib, json, os, shutil, subprocess, threading, time
from signal import SIGCONT, SIGSTOP

from nodes import BROKERS, WORKERS, addresses

PATIENCE = 120  # The seconds within which the manual has output resume after a repair.
# With these, a standby's pin moves after about half a minute, and a worker's cache is as small as it can be.
SETTINGS = {"repinned": {"checkpoint-interval": "100ms", "worker-memory": "256m"}, "demoted": {}}


@contextlib.contextmanager
def ledgers(job="fleet"):
    """Yields a list that grows by the ledgers' records other than marks, each with its "partition"."""
    records = []
    with subprocess.Popen(["kcat", "-Cqu", "-b", addresses(BROKERS, 0), "-t", f"{job}.ledger", "-f", r"%p %s\n"],
                          stdout=subprocess.PIPE) as kcat:
        def read():
            for line in kcat.stdout:
                with contextlib.suppress(ValueError):  # A large summary is gzipped.
                    partition, record = line.split(b" ", 1)
                    if not record.startswith(b'{"type":"Marked"'):
                        records.append(json.loads(record) | {"partition": int(partition)})

        reader = threading.Thread(target=read)
        reader.start()
        try:
            yield records
        finally:
            kcat.kill()
            reader.join()


def until(what, test):
    deadline = time.time() + PATIENCE
    while not (result := test()):
        if time.time() > deadline:
            raise TimeoutError(f"waited in vain for {what}")
        time.sleep(0.002)
    return result


def first(records, start, kind, test=lambda _: True):
    """Waits for a record of some kind at an index from `start` on."""
    return until(kind, lambda: [record for record in records[start:] if record["type"] == kind and test(record)])[0]


def restart(run, *names):
    time.sleep(2)
    run.cluster.start(*names)
    until("the job to settle", lambda: time.sleep(1) or run.settled())
    run.cluster.api("rebalance", "POST")
    until("standbys", lambda: time.sleep(1) or run.settled() and (run.status() or {}).get("binsWithoutStandby") == 0)


def repinned(run, records):
    """Kills an owner once its standbys' pins have moved, and strikes a successor as it begins to upload."""
    cluster, rng = run.cluster, run.random("repinned")
    for how in "kill", "wipe", "spoil", "wipe all", "spoil first":
        start = len(records)
        moved = until("a pin to move", lambda: time.sleep(0.5) or [
            record for record in records[start:] if record["type"] == "Repinned" and record["partition"] <= 4])[0]
        writer, lane = moved["writer"], moved["partition"] - 1
        name = {record["writer"]["id"]: record["writer"]["worker"] for record in records if record["type"] == "Follow"}
        name |= {record["tenure"]["writer"]["id"]: record["tenure"]["writer"]["worker"] for record in records if record["type"] == "Assign"}
        heir, owner = name[writer], name[moved["checkpoint"]["writer"]]
        time.sleep(rng.uniform(7, 10))  # The old pin's files are collected meanwhile.
        run.say(f"the pins of {heir} have moved for bins {moved['bins']} of lane {lane}; kill {owner}. State in MB:",
                [worker["stateBytes"] >> 20 for worker in run.status()["workers"]])
        if how == "spoil first":
            spoil(cluster.folder / heir)
        start = len(records)
        run.kill(owner)
        tenure = first(records, start, "Assign", lambda record: record["partition"] == lane + 1 and record["tenure"]["writer"]["id"] == writer)
        generation = tenure["tenure"]["generation"]
        first(records, start, "Scanned", lambda record: record["partition"] == lane + 1 and record["generation"] == generation)
        folder = cluster.folder / "store" / f"lane-0-{lane}"
        known = set(os.listdir(folder))
        until("an upload", lambda: any(f"w{writer}-" in file for file in set(os.listdir(folder)) - known))
        victims = {"kill": [heir], "wipe": [heir], "wipe all": sorted(set(WORKERS) - {owner})}.get(how, [])
        run.kill(*victims)
        for victim in {"wipe": [heir], "wipe all": WORKERS}.get(how, []):
            shutil.rmtree(cluster.folder / victim)
        if how == "spoil":
            spoil(cluster.folder / heir)
        time.sleep(3)
        bases = [part["base"] for record in records[start:] if record["type"] == "Published" and record["partition"] == lane + 1
                 for part in record["parts"] if part["generation"] == generation]
        run.say(how, heir, "in its upload. It has published", f"on the base {bases[0]}" if bases else "nothing")
        run.counts[f"{how}, after a pin had moved"] += 1
        restart(run, owner, *victims)


def spoil(folder):
    """Empties a running worker's files of state."""
    for file in folder.rglob("*.runs"):
        with contextlib.suppress(FileNotFoundError):
            os.truncate(file, 0)


@contextlib.contextmanager
def throttled(cluster, name):
    """Lets a process run for a fortieth of the time."""
    over, process = threading.Event(), cluster.processes[name]

    def throttle():
        while not over.wait(0.005):
            process.send_signal(SIGSTOP)
            time.sleep(0.195)
            process.send_signal(SIGCONT)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def demoted(run, records):
    """Slows a worker, and kills it, a successor or the leader as soon as its bins are being given to others."""
    cluster, rng = run.cluster, run.random("demoted")
    for roles in ["heir"], ["leader"], ["slow", "leader"], ["heir", "leader"], ["slow", "heir"]:
        slow = max(run.status()["workers"], key=lambda worker: worker["bins"])["name"]
        # One leader demotes once a minute, and nobody in a process's first 15 s.
        time.sleep(50 if roles == ["leader"] else 15)
        leader, start, began = run.choose(rng, "leader"), len(records), time.time()
        with throttled(cluster, slow):
            heir = first(records, start, "Assign", lambda record: not record.get("cause"))["tenure"]["writer"]["worker"]
            victims = [{"slow": slow, "heir": heir, "leader": leader}[role] for role in roles]
            run.kill(*victims)
            run.say(f"{slow} began to lose its bins after {time.time() - began:.1f} s; kill", *victims)
            killed = time.time()
            if not run.waited_for(lambda: run.answered_ms() > max(killed, time.time() - 2) * 1000):
                run.problems.append(f"output stayed late after {roles} died in a demotion")
            run.say(f"output was level {time.time() - killed:.1f} s later. Bins:",
                    [(worker["bins"], worker["demoted"]) for worker in (run.status() or {}).get("workers", [])])
        run.counts[f"kill of {' and '.join(roles)} in a demotion"] += 1
        run.kill(*{slow} - set(victims))  # A restart ends its trial.
        restart(run, *{slow, *victims})


def strike(run, scene):
    with ledgers() as records:
        try:
            {"repinned": repinned, "demoted": demoted}[scene](run, records)
        except TimeoutError as error:
            run.problems.append(str(error))
        finally:
            run.note("ledgers", *records)
