"""One upgrade of two jobs: the fleet job on Tidewater's own brokers, and Till.java on the same Kafka."""
import json, os, pathlib, pickle, random, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from signal import SIGKILL, SIGTERM
from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic
import model
from clusters import Cluster, Failure, Traffic, now_ms, read, say, wait_for

HERE = pathlib.Path(__file__).resolve().parent
SMALL = ["--coordinators", "1", "--workers", "2", "--worker-memory", "500m", "--durability", "replicated"]


def together(*steps):
    with ThreadPoolExecutor() as pool:
        return [done.result() for done in [pool.submit(step) for step in steps]]


def minor_of(release):
    return int(next((release / "lib").glob("tidewater-api-*")).name.split(".")[1])


class Scene:
    lanes, partitions, topic_settings = 3, 2, {}
    settings = ["--set=checkpoint-interval=20s"]

    def __init__(self, old, newest_old, new, is_rolling, work):
        self.newest_old = newest_old
        self.old, self.new, self.is_rolling, self.work = old, new, is_rolling, work
        self.minor = minor_of(old)
        self.fleet, self.till, self.record = Cluster(work / "fleet"), Cluster(work / "till"), work / "record"
        self.clients = self.traffic = None
        self.begun_ms = self.own_times_from_ms = 0
        self.jobs = {self.till: self.judge_till}

    def java(self, *words):
        return subprocess.Popen([HERE / "../../testing/outside-check/run-java", self.new, *words], text=True,
                                stdout=subprocess.PIPE, stderr=(self.work / f"{words[0]}.log").open("w"))

    def jar(self):
        classes = self.work / "classes"
        (classes / "META-INF/services").mkdir(parents=True)
        (classes / "META-INF/services/dev.tidewater.api.Job").write_text("Till\n")
        subprocess.run(["javac", "-proc:none", "-cp", f"{self.old}/lib/*", "-d", classes, *HERE.glob("*.java")], check=True)
        subprocess.run(["jar", "cf", self.work / "till.jar", "-C", classes, "."], check=True)
        return self.work / "till.jar"

    def read(self, topic):
        return read(self.kafka, topic)

    def create(self):
        jar, _ = together(self.jar, lambda: self.fleet.run(self.old, "up", *SMALL, "--lanes", "4", "--bins", "32", "--param", "window=10s", *self.settings))
        self.kafka = self.fleet.description()["kafka"]
        self.load_fleet()
        self.admin = AdminClient({"bootstrap.servers": self.kafka, "log_level": 0})
        settings = {"max.message.bytes": "5000000", "min.insync.replicas": "2"} | self.topic_settings
        self.admin.create_topics([NewTopic("orders", self.partitions, 3, config=settings)])["orders"].result()
        self.till.run(self.old, "up", *SMALL, "--lanes", str(self.lanes), "--bins", str(4 * self.lanes), "--job", jar,
                      "--kafka", self.kafka, "--base-port", "9000", "--set", "exchange-lanes=2", *self.settings,
                      *os.environ.get("TILL_OPTIONS", "").split())
        self.traffic = Traffic(self.kafka)
        self.traffic.send("orders", "key-1", padding=2_000_000, is_fit=self.minor >= 4)
        self.fleet.run(self.old, "move", "0-15", "--to", "worker-0")
        time.sleep(20)

    def play(self):
        self.begun_ms = self.own_times_from_ms = now_ms()
        self.upgrade()
        self.go_on()
        self.judge()

    def load_fleet(self):
        self.record.mkdir()
        self.clients = self.java("Clients", self.kafka, self.record, "500", str(random.randrange(10**6)))
        self.jobs[self.fleet] = self.judge_fleet

    def upgrade(self):
        """Follows the changelog."""
        if self.is_rolling:
            self.roll_brokers()
            together(lambda: self.roll(self.fleet), self.restart_till if self.minor == 1 else lambda: self.roll(self.till))
        else:
            self.till.run(self.old, "down")
            self.fleet.run(self.old, "down")
            self.fleet.run(self.new, "up")
            self.start_till()

    def roll_brokers(self):
        for node in self.fleet.nodes("broker"):
            self.fleet.signal([node], SIGTERM)
            self.fleet.run(self.new, "node", "start", node["name"])
            wait_for("all replicas to be in sync", self.is_in_sync)

    def is_in_sync(self):
        try:
            return all(len(each.isrs) == 3 for topic in self.admin.list_topics(timeout=5).topics.values() for each in topic.partitions.values())
        except KafkaException:
            return False

    def roll(self, cluster):
        nodes = cluster.nodes("worker") + cluster.nodes("coordinator")
        for node in random.sample(nodes, len(nodes)):
            cluster.signal([node], SIGTERM)
            cluster.run(self.new, "node", "start", node["name"])
            wait_for("the job to run", lambda: cluster.get("status").get("running"))

    def restart_till(self):
        self.till.run(self.old, "down")
        self.start_till()

    def start_till(self):
        if self.minor == 1:
            self.migrate()
            self.own_times_from_ms = now_ms() + 5000
        self.till.run(self.new, "up")

    def migrate(self):
        say(self.till.run(self.new, "migrate", "--convert", "bridge:orders"))

    def new_version(self, cluster):
        return wait_for("the version with the new rules", lambda: [each for each in cluster.get("versions") if each["fromMs"] > self.begun_ms])[0]

    def shake(self, cluster):
        """Kills all workers just after the new rules have begun, so that they replay across that time. Then it kills one more."""
        version = self.new_version(cluster)
        say(cluster.folder.name, "has the new rules from", version["fromMs"])
        time.sleep(max(0, version["fromMs"] + 3000 - now_ms()) / 1000)
        for victims in "worker", random.choice(["worker-0", "worker-1", "coordinator"]):
            cluster.signal(cluster.nodes(victims), SIGKILL)
            cluster.run(self.new, "up")
            time.sleep(3)

    def go_on(self):
        together(*(partial(self.shake, cluster) for cluster in self.jobs))
        for key in range(4):
            self.traffic.send("orders", f"key-{key}", padding=2_000_000)
        time.sleep(2)

    def judge(self):
        self.traffic.stop()
        faults = sum(together(*self.jobs.values()), [])
        for cluster in self.jobs:
            say(cluster.folder.name, "reports the problems", cluster.get("status").get("problems"))
            wait_for("every lane's report", lambda: "has waited" not in str(cluster.get("status").get("problems", "has waited")))
        if faults:
            raise Failure(f"{len(faults)} faults:\n" + "\n".join(faults[:15] + faults[15:][-10:]))
        together(*(partial(self.verify, cluster) for cluster in self.jobs))

    def verify(self, cluster):
        """The changelog of 0.4.0 says that it fails for the misplaced records that earlier releases counted late."""
        done = subprocess.run(cluster.command(self.new, "verify", "--json"), text=True, capture_output=True)
        findings = json.loads(done.stdout or "{}").get("findings")
        old = [each for each in findings or [] if self.minor < 4 and each["kind"].upper() == "MISTIMED"
               and each["where"].startswith(("fleet.telemetry-", "sales-")) and each["timeMs"] < self.new_version(cluster)["fromMs"]]
        say(cluster.folder.name, "verify ->", done.returncode, f"with {len(old)} old misplaced records")
        if done.returncode and (not old or old != findings):
            raise Failure(done.stdout + done.stderr)

    def judge_till(self):
        time.sleep(18)
        deadline = time.time() + 15
        while True:
            seen = ({topic: self.read(topic) for topic in model.TOPICS} | {"orders": self.traffic.orders},
                    self.traffic.acknowledged_ms, self.traffic.unfit, self.new_version(self.till), self.own_times_from_ms)
            (self.work / "till.pickle").write_bytes(pickle.dumps(seen))
            due, faults = model.judge(*seen)
            if not faults or time.time() > deadline:
                say(f"till: {due} outputs are due, with {len(faults)} faults")
                return faults
            time.sleep(5)

    def judge_fleet(self):
        (self.record / "stop").touch()
        self.clients.communicate()
        ask = lambda *words: subprocess.check_output(self.fleet.command(self.new, *words, "--json"))
        moves = None
        while moves != (moves := ask("moves")):  # Bins may go back to a restarted worker between the two questions.
            (self.record / "moves").write_bytes(moves)
            (self.record / "owners").write_bytes(ask("owners", "--history"))
        for name in "calm", "versions":
            (self.record / name).touch()
        check = self.java("Check", self.record)
        lines = check.communicate()[0].splitlines()
        say("fleet:", *(line.strip() for line in lines if line.endswith((" outputs", " forwarded"))))
        return ["\n".join(["the fleet job's check failed", *lines])] if check.returncode or self.clients.returncode else []

    def end(self):
        if self.traffic:
            self.traffic.over.set()
            self.traffic.thread.join()
            self.traffic.producer.purge()
        if self.clients:
            self.clients.kill()
        for cluster in self.till, self.fleet:
            if (cluster.folder / "cluster.json").exists():
                cluster.signal(cluster.nodes(), SIGKILL)
