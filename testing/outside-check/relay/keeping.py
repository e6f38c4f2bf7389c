#!/usr/bin/python3
"""Runs Keeping.java on three brokers, with the arguments of run.py and the autopilot on. Five rounds in six strike the leader, which relays
the exchanges' records, and workers with it, once during an `apply`. The other is a `restart`, from which workers return with old, empty or damaged disks."""
import os, sys
sys.dont_write_bytecode, os.environ["OUTSIDE_CHECK_BROKERS"] = True, "3"
from confluent_kafka.admin import AdminClient, NewPartitions, NewTopic
from run import *
import keeping_model

HISTORY = 20  # The records in each partition of the bridged topic that the former group has read.
PARTITIONS = {"events": 5, "kept": 7, "piles": 3}


def committed(group):
    consumer = Consumer(KAFKA | {"group.id": group})
    with contextlib.closing(consumer):
        return [each.offset for each in consumer.committed([TopicPartition("events", n) for n in range(PARTITIONS["events"])], 30)]


class Keeping(Run):
    JOBS = ["Keeping", "Relay"]

    def __init__(self, folder):
        super().__init__(folder)
        self.erased_events = {}
        # At the usual rate, so little state is copied and never waited for.
        self.cluster.configure({"worker-copy-rate": "8m"})

    def prepare(self):
        self.admin, self.bridged = AdminClient(KAFKA), []
        wait_for(lambda: len(self.admin.list_topics(timeout=PATIENCE).brokers) == 3, PATIENCE)
        for made in self.admin.create_topics([NewTopic(name, count, 3) for name, count in PARTITIONS.items()]).values():
            made.result()
        producer = Producer(KAFKA | {"enable.idempotence": True})
        for (name, count), _ in itertools.product(PARTITIONS.items(), range(HISTORY)):
            for partition in range(count):
                producer.produce(name, "1", "former", partition=partition)
        producer.flush(PATIENCE)
        with contextlib.closing(Consumer(KAFKA | {"group.id": "former"})) as consumer:
            consumer.commit(offsets=[TopicPartition("events", n, HISTORY) for n in range(PARTITIONS["events"])], asynchronous=False)

    def send(self):
        other = threading.Thread(target=self.send_events)
        other.start()
        super().send()
        other.join()

    def send_events(self):
        rng, producer = random.Random(args.seed), Producer(KAFKA | {"enable.idempotence": True, "topic.metadata.refresh.interval.ms": 2000})
        for number in itertools.count(1_000_000):
            producer.produce("events", str(number), f"e{int(400 * rng.random() ** 2)}",
                             on_delivery=lambda error, record: error or self.bridged.append(record.value().decode()))
            producer.poll(0)
            if self.input_over.wait(2 / args.rate):
                break
        producer.flush(PATIENCE)

    def hand_on(self, worker, planned=""):
        stage, count = self.rng.choice(sorted(self.bins.items()))
        first = self.rng.randrange(count // 2 + 1)
        plan = self.cluster.api(f"move?stage={stage}&bins={first}-{first + (count - 1) // 2}&worker={worker}{planned}", "POST", timeout=2)
        say(f"  move {stage}/{first}-{first + (count - 1) // 2} to {worker}", "" if plan else f"({self.cluster.failure})")

    def hindrances(self, how, owner, leader):
        ways = self.rng.choice([["out"], ["in"], ["in", "out"]])
        say(f"  the leader, {leader}: {how}", ways if "cut" in how else "")
        match how:
            case "killed": return [self.down(leader)]
            case "paused": return [self.paused(leader)]
            case "slow": return [aimed.throttled(self.cluster, leader)]
            case "cut from Kafka": return [self.cluster.cut(leader, BROKERS, ways)]
            case "cut from the owner": return [self.cluster.cut(leader, [owner], ways)]
            case "alone hears from the owner": return [self.cluster.cut(owner, BROKERS, ["out"])]

    def blow(self, how, name):
        return contextlib.nullcontext() if name in COORDINATORS else super().blow(how, name)

    def change_disk(self, name, how):
        say(f"  {name} returns with its disk {how}")
        disk = self.cluster.folder / name
        self.replace_disk(name, how)
        for file in disk.rglob("*.runs") if how in ("damaged", "cut short") else []:
            data = bytearray(file.read_bytes())
            for _ in range(3 * bool(data)):
                data[self.rng.randrange(len(data))] ^= 0x10
            file.write_bytes(data if how == "damaged" else data[:len(data) // 2])

    def restart(self):
        """The script is the supervisor, which starts a worker that has ended."""
        cluster, disks = self.cluster, self.rng.sample(["kept", "old", "empty", "damaged", "damaged", "cut short"], 3)
        for name in WORKERS:
            (self.folder / f"{name}.pid").write_text(str(cluster.processes[name].pid))
        command = subprocess.Popen([args.release / "bin/tidewater", "restart", "--config", cluster.config, "--timeout", "2m",
                                    "--with", f'kill "$(cat {self.folder}/$WORKER.pid)"'])
        while command.poll() is None:
            time.sleep(0.2)
            for name in (name for name in WORKERS if cluster.processes[name].poll() is not None):
                self.change_disk(name, disks.pop() if disks else "kept")
                self.start(name)
        self.problems += ["restart failed"] * bool(command.returncode)

    def release(self, number, how):
        """Gives `apply` during a round's faults. The new version has the same results."""
        self.cluster.configure({"param.release": number})
        first = threading.Timer(self.rng.uniform(0, 5), lambda: say("  apply:", self.cluster.command("apply").stdout.strip()))
        first.start()
        self.round(how)
        first.join()
        self.recover()
        again = self.cluster.command("apply", "--wait", timeout=2 * PATIENCE)
        say("  apply again:", again.stdout.strip())
        self.problems += ["apply failed"] * bool(again.returncode)

    def strike(self):
        kinds = itertools.cycle(self.rng.sample(["killed", "paused", "slow", "cut from Kafka", "cut from the owner", "alone hears from the owner"], 6))
        say("the autopilot:", self.cluster.command("autopilot", "on").stdout.strip())
        for number in range(args.rounds):
            say("round", number)
            if number % 3 == 0:
                self.copy_disks(*WORKERS)
            if number == args.rounds // 2:
                self.admin.create_partitions([NewPartitions("kept", 9)])["kept"].result()
            if number % 6 == 2:
                self.restart()
            elif number % 6 == 4:
                self.release(number, next(kinds))
            else:
                self.round(next(kinds))
            self.recover()
            self.cluster.api("rebalance", "POST")

    def further_faults(self):
        def check():
            log = read(list(PARTITIONS), collections.defaultdict(list))
            ours = {name: [row for row in rows if row.key != "former"] for name, rows in log.items()}
            (self.folder / "keeping.json").write_text(json.dumps(log))
            # A key that has moved to an added partition has its later records there.
            kept = sorted(ours["kept"], key=lambda row: (row.partition != home(row.key, 7), row.offset))
            found = keeping_model.faults(ours["events"], kept, ours["piles"], self.erased_events)
            found += [f"{row} is in the wrong partition" for row in kept if row.partition not in (home(row.key, 7), home(row.key, 9))]
            found += [f"{name} has other former records" for name, count in PARTITIONS.items() if len(log[name]) - len(ours[name]) != HISTORY * count]
            found += [f"event {value} is lost" for value in set(self.bridged) - {row.value for row in ours["events"]}]
            ends = [1 + max(row.offset for row in log["events"] if row.partition == n) for n in range(PARTITIONS["events"])]
            for group, wanted in ("tidewater.relay", ends), ("former", [HISTORY] * len(ends)):
                if (offsets := committed(group)) != wanted:
                    found.append(f"the group {group} stands at {offsets}, and should at {wanted}")
            say("records:", {name: len(rows) for name, rows in ours.items()}, "with", len(found), "faults")
            return found

        wait_for(lambda: not check(), 30, 5)
        return check()


if __name__ == "__main__":
    main(Keeping)
