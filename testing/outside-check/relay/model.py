"""What Relay.java must have sent, from its input and its rejects alone. `faults` returns a list of sentences."""
import collections, itertools, re

Row = collections.namedtuple("Row", "topic partition offset timeMs key value header")
SINKS = ["first", "second", "third", "each", "totals", "relay.rejects"]


def by_key(rows):
    keys = collections.defaultdict(list)
    for row in rows:
        keys[row.key].append(row)
    return keys


def number(value):
    return int(value.split()[0])


def compare(sink, wanted, rows):
    got = {key: [row.value for row in some] for key, some in by_key(rows).items()}
    for key in sorted(wanted.keys() | got.keys()):
        right, sent = wanted.get(key, []), got.get(key, [])
        if right != sent:
            at = next(i for i, (a, b) in enumerate(zip(right + [None], sent + [None])) if a != b)
            yield f"{sink}: output {at} of {key} is {sent[at:at + 2]}, and should be {right[at:at + 2]}"


def later_stage(values, key_of, seen):
    """A key gets its values by time. The manual leaves ties between senders open, so those follow the counts that were `seen`."""
    wanted = collections.defaultdict(list)
    for value in sorted(values, key=lambda value: (int(value.split()[-1]), seen.get(number(value), 0))):
        outputs = wanted[key_of(number(value))]
        outputs.append(f"{value} {len(outputs) + 1} {value.split()[-1]}")
    return wanted


def only(wanted, test):
    return {key: [value for value in values if test(number(value))] for key, values in wanted.items()}


def first_stage(key_rows, erased_ms=0):
    """One key's outputs, and its windows' counts. An erasure resets its count, and empties the window that is open then."""
    parts = [row for row in key_rows if row.timeMs < erased_ms], [row for row in key_rows if row.timeMs >= erased_ms]
    kept = [row for row in key_rows if not erased_ms - 3000 <= row.timeMs // 3000 * 3000 <= row.timeMs < erased_ms]
    return ([f"{row.value} {count} {row.timeMs}" for rows in parts for count, row in enumerate(rows, 1)],
            collections.Counter(row.timeMs // 3000 * 3000 for row in kept))


def results(log, refused, erased={}):
    """`refused` tells the inputs that are in the wrong partition for the job's declaration. `erased` has a time for some keys."""
    rejects = collections.Counter(("kgh".index(row.key[0]), int(re.search(r"\d{7,}", row.value)[0])) for row in log["relay.rejects"])
    misplaced = {(0, number(row.value)) for row in log["in"] if refused(row)}
    yield from (f"{each} is rejected {count} times" for each, count in rejects.items() if count > 1)
    yield from (f"{each} is rejected for no reason" for each in rejects.keys() - misplaced if each[1] % 33 != each[0])
    yield from (f"{each} is misplaced, and not rejected" for each in misplaced - rejects.keys())

    first, windows = {}, collections.defaultdict(collections.Counter)
    for key, rows in by_key(log["in"]).items():
        first[key], windows[key] = first_stage([row for row in rows if (0, number(row.value)) not in rejects], erased.get(key, 0))
    yield from compare("first", only(first, lambda n: n % 4 < 2), log["first"])
    yield from compare("each", {key: [f"{start} {count}" for start, count in sorted(counts.items())] for key, counts in windows.items()}, log["each"])
    totals = collections.defaultdict(list)
    for counts in windows.values():
        for start, count in counts.items():
            totals[f"w{start}"].append(count)
    yield from compare("totals", {key: [f"{len(counts)} {sum(counts)}"] for key, counts in totals.items()}, log["totals"])

    def arriving(stage, wanted, test):
        return [value for values in only(wanted, test).values() for value in values if (stage, number(value)) not in rejects]

    # Each value of the second stage reaches a sink or the third stage. Only a reject there hides its count.
    seen = {number(row.value): int(row.value.split()[3]) for row in log["second"] + log["third"]}
    seen |= {int(found[1]): int(found[2]) for row in log["relay.rejects"] if (found := re.search(r"(\d{7,}) \d+ \d+ (\d+) \d+", row.value))}
    second = later_stage(arriving(1, first, lambda n: n % 2 == 0), lambda n: f"g{n % 37}", seen)
    yield from compare("second", only(second, lambda n: n % 5 < 3), log["second"])
    seen = {number(row.value): int(row.value.split()[5]) for row in log["third"]}
    yield from compare("third", later_stage(arriving(2, second, lambda n: n % 5 > 1), lambda n: f"h{n % 13}", seen), log["third"])


def varints(data):
    value = shift = 0
    for byte in data:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield value
            value = shift = 0


def position(header):
    data = iter(header)
    _, stage, bin, generation, ordinal, _ = itertools.islice(varints(data), 6)
    return stage, bin, generation, ordinal, next(varints(bytes(data)[4:]), 0)


def generations(log, layouts):
    """No owner of a bin sends after a later one, whichever strands their records have. `layouts` has each incarnation's bins by stage."""
    latest = {}
    for row in (row for sink in SINKS for row in log[sink]):
        stage, strand, generation, _, incarnation = position(bytes.fromhex(row.header))
        bin = row.topic, row.partition, incarnation, stage, strand % layouts.get(incarnation, {}).get(stage, strand + 1)
        if generation < latest.get(bin, 0):
            yield f"{row.topic}: bin {bin[3:]} has generation {generation} after {latest[bin]}"
        latest[bin] = max(generation, latest.get(bin, 0))


def ownership(log, tenures):
    """A bin numbers its records in a sink with no gap, no owner sends after a later one, and its tenures tile time."""
    for sink in SINKS:
        last = {}
        for row in log[sink]:
            stage, bin, generation, ordinal, incarnation = position(bytes.fromhex(row.header))
            before = last.get((incarnation, stage, bin), (0, -1))
            if generation < before[0] or ordinal != before[1] + 1:
                yield f"{sink}: bin {stage}/{bin} has (generation, ordinal) {generation, ordinal} after {before}"
            last[incarnation, stage, bin] = generation, ordinal
    ends = {}
    for tenure in sorted(tenures, key=lambda tenure: tenure["generation"]):
        bin = tenure["stage"], tenure["bin"]
        if ends.get(bin, tenure["fromMs"]) != tenure["fromMs"]:
            yield f"after a tenure that ends at {ends[bin]} comes {tenure}"
        ends[bin] = tenure["toMs"]
    yield from (f"bin {bin} has no owner" for bin, end in ends.items() if end is not None)


def faults(log, live, confirmed, tenures, refused, erased={}):
    logged = collections.Counter(row.value for row in log["in"])
    found = [f"input {value} is logged {logged[value]} times" for value in {*confirmed, *logged} if logged[value] != 1]
    found += [f"{sink}: a consumer got other records than the log has" for sink in SINKS if sorted(live[sink]) != sorted(log[sink])]
    return found + list(results(log, refused, erased)) + list(ownership(log, tenures))
