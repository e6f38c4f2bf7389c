#!/usr/bin/python3
"""Runs Relay.java on six brokers, of which three have the exchanges, and strikes workers while those three are out of reach.

Each round hinders the exchanges, hands bins on, and then kills, pauses or slows an owner, an heir or the leader.
It exits with 0 if model.py finds no fault, 1 if it does, and 2 if the run could not be made. It needs what ../all-faults.py needs.
"""
import argparse, collections, contextlib, itertools, json, os, random, shutil, subprocess, sys, tempfile, threading, time, traceback
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGTERM, signal

from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition

HERE = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
os.environ.setdefault("OUTSIDE_CHECK_BROKERS", "6")
sys.path.append(str(HERE.parent))
import aimed, model
from aimed import PATIENCE
from nodes import BROKERS, COORDINATORS, NODES, WORKERS, Cluster, addresses, isolate, wait_for

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=lambda path: Path(path).resolve(), help="an unpacked release")
parser.add_argument("seed", type=int)
parser.add_argument("--partitioning", choices=["any", "java"], default="any")
parser.add_argument("--rounds", type=int, default=16)
parser.add_argument("--rate", type=int, default=200, help="events a second")
parser.add_argument("--sick", action="store_true", help="in most rounds, some inputs throw an Error on one worker")
parser.add_argument("--old", type=lambda path: Path(path).resolve(), help="a release to start with; each round replaces one node")
parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of the cluster")
parser.add_argument("--keep", action="store_true", help="keep the record of a good run too")
args = parser.parse_args()
KAFKA = {"bootstrap.servers": addresses(BROKERS, 0), "log_level": 0}
BINS = [32, 8, 8, 8]


def say(*words):
    print(time.strftime("%T", time.gmtime()) + f".{int(time.time() * 10) % 10}", *words, flush=True)


def build(folder, jobs, release):
    jdk, classes = Path(os.environ["JAVA_HOME"]) / "bin", folder / "classes"
    (classes / "META-INF/services").mkdir(parents=True)
    (classes / "META-INF/services/dev.tidewater.api.Job").write_text(jobs[0])
    subprocess.run([jdk / "javac", "-proc:none", "-cp", f"{release}/lib/*", "-d", classes,
                    *(HERE / f"{job}.java" for job in jobs)], check=True)
    subprocess.run([jdk / "jar", "cf", folder / "relay.jar", "-C", classes, "."], check=True)
    return folder / "relay.jar"


def read(topics, into, done=None):
    """Reads until `done` is set, or else to the topics' ends."""
    consumer = Consumer(KAFKA | {"group.id": "unused", "enable.auto.commit": False, "enable.partition.eof": True,
                                 "topic.metadata.refresh.interval.ms": 2000})
    known = consumer.list_topics(timeout=60).topics
    left = {(topic, partition) for topic in topics for partition in known[topic].partitions}
    consumer.assign([TopicPartition(*each, 0) for each in left])
    while not done.is_set() if done else left:
        for record in consumer.consume(1000, 0.2):
            if not record.error():
                key, value = ((part or b"").decode(errors="replace") for part in (record.key(), record.value()))
                if key:  # Tidewater's own records have none.
                    headers = dict(record.headers() or [])
                    if record.topic() != "in" or "tidewater.origin" not in headers:
                        into[record.topic()].append(model.Row(record.topic(), record.partition(), record.offset(), record.timestamp()[1],
                                                              key, value, headers.get("tw", b"").hex()))
            elif record.error().code() == KafkaError._PARTITION_EOF:
                left.discard((record.topic(), record.partition()))
    consumer.close()
    return into


