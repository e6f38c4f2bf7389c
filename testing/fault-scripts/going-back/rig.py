"""A Kafka broker whose files can be put back, and a job on it that is under load."""
import itertools, json, os, random, shutil, signal, subprocess, threading, time, urllib.request
from fnmatch import fnmatch
from pathlib import Path
from unittest.mock import patch
from confluent_kafka import OFFSET_BEGINNING, OFFSET_END, Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

JDK, BEGAN, INPUTS, KEYS = Path(os.environ["JAVA_HOME"], "bin"), time.monotonic(), ("in", "outside"), 1000


class Bug(Exception):
    pass


def note(text):
    print(f"{time.monotonic() - BEGAN:4.0f} s  {text}", flush=True)


def check(holds, what):
    if not holds:
        raise Bug(what)


def copy(source, target):
    """Files may vanish meanwhile, as in any backup of a folder that is in use."""
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, target], stderr=subprocess.DEVNULL)


class Broker:
    def __init__(self, release, work, port):
        self.work, self.data, self.address, self.process = work, work / "kafka", f"127.0.0.1:{port + 1}", None
        self.java = [JDK / "java", "-Xmx1g", "-XX:TieredStopAtLevel=1", "-cp", f"{release}/lib/kafka/*"]
        (work / "settings").write_text("\n".join([
            "node.id=0", "process.roles=broker,controller", f"controller.quorum.voters=0@127.0.0.1:{port}",
            f"listeners=PLAINTEXT://{self.address},CONTROLLER://127.0.0.1:{port}", "controller.listener.names=CONTROLLER",
            f"log.dirs={self.data}", "offsets.topic.replication.factor=1", "offsets.topic.num.partitions=1",
            "log.index.size.max.bytes=1000000", "broker.session.timeout.ms=3000", "broker.heartbeat.interval.ms=500"]))

    def format(self):
        subprocess.run([*self.java, "kafka.tools.StorageTool", "format", "-t", "Z29uZS1iYWNrLWV4cGVyaQ", "-c",
                        self.work / "settings"], check=True, capture_output=True)

    def start(self):
        self.process = subprocess.Popen([*self.java, "kafka.Kafka", self.work / "settings"],
                                        stdout=open(self.work / "kafka.log", "a"), stderr=subprocess.STDOUT)
        self.admin = AdminClient({"bootstrap.servers": self.address, "log_level": 0, "reconnect.backoff.max.ms": 200})
        self.admin.list_topics(timeout=60)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def back_up(self, name="backup"):
        self.process.send_signal(signal.SIGSTOP)
        copy(self.data, self.work / name)
        self.process.send_signal(signal.SIGCONT)

    def read(self, topic, ends=None):
        consumer = Consumer({"bootstrap.servers": self.address, "group.id": "check", "enable.auto.commit": False,
                             "enable.partition.eof": True, "auto.offset.reset": "earliest", "fetch.wait.max.ms": 10,
                             "queued.min.messages": 10_000_000, "log_level": 0})
        unread = set(consumer.list_topics(topic, 30).topics[topic].partitions)
        consumer.assign([TopicPartition(topic, index, OFFSET_BEGINNING) for index in unread])
        while unread:
            for record in consumer.consume(10000, 0.05):
                if not record.error():
                    yield record
                elif record.error().code() == KafkaError._PARTITION_EOF:
                    unread.discard(record.partition())
                    if ends is not None:
                        ends[record.partition()] = record.offset()
        consumer.close()

    def first_since(self, topic, index, time_ms):
        """The first offset from a time on, or else the partition's end."""
        consumer = Consumer({"bootstrap.servers": self.address, "group.id": "check", "log_level": 0})
        [found] = consumer.offsets_for_times([TopicPartition(topic, index, time_ms)], 30)
        end = consumer.get_watermark_offsets(TopicPartition(topic, index), 30)[1]
        consumer.close()
        return end if found.offset == OFFSET_END else found.offset


