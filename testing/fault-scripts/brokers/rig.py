"""A cluster of the release's own programs on loopback, as docs/deploying.md starts one, for the scripts beside this file."""
import collections, json, os, shutil, signal, socket, subprocess, sys, tempfile, time, traceback
from pathlib import Path

HERE = Path(__file__).resolve().parent
BEGAN = time.time()


class SetUp(Exception):
    pass


def say(text):
    print(f"[{time.time() - BEGAN:5.1f}] {text}", flush=True)


def within(seconds, condition):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            return False
        time.sleep(0.2)
    return True


def need(what, condition, seconds=120):
    if not within(seconds, condition):
        raise SetUp(f"gave up waiting until {what}")


class Cluster:
    def __init__(self, size=3, lanes=3, settings=""):
        self.release = Path(sys.argv[1]).resolve()
        self.base = int(os.environ.get("BASE_PORT", "22000"))
        self.dir = Path(tempfile.mkdtemp())
        self.ids, self.lanes, self.running, self.paused = list(range(size)), lanes, {}, set()
        self.jdk = subprocess.check_output(
            ["bash", "-c", '. "$0/bin/find-java"; find_java javac; echo "$JAVA_HOME"', self.release], text=True).strip()
        os.environ.update(JAVA_HOME=self.jdk, TIDEWATER_TOKEN=os.urandom(32).hex(), AWS_EC2_METADATA_DISABLED="true")
        self.tidewater, self.conf = str(self.release / "bin/tidewater"), str(self.dir / "job.conf")
        classes = self.dir / "classes"
        (classes / "META-INF/services").mkdir(parents=True)
        (classes / "META-INF/services/dev.tidewater.api.Job").write_text("Echo\n")
        subprocess.run([f"{self.jdk}/bin/javac", "-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", "-cp", f"{self.release}/lib/*", "-d", classes, *HERE.glob("*.java")], check=True)
        subprocess.run([f"{self.jdk}/bin/jar", "cf", self.dir / "echo.jar", "-C", classes, "Echo.class", "-C", classes, "META-INF"], check=True)
        Path(self.conf).write_text(
            f"job = echo.jar\nlanes = {lanes}\nbins = {4 * lanes}\nstore = {self.dir}/store\nbroker-cores = 2\n"
            f"kafka = {self.addresses(self.ids)}\nbroker-quorum = {self.addresses(self.ids, 10)}\n"
            f"coordinators = 127.0.0.1:{self.base + 21}\napi = http://127.0.0.1:{self.base + 20}\n"
            f"api-port = {self.base + 20}\nlink-port = {self.base + 21}\ncoordinator-memory = 300m\n"
            f"worker-memory = 512m\nthreads = 1\njava-options = -XX:TieredStopAtLevel=1\n{settings}")

    def addresses(self, ids, shift=0):
        return ",".join(f"127.0.0.1:{self.base + shift + n}" for n in ids)

    def disk(self, n):
        return self.dir / f"broker-{n}"

    def spawn(self, name, words, group=None):
        with open(self.dir / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen([str(word) for word in words], stdout=log, stderr=log, stdin=subprocess.DEVNULL, group=group)

    def start(self, *names):
        """A number is a broker."""
        for name in names:
            if isinstance(name, int):
                self.spawn(f"broker-{name}", [self.tidewater, "broker", "--config", self.conf, "--name", f"broker-{name}", "--set", f"broker-id={name}"])
            else:
                self.spawn(name, [self.tidewater, name.split("-")[0], "--config", self.conf, "--name", name])

    def send(self, how, *names):
        for name in names:
            name = f"broker-{name}" if isinstance(name, int) else name
            self.running[name].send_signal(how)
            (self.paused.add if how == signal.SIGSTOP else self.paused.discard)(name)

    def kill(self, *names, how=signal.SIGKILL):
        self.send(how, *names)
        for name in names:
            process = self.running.pop(f"broker-{name}" if isinstance(name, int) else name)
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()

    def tool(self, *words, seconds=120):
        done = subprocess.run([self.tidewater, *words, "--config", self.conf], text=True, capture_output=True, timeout=seconds)
        return done.returncode, (done.stdout + done.stderr).strip()

    def create(self):
        self.start(*self.ids)
        need("the brokers answer", lambda: all(self.answers(n) for n in self.ids) and len(self.metadata().get("brokers", [])) == len(self.ids))
        code, text = self.tool("create")
        if code:
            raise SetUp(text)
        say(text.splitlines()[0])
        self.settle()

    def client(self, name, main, *words):
        self.spawn(name, [f"{self.jdk}/bin/java", "-Xmx200m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                          "-cp", f"{self.dir}/classes:{self.release}/lib/*", main, self.addresses(self.ids), *words])

    def feed(self, name, rate=200, *properties, topic="in"):
        self.client(name, "Feed", topic, name, rate, self.dir / f"{name}.acked", *properties)

    def acked(self, name="*"):
        """The words of each line: a value, and then its partition and offset unless it was in a transaction."""
        return [line.split() for file in sorted(self.dir.glob(f"{name}.acked")) for line in file.read_text().split("\n")[:-1]]

    def write(self, name, count=1000):
        self.feed(name, 500)
        need(f"{count} records are acknowledged", lambda: len(self.acked(name)) >= count)
        self.kill(name)

    def awake(self):
        return [n for n in self.ids if f"broker-{n}" in self.running and f"broker-{n}" not in self.paused]

    def kcat(self, *words, seconds=60):
        up = [n for n in self.awake() if self.answers(n)]
        try:
            return subprocess.run(["kcat", "-b", self.addresses(up), *words], errors="replace", capture_output=True, timeout=seconds).stdout if up else ""
        except subprocess.TimeoutExpired:
            return ""

    def metadata(self):
        try:
            return json.loads(self.kcat("-L", "-J", "-m", "2"))
        except ValueError:
            return {}

    def partitions(self):
        """By name: the leader, the replicas, and those in sync."""
        return {f"{topic['topic']}-{each['partition']}": (each["leader"], [r["id"] for r in each["replicas"]], [r["id"] for r in each["isrs"]])
                for topic in self.metadata().get("topics", []) for each in topic["partitions"]}

    def settled(self):
        now, up = self.partitions(), set(self.awake())
        return bool(now) and all(leader >= 0 and set(in_sync) == set(replicas) & up for leader, replicas, in_sync in now.values())

    def settle(self, seconds=120):
        need("every running broker is in sync", self.settled, seconds)
        need("every running broker has marked its disk", lambda: all(list(self.disk(n).glob("*/tidewater-caught-up")) for n in self.awake()), 30)

    def answers(self, n):
        with socket.socket() as probe:
            probe.settimeout(1)
            return probe.connect_ex(("127.0.0.1", self.base + n)) == 0

    def waiting(self, n):
        try:
            return (self.disk(n) / "waiting").read_text().strip()
        except OSError:
            return ""

    def asks_to_give_up(self, *ids):
        """Whether the brokers wait for just these disks. False if Kafka runs in all of them instead."""
        asks = lambda: any(f"go-on-without {' '.join(map(str, ids))}'" in self.waiting(n) and "do not answer" not in self.waiting(n) for n in self.awake())
        need("the brokers start or ask", lambda: asks() or all(self.answers(n) for n in self.awake()))
        return asks()

    def give_up(self, *ids):
        code, text = self.tool("go-on-without", *map(str, ids))
        if code:
            raise SetUp(text)
        say(text)

    def go_on_without(self, away, seconds):
        """The verdict on the other brokers, which have just been started. They must lead every partition within that time."""
        need("the brokers start or ask", lambda: all(self.answers(n) for n in self.awake())
             or any(f"go-on-without {away}'" in self.waiting(n) for n in self.awake()))
        if not all(self.answers(n) for n in self.awake()):
            self.give_up(away)
        leaders = lambda: [leader for leader, _, _ in self.partitions().values()]
        if not within(seconds, lambda: min(leaders(), default=-1) >= 0):
            return True, f"after {seconds} s the leaders are {leaders()}, and the brokers say {[self.waiting(n) for n in self.awake()]}"
        return self.verdict()

    def verdict(self):
        self.settle()
        lost = self.lost()
        return bool(lost), f"{len(lost)} of {len(self.acked())} acknowledged records are missing"

    def log(self, name):
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def values(self, topic="in", isolation="read_committed"):
        return collections.Counter(self.kcat("-C", "-t", topic, "-e", "-q", "-X", f"isolation.level={isolation}", "-f", "%s\n").split())

    def lost(self, topic="in"):
        acked = [words[0] for words in self.acked()]
        found = self.values(topic)
        if not found:
            raise SetUp(f"cannot read {topic}")
        return [value for value in acked if value not in found]

    def answered_once(self):
        """The verdict on the sink, once the job has caught up."""
        missing, twice = len(self.lost("out")), sum(count > 1 for count in self.values("out").values())
        return bool(missing or twice), f"of {len(self.acked())} acknowledged inputs, {missing} have no output, and {twice} have it twice"

    def close(self):
        self.kill(*list(self.running))
        if os.environ.get("KEEP"):
            print("Kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


def run(steps, make=Cluster, **options):
    """`steps` returns whether the bug showed, and the verdict."""
    def late(*_):
        raise SetUp("out of time, or stopped")
    signal.signal(signal.SIGALRM, late)
    signal.signal(signal.SIGTERM, late)
    signal.alarm(560)
    cluster, code, verdict = None, 2, "SET-UP FAILED"
    try:
        cluster = make(**options)
        shows, text = steps(cluster)
        code, verdict = int(shows), ("BUG: " if shows else "OK: ") + text
    except SetUp as failure:
        verdict = f"SET-UP FAILED: {failure}"
    except Exception:
        traceback.print_exc()
    finally:
        signal.alarm(0)
        if cluster:
            cluster.close()
    print(verdict, flush=True)
    sys.exit(code)
