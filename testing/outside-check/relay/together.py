#!/usr/bin/python3
"""Runs Together.java, with the arguments of run.py. Each round erases keys and takes the next of STEPS, while the faults of asking.py
and keeping.py take turns with power cuts, and with brokers that return with an old or empty disk. It needs seven free loop devices."""
import os, socket, sys, zipfile
sys.dont_write_bytecode = True
os.environ.setdefault("STEPS", "give_up,more_bins,retry,restore,apply,more_lanes,savepoint")
from asking import *
from confluent_kafka import KafkaException
from keeping import Keeping
from nodes import PORTS
import disks, payments

DISKS = [*BROKERS, *WORKERS, "stores"]
FAULTS = os.environ.get("FAULTS", "late_workers,power_of_all,leader,broker_disk,late_workers,power_of_some").split(",")


class Together(Asking, Keeping):
    JOBS = ["Together", "Asking", "Keeping", "Relay"]

    def __init__(self, folder):
        super().__init__(folder)
        producer = Producer(KAFKA | {"enable.idempotence": True, "partitioner": "murmur2", "topic.metadata.refresh.interval.ms": 2000})
        self.payments, self.faults = payments.Payments(args.seed, producer), itertools.cycle(self.rng.sample(FAULTS, len(FAULTS)))
        self.stores, self.unerased_events = self.cluster.folder / "stores", [f"e{n}" for n in self.rng.sample(range(100), 100)]
        for name in DISKS:
            disks.create(self.cluster.folder / name)
        del self.cluster.settings["worker-copy-rate"]
        self.cluster.configure({"store": self.stores / "first", "registry": f"http://127.0.0.1:{payments.PORT}"})
        model.SINKS.append("lines")

    def send(self):
        other = threading.Thread(target=self.payments.send, args=(self.input_over,))
        other.start()
        super().send()
        other.join()
        self.payments.producer.flush(PATIENCE)

    def apply(self):
        """The new jar has another fingerprint, and the same results. Moves are due at about its time."""
        jar = shutil.copy(self.folder / "relay.jar", self.folder / f"relay-{time.time_ns()}.jar")
        with zipfile.ZipFile(jar, "a") as entries:
            entries.writestr("release", jar.name)
        self.cluster.configure({"job": jar, "param.release": time.time_ns()})
        for seconds, worker in zip([5, 9, 14], WORKERS):
            self.hand_on(worker, f"&plannedMs={int((time.time() + seconds) * 1000)}")
        self.insist("apply", "--wait")

    def give_up(self):
        """A later step has to be `retry`, with no `restore` in between."""
        id, fields = self.payments.withhold()
        self.insist("schemas", "give-up", id)
        if not wait_for(lambda: {row.key for row in self.live["relay.rejects"]} >= set(self.payments.withheld), 4 * PATIENCE):
            raise TimeoutError("the payments of a schema that was given up are not rejected")
        self.payments.register(id, fields)
        self.apply()

    def retry(self):
        with concurrent.futures.ThreadPoolExecutor(2) as operators:
            list(operators.map(lambda _: self.insist("rejects", "retry", "--input", "payments"), range(2)))

    def erase(self):
        self.erasing, self.unerased_events = self.unerased_events[:4], self.unerased_events[4:]
        return super().erase(*self.erasing)

    def note_erasure(self, lanes):
        known = len(self.done["erasures"])
        super().note_erasure(lanes)
        self.erased_events |= {key: time_ms for time_ms, _ in self.done["erasures"][known:] for key in self.erasing}

    def start_from_final(self):
        self.power_of_all()
        super().start_from_final()

    def await_brokers(self):
        """On a busy machine some follower is always left out as slow, so each need only have been in sync once."""
        seen = set()

        def runs(name):
            """Until it does, the others may list it as in sync from before."""
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", PORTS[name][0]), 1):
                return (self.cluster.folder / name / "data/tidewater-caught-up").read_text().startswith("yes")

        def in_sync():
            with contextlib.suppress(KafkaException):
                partitions = {(name, n): each for name, topic in self.admin.list_topics(timeout=5).topics.items() for n, each in topic.partitions.items()}
                seen.update((name, broker) for name, each in partitions.items() if each.leader >= 0 for broker in each.isrs)
                return partitions and seen >= {(name, broker) for name, each in partitions.items() for broker in each.replicas}

        if not wait_for(lambda: all(map(runs, BROKERS)) and in_sync(), PATIENCE):
            raise TimeoutError("some broker has not been in sync within two minutes of the repair")

    def cut_power(self, nodes, folders):
        say("  power cut:", *nodes)
        self.cluster.signal(SIGSTOP, *nodes)
        for name in folders:
            disks.cut_power(self.cluster.folder / name)
        self.kill(*nodes)
        for name in folders:
            disks.unmount(self.cluster.folder / name)
            disks.mount(self.cluster.folder / name)
        self.start(*nodes)
        time.sleep(8)
        self.await_brokers()

    def power_of_all(self):
        self.cut_power(NODES, DISKS)

    def power_of_some(self):
        nodes = self.rng.sample(BROKERS, self.rng.choice([1, 2, 3])) + self.rng.sample(WORKERS, self.rng.choice([1, 2]))
        self.cut_power(nodes, nodes)

    def broker_disk(self):
        name, how = self.rng.choice(BROKERS), self.rng.choice(["old", "empty"])
        self.await_brokers()
        say(f"  {name} returns with its disk {how}")
        with self.down(name, how), self.blow(self.rng.choice(["pause", "old", "empty"]), self.rng.choice(WORKERS)):
            time.sleep(self.rng.uniform(0.5, 4))
        time.sleep(8)
        self.await_brokers()

    def late_workers(self):
        super().pauses()

    def leader(self):
        self.round(self.rng.choice(["killed", "paused", "slow", "cut from Kafka", "cut from the owner", "alone hears from the owner"]))

    def blow(self, how, name):
        """Only `late_workers` strikes coordinators in this way, since `leader` has hindered one already."""
        return Run.blow(self, how, name) if self.fault == "late_workers" else super().blow(how, name)

    def pauses(self):
        self.fault = next(self.faults)
        getattr(self, self.fault)()

    def settle(self):
        super().settle()
        self.copy_disks(*WORKERS, *(name for name in BROKERS if self.rng.random() < 0.3 or not (self.folder / f"old-{name}").exists()))

    def close(self):
        super().close()
        for name in DISKS:
            subprocess.run(["umount", "--lazy", self.cluster.folder / name])

    def judge(self, log, tenures):
        say(len(payments.Registry.schemas), "schemas,", len(self.erased_events), "bridged keys erased")
        rejects = [row for row in log["relay.rejects"] if row.key[0] in "pr"]
        for record in log, self.live:
            record["relay.rejects"] = [row for row in record["relay.rejects"] if row not in rejects]
        return super().judge(log, tenures) + self.payments.faults(log["lines"], rejects)


if __name__ == "__main__":
    disks.isolate_mounts()
    main(Together)
