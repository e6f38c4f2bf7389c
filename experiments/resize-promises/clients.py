"""Probe's producers and its consumer, and what the one must get for what Kafka has acknowledged to the others."""
import bisect, itertools, random, threading, time
from collections import Counter, defaultdict, namedtuple

from confluent_kafka import Consumer, Producer, TopicPartition

Sent = namedtuple("Sent", "ms partition offset key value headers")
NUMBERS = itertools.count(1)


def now_ms():
    return int(time.time() * 1000)


class Clients:
    def __init__(self, kafka, misplaces):
        self.config = {"bootstrap.servers": kafka, "log_level": 0}
        self.sent, self.got, self.places, self.faults, self.waits = defaultdict(list), defaultdict(list), {}, [], []
        self.consumer = Consumer(self.config | {"group.id": "live", "enable.auto.commit": False, "auto.offset.reset": "error",
                                              "fetch.min.bytes": 1 << 20, "fetch.wait.max.ms": 100})
        self.repeat(0, self.consume)
        java = {"partitioner": "murmur2_random"}
        refresh = lambda ms: {"topic.metadata.refresh.interval.ms": ms}
        for name, config in {"eager": java | refresh(200), "crc": refresh(3_000) | ({} if misplaces else java)}.items():
            self.repeat(0.06, self.events, self.producer(config), name, self.sent["in"])
        self.repeat(0.06, self.stale, self.producer(java), {})
        careful = self.producer(java | refresh(1_000) | {"transactional.id": "careful"})
        careful.init_transactions()
        self.repeat(0.1, self.transaction, careful)
        self.repeat(0.06, self.bridged, self.producer({}))
        self.repeat(1.3, self.tables, self.producer({}))

    def producer(self, config):
        return Producer(self.config | {"enable.idempotence": True} | config)

    def repeat(self, rest, step, *arguments):
        def loop():
            try:
                while True:
                    step(*arguments)
                    time.sleep(rest)
            except Exception as error:
                self.faults.append(f"a client has failed: {error!r}")
        threading.Thread(target=loop, daemon=True).start()

    def send(self, producer, topic, key, notes, headers=(), **more):
        value = str(next(NUMBERS))
        def note(error, record):
            if error:
                self.faults.append(f"Kafka has refused a record of {topic}: {error}")
            notes.append(Sent(record.timestamp()[1], record.partition(), record.offset(), key, value, tuple(headers)))
        producer.produce(topic, value, key, headers=list(headers), on_delivery=note, **more)
        producer.poll(0)

    def stale(self, producer, places):
        """Each key keeps the partition that it had first. The client would refresh its metadata whatever its settings."""
        for each in self.sent["in"][-100:]:
            places.setdefault(each.key, each.partition)
        for key in random.choices([f"stale{index}" for index in range(100)], k=16):
            self.send(producer, "in", key, self.sent["in"], partition=places.get(key, -1))

    def events(self, producer, name, notes, topic="in"):
        for _ in range(16):
            self.send(producer, topic, f"{name}{int(300 * random.random() ** 3)}", notes, [("trace", random.randbytes(4))])

    def transaction(self, producer):
        producer.begin_transaction()
        self.events(producer, "careful", notes := [])
        producer.flush()
        time.sleep(0.1)
        if random.random() < 0.3:
            return producer.abort_transaction()
        producer.commit_transaction()
        self.sent["in"] += notes

    def bridged(self, producer):
        owner = f"o{random.randrange(40)}"
        self.send(producer, "dated", owner, self.sent["dated"], [("owner", owner.encode())], timestamp=now_ms() + random.randrange(10_000, 20_000))
        self.send(producer, "news", owner, self.sent["news"])

    def tables(self, producer):
        self.send(producer, "rates", "rate", self.sent["rates"])
        self.send(producer, "registry", str(random.randrange(10)), self.sent["registry"], timestamp=now_ms() + 10_000)

    def follow(self, *sinks):
        topics = self.consumer.list_topics().topics
        known = {(each.topic, each.partition) for each in self.consumer.assignment()}
        self.consumer.incremental_assign([TopicPartition(sink, index, 0) for sink in {*sinks, *(sink for sink, _ in known)}
                                          for index in topics[sink].partitions if (sink, index) not in known])

    def consume(self):
        for record in self.consumer.consume(10_000, 0.05):
            if record.error():
                self.faults.append(f"the consumer has got {record.error()}")
                continue
            sink, key, value = record.topic(), record.key().decode(), record.value() and record.value().decode()
            if self.places.setdefault((sink, key), record.partition()) != record.partition():
                self.faults.append(f"{key} has left its partition of {sink}")
            self.got[sink].append((key, (value, tuple(record.headers()[:-1]))))
            if sink == "out":
                self.waits.append((now_ms(), now_ms() - int(value.split(":")[0])))

    def table(self, topic, effect):
        changes = defaultdict(list)
        for each in sorted(self.sent[topic]):
            changes[each.key].append((effect(each.ms), each.value))
        def row(key, ms):
            at = bisect.bisect_right(changes[key], ms, key=lambda change: change[0])
            return changes[key][at - 1][1] if at else "null"
        return row

    def expected(self, got, added_ms):
        """For each sink and key, the records with their times."""
        rate, row = self.table("rates", lambda ms: -(-(ms + 5_000) // 1_000) * 1_000), self.table("registry", lambda ms: ms + 1_000)
        wanted, events = defaultdict(list), sorted(self.sent["in"])

        def chain(sink, steps):
            folded = Counter()
            for ms, *_, key, value in sorted(steps):
                folded[key] = (folded[key] * 31 + int(value.split("/")[0])) % 1_000_000_007
                wanted[sink, key].append((ms, (f"{ms}:{value}:{rate('rate', ms)}:{folded[key]}", ())))

        chain("out", [(each.ms, 1, index, each.key, each.value) for index, each in enumerate(events)]
              + [(each.ms + 9_000, 0, int(each.value), each.key, each.value) for each in events if each.value[-1] == "0"])
        # The lanes decide the order of different keys within a millisecond. The state has to agree with what was sent.
        seen = {value.split(":")[1].split("/")[0]: index for (sink, _), own in got.items() if sink == "mixed" for index, (value, _) in enumerate(own)}
        chain("mixed", [(each.ms, seen.get(each.value, 1 << 60), each.value[-1], f"{each.value}/{row(each.value[-1], each.ms)}") for each in events])
        for sink, inputs in ("latest", events), ("owners", sorted(self.sent["dated"])):
            for each in inputs:
                wanted[sink, each.key].append((each.ms, (None if each.value[-1] == "5" else each.value, each.headers)))
        windows = Counter()
        for each in events:
            windows[each.ms // 3_000 * 3_000, 3_000, "counts", each.value[-1]] += 1
            for back in range(3):
                windows[(each.ms // 10_000 - back) * 10_000, 30_000, "sums", each.key] += int(each.value)
        for (start, size, sink, key), total in sorted(windows.items()):
            wanted[sink, key].append((start + size, (f"{start}:{total}", ())))
        if added_ms:
            wanted |= {("added", key): [each for each in own if each[0] >= added_ms] for (sink, key), own in wanted.items() if sink == "out"}
            chain("hundreds", [(each.ms, "all", "1") for each in events if each.ms >= added_ms and each.value[-2:] == "00"])
            chain("second-out", [each[:5] for each in self.sent["second"]])
        for each in sorted(self.sent["news"], key=lambda each: each.offset):
            wanted["fresh", each.key].append((each.ms, (each.value, ())))
        return wanted

    def compare(self, until_ms, added_ms):
        """Returns what is wrong, what is still missing, and how many records up to a time are right.
        The load never ends, so a surplus record shows as a wrong one in the next comparison."""
        got = defaultdict(list)
        for sink, records in list(self.got.items()):
            for key, record in list(records):
                got[sink, key].append(record)
        time.sleep(2)  # The producers have then heard of every input behind that output.
        wanted, wrong, missing, right = self.expected(got, added_ms), list(self.faults), Counter(), 0
        for place in {*got, *wanted}:
            due = [record for ms, record in wanted[place] if ms < until_ms]
            wrong += [f"{place} has {have}, not {want}" for have, want in zip(got[place], due) if have != want][:1]
            if len(got[place]) > len(wanted[place]):
                wrong.append(f"{place} has too many records, such as {got[place][-1]}")
            missing[place[0]] += max(0, len(due) - len(got[place]))
            right += len(due)
        return wrong, +missing, right
