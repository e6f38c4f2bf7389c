"""Compares the sinks with the input that is left, as a consumer would by docs/lost-records.md."""
import collections, json, time
from confluent_kafka import TopicPartition
from rig import INPUTS, KEYS, Bug, check, note

SINKS = "counted", "timed", "regrouped", "bridged"


def header(record):
    """The stage, bin, generation, ordinal and time."""
    varints, value, shift = [], 0, 0
    for byte in dict(record.headers())["tw"][1:]:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            varints, value, shift = varints + [value], 0, 0
            if len(varints) == 5:
                return varints


def incarnation(record):
    """It follows the digest, and is 0 if the header ends there."""
    data, at = dict(record.headers())["tw"], 1
    for _ in range(5):
        while data[at] >= 128:
            at += 1
        at += 1
    return sum((byte & 127) << 7 * index for index, byte in enumerate(data[at + 4:]))


def judge(sink, texts, needed, allowed, given_up=()):
    """`needed` has the keys of the inputs that must count once, and `allowed` of those that may. Returns their answers.

    In the later stage, an input that was given up may count under whichever key it arrives."""
    answers, counts, keys = {}, collections.Counter(), needed | allowed
    for text in texts[sink]:
        number, *_, count = text.split()
        if number in given_up:
            key = text.split()[-2][-1]
        else:
            check(number in keys, f"'{text}' stands in {sink}, but its input does not count")
            check(number not in answers, f"{sink} answers {number} twice")
            key, answers[number] = keys[number], text
        counts[key] += 1
        check(int(count) == counts[key], f"'{text}' in {sink} should count {counts[key]}")
    missing = sorted(map(int, needed.keys() - answers.keys()))
    check(not missing, f"{sink} lacks {len(missing)} answers: {missing[:5]}")
    return answers


