#!/usr/bin/env python3
"""Has a real Kafka lose the ends of some partitions under load, accepts the loss, and checks the sinks against the
input that is left. While the job replays, a worker is drained and another is killed.

It needs JAVA_HOME and confluent_kafka, and uses ports 7000 to 7999 on loopback. It exits with 1 if a check fails.
"""
import argparse, collections, itertools, json, os, random, shutil, signal, subprocess, tempfile, threading, time
from pathlib import Path
from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=lambda text: Path(text).resolve())
parser.add_argument("victims", nargs="+", help="partitions' folders, such as in-0 or 'counting.exchange.*'; or disk")
parser.add_argument("--rate", type=int, default=5000, help="records a second, for each of the two inputs")
args = parser.parse_args()
KAFKA, JDK, work = "127.0.0.1:7901", Path(os.environ["JAVA_HOME"], "bin"), Path(tempfile.mkdtemp())
data, backup, stopping = work / "kafka", work / "backup", threading.Event()
JAVA = [JDK / "java", "-Xmx1g", "-cp", f"{args.release}/lib/kafka/*"]


def tidewater(*words, check=True):
    done = subprocess.run([args.release / "bin/tidewater", *words, "--dir", work / "job"], capture_output=True, text=True)
    assert not check or done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def start_kafka():
    return subprocess.Popen([*JAVA, "kafka.Kafka", work / "settings"], stdout=open(work / "kafka.log", "a"), stderr=subprocess.STDOUT)


def prepare():
    (work / "settings").write_text("\n".join([
        "node.id=0", "process.roles=broker,controller", "controller.quorum.voters=0@127.0.0.1:7900",
        f"listeners=PLAINTEXT://{KAFKA},CONTROLLER://127.0.0.1:7900", "controller.listener.names=CONTROLLER",
        f"log.dirs={data}", "offsets.topic.replication.factor=1", "log.index.size.max.bytes=1000000"]))
    subprocess.run([*JAVA, "kafka.tools.StorageTool", "format", "-t", "Z29uZS1iYWNrLWV4cGVyaQ", "-c", work / "settings"],
                   check=True, capture_output=True)
    services = work / "classes/META-INF/services"
    services.mkdir(parents=True)
    (services / "dev.tidewater.api.Job").write_text("Counting")
    subprocess.run([JDK / "javac", "-proc:none", "-cp", f"{args.release}/lib/*", "-d", work / "classes",
                    Path(__file__).with_name("Counting.java")], check=True)
    subprocess.run([JDK / "jar", "cf", work / "job.jar", "-C", work / "classes", "."], check=True)


def produce():
    producer = Producer({"bootstrap.servers": KAFKA, "retries": 0, "message.timeout.ms": 1000, "log_level": 0,
                         "queue.buffering.max.messages": 0})
    began = time.monotonic()
    for number in itertools.takewhile(lambda _: not stopping.is_set(), itertools.count()):
        for topic in "in", "outside":
            producer.produce(topic, str(number), f"k{random.randrange(2000)}")
        if number % 50 == 0:
            producer.poll(0)
            time.sleep(max(0, began + number / args.rate - time.monotonic()))
    producer.flush()


def read(topic):
    consumer = Consumer({"bootstrap.servers": KAFKA, "group.id": "check", "enable.auto.commit": False, "enable.partition.eof": True})
    unread = set(consumer.list_topics(topic).topics[topic].partitions)
    consumer.assign([TopicPartition(topic, index, 0) for index in unread])
    while unread:
        for record in consumer.consume(10000, 0.2):
            if not record.error():
                yield record
            elif record.error().code() == KafkaError._PARTITION_EOF:
                unread.discard(record.partition())
    consumer.close()


def await_status(what, is_done):
    for _ in range(120):
        if is_done(tidewater("status", "--json", check=False)):
            return
        time.sleep(1)
    raise AssertionError(f"waited in vain until {what}: {tidewater('status', check=False)}")


def position(record):
    """The stage, bin, generation, ordinal and time."""
    varints, value, shift = [], 0, 0
    for byte in dict(record.headers())["tw"][1:]:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            varints, value, shift = varints + [value], 0, 0
    return varints[:5]


def judge(sink):
    """The records that stand and those that are abandoned, by the manual's rule."""
    counts = {(each["stage"], each["bin"]): each
              for each in map(json.loads, tidewater("accept-loss", "--counts", "--json").splitlines()) if each["topic"] == sink}
    slots, stand = collections.defaultdict(list), []
    for record in read(sink):
        stage, bin, _, ordinal, _ = position(record)
        slots[stage, bin, ordinal].append(record)
    for (stage, bin, ordinal), records in slots.items():
        if ordinal < counts[stage, bin]["count"]:
            stand.append(records.pop())
        else:
            assert position(records[-1])[4] < counts[stage, bin]["reachedMs"], f"{sink} has a record that is not counted yet"
    return stand, list(itertools.chain(*slots.values()))