class Run:
    JOBS = ["Relay"]

    def __init__(self, folder):
        self.folder, self.rng, self.problems = folder, random.Random(args.seed), []
        self.releases = dict.fromkeys(NODES, args.old or args.release)
        settings = {"job": build(folder, self.JOBS, args.old or args.release), "param.partitioning": args.partitioning, "bins": BINS[0], "exchange-bins": BINS[1], "broker-cores": 1,
                    "worker-memory": "512m", "java-options": "-XX:TieredStopAtLevel=1"}
        self.cluster = Cluster(args.old or args.release, folder / "cluster", {})
        del self.cluster.settings["param.window"]
        self.cluster.configure(settings | dict(each.split("=", 1) for each in args.set))
        self.live, self.confirmed, self.layouts = collections.defaultdict(list), [], {}
        self.input_over, self.over = threading.Event(), threading.Event()

    def start(self, *names):
        for name in names:
            self.cluster.release = self.releases[name]
            self.cluster.start(name)

    def kill(self, *names):
        self.problems += [f"{name} stopped by itself" for name in self.cluster.kill(*names)]

    def place(self, rng, number):
        """Keys that end in 7 go one partition past their homes."""
        key = f"k{int(1500 * rng.random() ** 2)}"
        return key, (home(key) + key.endswith("7")) % 4

    def send(self):
        rng = random.Random(args.seed)
        producer = Producer(KAFKA | {"enable.idempotence": True, "partitioner": "murmur2", "linger.ms": 0, "topic.metadata.refresh.interval.ms": 2000})

        def note(error, record):
            if not error:
                self.confirmed.append(record.value().decode())

        for number in itertools.count(1_000_000):
            key, partition = self.place(rng, number)
            producer.produce("in", str(number), key, partition=partition, on_delivery=note)
            producer.poll(0)
            if self.input_over.wait(1 / args.rate):
                break
        if producer.flush(PATIENCE):
            self.problems.append("some input was never confirmed")

    def fresh(self, since_ms):
        """Whether each stage has answered something later, in each of its lanes."""
        lanes = {(sink, row.partition) for sink in ("first", "second", "third") for row in self.live[sink][-2000:] if int(row.value.split()[-1]) > since_ms}
        return len(lanes) == 8

    def recover(self):
        since_ms = time.time() * 1000

        def well():
            status = self.cluster.api("status")
            # The manual has the operator retry an input that output counts on, once the worker is mended.
            if stuck := [each["id"] for each in (status or {}).get("stuck") or [] if each["state"] in ("parked", "counted-on")]:
                say("retry", stuck)
                self.cluster.api(f"retry?ids={','.join(stuck)}", "POST")
            return status and status["running"] and not status["movesPending"] and all(each["alive"] for each in status["workers"]) and self.fresh(since_ms)

        if not wait_for(well, PATIENCE):
            raise TimeoutError(f"not well two minutes after the repair: {self.cluster.command('status').stdout}")
        say(f"  well after {time.time() - since_ms / 1000:.0f} s")
        self.bins = collections.Counter(tenure["stage"] for tenure in wait_for(lambda: self.cluster.api("owners", timeout=20), PATIENCE))
        self.layouts[model.position(bytes.fromhex(self.live["first"][-1].header))[-1]] = self.bins

    @contextlib.contextmanager
    def paused(self, *names):
        self.cluster.signal(SIGSTOP, *names)
        yield
        self.cluster.signal(SIGCONT, *names)

    def copy_disks(self, *names):
        for name in names:
            with self.paused(name):
                shutil.rmtree(self.folder / f"old-{name}", ignore_errors=True)
                subprocess.run(["cp", "-a", self.cluster.folder / name, self.folder / f"old-{name}"])

    def replace_disk(self, name, how):
        if how in ("empty", "old"):
            shutil.rmtree(self.cluster.folder / name, ignore_errors=True)
        if how == "old":
            subprocess.run(["cp", "-aT", self.folder / f"old-{name}", self.cluster.folder / name], check=True)
            subprocess.run(["sync", "-f", self.cluster.folder / name], check=True)

    @contextlib.contextmanager
    def down(self, name, disk="kept"):
        self.kill(name)
        self.replace_disk(name, disk)
        yield
        self.start(name)

    @contextlib.contextmanager
    def sick(self, name):
        mark = self.cluster.folder / f"{name}.clock.sick"
        mark.touch()
        yield
        mark.unlink()

    def hindrances(self, how, owner, leader):
        cluster, broker = self.cluster, self.rng.choice(self.trio)
        ways = self.rng.choice([["out"], ["in"], ["in", "out"]])
        say(f"  the exchanges: {how}", ways if "cut" in how else broker)
        match how:
            case "cut from the owner": return [cluster.cut(owner, self.trio, ways)]
            case "cut from all workers": return [cluster.cut(name, self.trio, ways) for name in WORKERS]
            case "cut from owner and leader": return [cluster.cut(name, self.trio, ways) for name in (owner, leader)]
            case "all paused": return [self.paused(*self.trio)]
            case "one slow": return [aimed.throttled(cluster, broker)]
            case "one killed": return [self.down(broker)]

    def blow(self, how, name):
        say(f"  {how} {name}")
        match how:
            case "pause": return self.paused(name)
            case "slow": return aimed.throttled(self.cluster, name)
            case "kill": return self.down(name)
            case "empty" | "old": return self.down(name, how if name in WORKERS else "kept")

    def hand_on(self, worker, planned=""):
        stage = self.rng.choice([0, 0, 0, 1])
        first = self.rng.randrange(BINS[stage] // 2)
        plan = self.cluster.api(f"move?stage={stage}&bins={first}-{first + BINS[stage] // 2}&worker={worker}{planned}", "POST", timeout=2)
        say(f"  move {stage}/{first}-{first + BINS[stage] // 2} to {worker}", "" if plan else f"({self.cluster.failure})")

    def round(self, how):
        rng, cluster = self.rng, self.cluster
        owner, heir, third = rng.sample(WORKERS, 3)
        leader = (cluster.api("leader") or {}).get("leader") or COORDINATORS[0]
        with contextlib.ExitStack() as blows, contextlib.ExitStack() as hindered:
            if args.sick and (patient := rng.choice([owner, owner, heir, third, None])):
                say("  sick:", patient)
                blows.enter_context(self.sick(patient))
            # Windows close at each multiple of 3 s. The plans' ledger is with the exchanges, so most moves are given beforehand.
            begins = time.time() // 3 * 3 + 6 + rng.choice([-0.4, -0.1, 0, 1])
            if rng.random() < 0.7:
                self.hand_on(heir, f"&plannedMs={int((begins + rng.uniform(0, 0.8)) * 1000)}")
            time.sleep(max(0, begins - time.time()))
            for each in self.hindrances(how, owner, leader):
                hindered.enter_context(each)
            for worker in rng.choice([[], [], [third], [owner]]):
                self.hand_on(worker)
                time.sleep(rng.uniform(0.1, 1.2))
            for name in rng.choice([[owner], [owner], [heir], [owner, heir], [heir, owner], [owner, leader], [leader, owner], []]):
                time.sleep(rng.uniform(0, 2.5))
                blows.enter_context(self.blow(rng.choice(["kill", "pause", "pause", "slow", "slow", "empty", "old"]), name))
            for stack in rng.sample([blows, hindered], 2):
                time.sleep(rng.uniform(0.5, 4))
                stack.close()
                say("  repaired the", "nodes" if stack is blows else "exchanges")

    def replace(self, name):
        say("  replacing", name)
        self.cluster.signal(SIGTERM, name)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.cluster.processes[name].wait(self.rng.choice([0.3, 20]))
        self.cluster.kill(name)
        self.releases[name] = args.release
        self.start(name)
        time.sleep(8 if name in BROKERS else 0)

    def strike(self):
        kinds = ["cut from the owner", "cut from all workers", "cut from owner and leader", "all paused", "one slow", "one killed"]
        order = self.rng.sample(NODES, len(NODES)) if args.old else []
        for number in range(args.rounds):
            say("round", number)
            if number % 4 == 0:
                self.copy_disks(*WORKERS)
            while order:
                self.replace(name := order.pop())
                if name not in BROKERS:
                    break
                self.recover()
            self.round(self.rng.choice(kinds))
            self.recover()
            self.cluster.api("rebalance", "POST")
            time.sleep(self.rng.choice([0, 2, 6]))

    def prepare(self):
        """Makes what has to be in Kafka before the job."""

    def further_faults(self):
        """Is called once the input has ended, and the nodes still run."""
        return []

    def begin(self):
        """Returns the thread that sends the input."""
        cluster = self.cluster
        self.start(*BROKERS)
        self.prepare()
        if (created := cluster.command("create")).returncode:
            raise RuntimeError(created.stdout)
        self.start(*COORDINATORS, *WORKERS)
        topics = Producer(KAFKA).list_topics(timeout=30).topics
        self.trio = [BROKERS[i] for i in sorted(topics["relay.exchange.groups"].partitions[0].replicas)]
        say("the exchanges are on", *self.trio, "and the input on", sorted(topics["in"].partitions[0].replicas))
        sender = threading.Thread(target=self.send, daemon=True)
        sender.start()
        threading.Thread(target=read, args=(model.SINKS, self.live, self.over), daemon=True).start()
        return sender

    def record(self):
        cluster, sender = self.cluster, self.begin()
        with aimed.ledgers("relay") as records:
            try:
                self.recover()
                self.strike()
                self.recover()
            except TimeoutError as error:
                self.problems.append(str(error))
            self.input_over.set()
            sender.join()
            last = f"w{max(row.timeMs for row in read(['in'], collections.defaultdict(list))['in']) // 3000 * 3000}"
            wait_for(lambda: any(row.key == last for row in self.live["totals"]), 10 if self.problems else PATIENCE)
            time.sleep(10)
        kinds = collections.Counter(record["type"] + " (sinks only)" * bool(record.get("sinksOnly")) for record in records)
        say("the ledgers have", dict(sorted(kinds.items())))
        log = read(["in", *model.SINKS], collections.defaultdict(list))
        tenures = cluster.api("owners?history=true", timeout=20)
        say("status lists", (cluster.api("status") or {}).get("problems"))
        if cluster.api("losses"):
            self.problems.append("a loss is reported")
        (self.folder / "record.json").write_text(json.dumps({"log": log, "tenures": tenures, "ledgers": records, "layouts": self.layouts}))
        self.problems += self.further_faults()
        self.kill(*NODES)
        say("records:", {topic: len(rows) for topic, rows in log.items()})
        return [*self.problems, *self.judge(log, tenures), *model.generations(log, self.layouts)]

    def close(self):
        self.cluster.kill(*self.cluster.processes)

    def judge(self, log, tenures):
        return model.faults(log, self.live, self.confirmed, tenures, lambda row: args.partitioning == "java" and row.key.endswith("7"))


def home(key, partitions=4):
    """Java's partitioner: murmur2."""
    data, m, mask = key.encode(), 0x5bd1e995, 0xffffffff
    whole, h = len(data) // 4 * 4, 0x9747b28c ^ len(data)
    for at in range(0, whole, 4):
        k = int.from_bytes(data[at:at + 4], "little") * m & mask
        h = h * m & mask ^ (k ^ k >> 24) * m & mask
    if data[whole:]:
        h = (h ^ int.from_bytes(data[whole:], "little")) * m & mask
    h = (h ^ h >> 13) * m & mask
    return ((h ^ h >> 15) & 0x7fffffff) % partitions


def main(kind):
    isolate()
    signal(SIGTERM, lambda *_: sys.exit(2))
    run, code = kind(Path(tempfile.mkdtemp(prefix=f"relay-{args.seed}-"))), 2
    try:
        faults = run.record()
        print(f"{len(faults)} faults", *faults[:20], sep="\n")
        code = int(bool(faults))
    except Exception:
        traceback.print_exc()
    finally:
        run.close()
    print(["Every promise was kept.", "A promise was BROKEN.", "The run could not be made."][code])
    print("The record is in", run.folder) if code or args.keep else shutil.rmtree(run.folder)
    sys.stdout.flush()
    os._exit(code)


if __name__ == "__main__":
    main(Run)