class Model:
    def __init__(self, rig):
        self.rig = rig
        self.skipped = collections.defaultdict(set)
        self.deleted = collections.defaultdict(list)
        # Ranges of inputs' numbers, each with the version that must have answered them.
        self.versions = []
        # The numbers of lost inputs whose effects the operator has kept, if a checkpoint had them.
        self.kept = {topic: set() for topic in INPUTS}
        # Those of the inputs whose records between the stages the operator has given up.
        self.given_up = set()
        # For each topic, the inputs that counted at the last comparison.
        self.counting = {}
        # What a consumer had read of each sink before a loss.
        self.read_earlier = collections.defaultdict(list)

    def read_sinks(self):
        for sink in SINKS:
            self.read_earlier[sink] += self.rig.broker.read(sink)

    def empty_sinks(self):
        for sink in SINKS:
            ends = {}
            self.deleted[sink] += self.rig.broker.read(sink, ends=ends)
            for answer in self.rig.broker.admin.delete_records([TopicPartition(sink, *end) for end in ends.items()]).values():
                answer.result()

    def standing(self, sink, outcomes, counts):
        """The last record under each of a bin's ordinals, up to its count. All other records must be listed.

        Until a loss has been accepted there are no counts, and every record stands."""
        name = lambda record: {"topic": sink, "index": record.partition()}
        content = lambda record: (record.key(), record.value(), header(record)[4])
        listed = [sent for outcome in outcomes for sent in outcome["abandoned"]]
        is_named = lambda field, record: any(name(record) in outcome[field] for outcome in outcomes)

        def place(record):
            stage, bin, _, ordinal, _ = header(record)
            return record.partition(), stage, bin, ordinal

        def abandon(record):
            check(any(sent["sink"] == name(record) and sent["offsets"]["from"] <= record.offset() < sent["offsets"]["to"] for sent in listed),
                  f"{record.value()} at {record.offset()} of {sink}-{record.partition()} does not stand, but is not listed")

        def is_overtaken(record):
            """Whether an earlier output of its key has come behind it."""
            own = by_key[record.partition(), record.key()]
            return any(place(other) < place(record) for other in own[list(map(id, own)).index(id(record)):])

        last, deleted, by_key = {}, set(map(id, self.deleted[sink])), collections.defaultdict(list)
        for record in [*self.deleted[sink], *self.rig.broker.read(sink)]:
            earlier = last.get(place(record))
            if earlier is not None:
                check(header(earlier)[2] < header(record)[2], f"{sink} repeats {place(record)} under no higher generation")
                has_expired = id(earlier) in deleted and is_named("expired", record)
                check(has_expired or is_overtaken(earlier) or content(earlier) != content(record), f"{sink} holds {record.value()} twice, as {place(record)}")
                if content(earlier) != content(record):
                    abandon(earlier)
            last[place(record)] = record
            by_key[record.partition(), record.key()].append(record)
        last = {place(record): record for record in self.read_earlier[sink] if is_named("gaps", record)} | last
        if not outcomes:
            counts = [{"topic": sink, "partition": partition, "stage": stage, "bin": bin, "count": count, "reachedMs": 0}
                      for (partition, stage, bin), count in collections.Counter(each[:3] for each in last).items()]
        texts, offsets = [], {}
        for each in counts:
            for ordinal in range(each["count"] if each["topic"] == sink else 0):
                record = last.pop((each["partition"], each["stage"], each["bin"], ordinal), None)
                check(record is not None, f"{sink} lacks ordinal {ordinal} of {each}")
                texts.append(record.value().decode())
                check(is_named("gaps", record) or offsets.get(record.key(), -1) < record.offset(), f"{record.value()} in {sink} stands out of order")
                offsets[record.key()] = record.offset()
        reached = {(each["stage"], each["bin"]): each["reachedMs"] for each in counts if each["topic"] == sink}
        for record in last.values():
            stage, bin, _, _, time_ms = header(record)
            check(time_ms < reached.get((stage, bin), 0), f"{record.value()} in {sink} is neither counted nor abandoned")
            abandon(record)
        return texts

    def compare(self):
        outcomes = [loss["outcome"] for loss in json.loads(self.rig.get("/api/losses")) if loss.get("outcome")]
        counts = json.loads(self.rig.get("/api/losses/counts")) if outcomes else None
        texts = {sink: self.standing(sink, outcomes, counts) for sink in SINKS}
        left = lambda keys, place: {number: key for number, key in keys.items() if number not in self.skipped[place]}
        keys_in = lambda topic: {number: key for key, number in self.rig.inputs[topic].values()}
        kept_in = lambda topic: {number: self.rig.lost[topic][number] for number in self.kept[topic]}

        events = left(keys_in("in"), "first")
        counted = judge("counted", texts, events, kept_in("in"))
        for numbers, version in self.versions:
            wrong = [text for number, text in counted.items() if int(number) in numbers and text.split()[1] != version]
            check(not wrong, f"{len(wrong)} answers are not of {version}: {wrong[:3]}")
        kept = {number: key for number, key in kept_in("in").items() if number in counted}
        judge("timed", texts, left(events | kept, "timer"), {})
        digits = left({number: text[-1] for number, text in counted.items() if number not in self.given_up}, "later")
        regrouped = judge("regrouped", texts, digits, {}, self.given_up)
        check(all(text.startswith(counted[number] + " ") for number, text in regrouped.items()), "the stages disagree")
        bridged = judge("bridged", texts, left(keys_in("outside"), "bridged"), kept_in("outside"))
        self.counting = {"in": counted.keys(), "outside": bridged.keys()}
        note(f"RIGHT: all four sinks, for {len(events)} events, and {len(kept)} lost ones that count. The later stage has {len(texts['regrouped'])}")

    def settle(self, seconds=75):
        """Every key gets one more event, which shows its state."""
        self.rig.rest()
        self.rig.send([(f"k{key}", next(self.rig.numbers)) for key in range(KEYS)])
        deadline = time.monotonic() + seconds
        while True:
            time.sleep(3)
            try:
                self.compare()
                return self.rig.flow()
            except (Bug, OSError) as failure:
                if time.monotonic() > deadline:
                    raise Bug(f"{failure}\n{self.rig.tw('status', succeeds=None)}")