class Rig:
    def __init__(self, release, work, port, store):
        work.mkdir(exist_ok=True)
        self.release, self.work, self.port, self.store = release, work, port, store
        self.broker = Broker(release, work, port + 900)
        self.numbers, self.load, self.flowing = itertools.count(), None, False
        # For each topic, the key and value at each partition and offset. It outlasts trimming.
        self.inputs = {topic: {} for topic in INPUTS}
        # For each topic, the key of each input that was acknowledged and has been lost.
        self.lost = {topic: {} for topic in INPUTS}
        # For each backup, the inputs that had been acknowledged before it.
        self.saved, self.accident_ms = {}, None

    def start(self, *words):
        return subprocess.Popen([self.release / "bin/tidewater", *map(str, words), "--dir", self.work / "job"],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def tw(self, *words, succeeds=True):
        """`succeeds` is None if either will do."""
        command = self.start(*words)
        said = command.communicate(timeout=150)[0]
        check(succeeds in (None, command.returncode == 0), f"{words} gave {command.returncode}: {said}")
        if "--json" not in words:
            note(f"{' '.join(map(str, words[:4]))}: {said.strip()[-int(os.environ.get('SHOWN', 200)):]}")
        return said

    def get(self, path, port=None):
        request = urllib.request.Request(f"http://127.0.0.1:{port or self.port}{path}", headers={
            "Authorization": "Bearer " + (self.work / "job/token").read_text().strip()})
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5).read().decode()

    def create(self, *more, job="Tally", coordinators=2):
        self.broker.format()
        services = self.work / "classes/META-INF/services"
        services.mkdir(parents=True)
        (services / "dev.tidewater.api.Job").write_text(job)
        subprocess.run([JDK / "javac", "-proc:none", "-cp", f"{self.release}/lib/*", "-d", self.work / "classes",
                        Path(__file__).with_name(f"{job}.java")], check=True)
        subprocess.run([JDK / "jar", "cf", self.work / "job.jar", "-C", self.work / "classes", "."], check=True)
        self.broker.start()
        self.broker.admin.create_topics([NewTopic("outside", 2, 1)])["outside"].result()
        self.tw(*self.up_words(coordinators), *more)

    def up_words(self, coordinators=2):
        return ("up", "--kafka", self.broker.address, "--job", self.work / "job.jar", "--workers", 2, "--coordinators", coordinators,
                "--lanes", 2, "--bins", 32, "--worker-memory", "512m", "--durability", "replicated",
                "--base-port", self.port, "--store", self.store, "--set", "cleanup-interval=2s")

    def on_clock(self, name):
        """The processes that start in this context read the clock of that name. It needs libfaketime."""
        return patch.dict(os.environ, LD_PRELOAD="/usr/$LIB/faketime/libfaketimeMT.so.1", FAKETIME_TIMESTAMP_FILE=str(self.work / name),
                          FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")

    def set_clocks(self, step, *names):
        for name in names:
            (self.work / "step").write_text(step)
            (self.work / "step").rename(self.work / name)

    def description(self):
        return json.loads((self.work / "job/cluster.json").read_text())

    def signal(self, prefix, number=signal.SIGKILL):
        for node in self.description()["nodes"] if (self.work / "job/cluster.json").exists() else []:
            command = Path(f"/proc/{node['pid']}/cmdline")
            if node["name"].startswith(prefix) and command.exists() and str(self.work).encode() in command.read_bytes():
                os.kill(node["pid"], number)

    def until(self, what, test, seconds=90):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            try:
                status = json.loads(self.get("/api/status"))
                if test(status):
                    note(what)
                    return status
            except OSError:
                pass
            time.sleep(0.1)
        raise Bug(f"not within {seconds} s: {what}\n{self.tw('status', succeeds=None)}")

    def until_running(self):
        return self.until("the job runs", lambda status: status["running"] and not status["binsWaiting"])

    def until_loss(self):
        return self.until("a loss is named", lambda status: "accept-loss" in str(status["problems"]))

    def producer(self):
        """Its partitioner is not Java's, so half of the records are misplaced.

        It is not idempotent, since a broker that has been put back hands out producer ids that are still in use."""
        return Producer({"bootstrap.servers": self.broker.address, "max.in.flight": 1, "log_level": 0,
                         "topic.metadata.refresh.interval.ms": 100, "metadata.max.age.ms": 900_000})

    def flow(self, rate=500):
        def produce():
            producer = self.producer()
            while self.flowing:
                for number, topic in itertools.product(itertools.islice(self.numbers, rate // 20), INPUTS):
                    producer.produce(topic, str(number), f"k{random.randrange(KEYS)}", on_delivery=self.on_delivery)
                producer.poll(0)
                time.sleep(0.05)
            producer.flush(30)
        self.flowing, self.load = True, threading.Thread(target=produce, daemon=True)
        self.load.start()

    def on_delivery(self, error, record):
        check(not error, error)
        self.inputs[record.topic()][record.partition(), record.offset()] = record.key(), record.value().decode()

    def rest(self):
        self.flowing = False
        if self.load:
            self.load.join()

    def send(self, pairs):
        producer = self.producer()
        for (key, number), topic in itertools.product(pairs, INPUTS):
            producer.produce(topic, str(number), key, on_delivery=self.on_delivery)
        producer.flush(30)

    def back_up(self, name="backup"):
        self.saved[name] = {topic: records.copy() for topic, records in self.inputs.items()}
        self.broker.back_up(name)

    def forget(self, topic, places):
        for key, number in [self.inputs[topic].pop(place) for place in places]:
            self.lost[topic][number] = key

    def put_back(self, *patterns, name="backup"):
        """Without patterns, the whole disk goes back."""
        self.rest()
        self.broker.kill()
        self.accident_ms = int(time.time() * 1000)
        data = self.broker.data
        for folder in [folder for pattern in patterns for folder in data.glob(pattern)] if patterns else [data]:
            copy(self.work / name / folder.relative_to(data), folder)
        self.broker.start()
        for topic in INPUTS:
            self.find_survivors(topic, patterns or ["*"], self.saved[name][topic])
        note(f"put back: {patterns or 'all of Kafka'}")
        self.flow()

    def find_survivors(self, topic, patterns, saved):
        """The log must hold only what was acknowledged, and lack only the ends of the partitions that were put back."""
        acknowledged, ends = self.inputs[topic], {}
        left = {(record.partition(), record.offset()): (record.key(), record.value().decode())
                for record in self.broker.read(topic, ends) if not record.headers()}
        strange = left.items() - acknowledged.items()
        check(not strange, f"{topic} holds {len(strange)} inputs that were not acknowledged so: {sorted(strange)[:3]}")
        starts = {index: self.broker.first_since(topic, index, 0) for index in ends}
        last = dict(sorted(left))
        gone = [(index, offset) for index, offset in acknowledged.keys() - left.keys() if offset >= starts[index]]
        for index, offset in gone:
            was_put_back = any(fnmatch(f"{topic}-{index}", pattern) for pattern in patterns)
            is_new = saved.get((index, offset)) != acknowledged[index, offset]
            check(was_put_back and is_new and offset > last.get(index, -1), f"{topic}-{index} should still hold offset {offset}")
        self.forget(topic, gone)

    def close(self):
        self.flowing = False
        self.signal("")
        self.broker.kill()