def check(sink, keys, abandoned, may_repeat):
    """`keys` gives each surviving input's key. Returns the answers that stand."""
    (stand, others), counts, standing = judge(sink), collections.defaultdict(list), {}
    for text in (record.value().decode() for record in stand):
        number = text.split()[0]
        assert number in keys and number not in standing, f"'{text}' must not stand in {sink}"
        standing[number] = text
        counts[keys[number]].append(int(text.split()[-1]))
    assert len(standing) == len(keys), f"{sink} lacks {len(keys) - len(standing)} answers"
    for key, found in counts.items():
        assert sorted(found) == list(range(1, len(found) + 1)), f"{sink} has miscounted {key}"
    for record in others:
        partition, offset, text = record.partition(), record.offset(), record.value().decode()
        if standing.get(text.split()[0]) == text and offset in repeated.get((sink, partition), ()):
            continue
        assert may_repeat, f"{sink} repeats '{text}' though no original was lost"
        assert offset in abandoned.get((sink, partition), ()), f"'{text}' in {sink} is not listed as abandoned"
    print(f"{sink}: {len(keys)} inputs counted exactly, {len(others)} records abandoned", flush=True)
    return standing


def survivors(topic):
    return {record.value().decode(): record.key() for record in read(topic) if not record.headers()}


prepare()
kafka, load = start_kafka(), threading.Thread(target=produce, daemon=True)
try:
    admin = AdminClient({"bootstrap.servers": KAFKA, "log_level": 0})
    admin.create_topics([NewTopic("outside", 2, 1)])["outside"].result()
    tidewater("up", "--kafka", KAFKA, "--job", work / "job.jar", "--workers", "3", "--lanes", "3", "--bins", "24",
              "--worker-memory", "700m", "--durability", "replicated", "--base-port", "7000")
    load.start()
    time.sleep(20)
    kafka.send_signal(signal.SIGSTOP)
    shutil.copytree(data, backup)
    kafka.send_signal(signal.SIGCONT)
    time.sleep(20)
    kafka.kill()
    kafka.wait()
    lost = [data] if args.victims == ["disk"] else [folder for pattern in args.victims for folder in data.glob(pattern)]
    for folder in lost:
        shutil.rmtree(folder)
        shutil.copytree(backup / folder.relative_to(data), folder)
    kafka = start_kafka()
    await_status("the loss is named", lambda status: "has lost records" in status)
    time.sleep(10)
    began = time.monotonic()
    print(tidewater("accept-loss", "--yes"), f"That took {time.monotonic() - began:.1f} s.", flush=True)
    time.sleep(3)
    tidewater("drain", "worker-2")
    time.sleep(3)
    nodes = json.loads((work / "job/cluster.json").read_text())["nodes"]
    os.kill(next(node["pid"] for node in nodes if node["name"] == "worker-0"), signal.SIGKILL)
    time.sleep(1)
    tidewater("node", "start", "worker-0")
    time.sleep(10)
    stopping.set()
    load.join()
    await_status("the job runs", lambda status: '"running":true' in status and "lane" not in str(json.loads(status)["problems"]))
    time.sleep(20)
    abandoned, repeated = ({
        (sent["sink"]["topic"], sent["sink"]["index"]): range(sent["offsets"]["from"], sent["offsets"]["to"])
        for line in tidewater("accept-loss", "--json").splitlines() for sent in json.loads(line)["outcome"].get(field, [])}
        for field in ("abandoned", "repeated"))
    print(*tidewater("accept-loss", "--counts").splitlines()[:12], "...", sep="\n")
    has_lost = lambda topic: any(folder == data or folder.name.startswith(topic + "-") for folder in lost)
    counted = check("counted", survivors("in"), abandoned, has_lost("in"))
    regrouped = check("regrouped", {number: text[-1] for number, text in counted.items()}, abandoned, has_lost("in"))
    assert all(text.startswith(counted[number] + " ") for number, text in regrouped.items()), "the stages disagree"
    check("bridged", survivors("outside"), abandoned, has_lost("outside"))
    print("passed")
finally:
    stopping.set()
    tidewater("down", check=False)
    kafka.kill()
    kafka.wait()
    print(work) if os.environ.get("KEEP") else shutil.rmtree(work)
