"""What Asking.java must have sent, with keys that are spread over partitions, erasures and savepoints."""
import collections, re

import model
from model import by_key, number


def in_order(log):
    """Orders the input by time. The manual leaves ties between partitions open, so those follow the counts that were sent."""
    rows = (row for sink in ("first", "second", "third", "relay.rejects") for row in log[sink])
    seen = {int(found[1]): int(found[2]) for row in rows if (found := re.search(r"(\d{7,}) (\d+) \d{13}", row.value))}
    ties = collections.defaultdict(lambda: collections.defaultdict(collections.deque))
    for row in log["in"]:
        ties[row.timeMs, row.key][row.partition].append(row)
    for _, partitions in sorted(ties.items()):
        while queues := [queue for queue in partitions.values() if queue]:
            yield min(queues, key=lambda queue: seen.get(number(queue[0].value), 0)).popleft()


def erasure_times(inputs, log, erasures):
    """A lane that hears late erases late, so each lane gets the first time from the agreed one on that explains all of its keys."""
    windows, times = by_key(log["each"]), {}
    counts = {number(row.value): row.value.split()[1] for sink in ("first", "second", "third") for row in log[sink]}

    def explains(key, time_ms):
        outputs, starts = model.first_stage(inputs[key], time_ms)
        return (all(counts.get(number(value), value.split()[1]) == value.split()[1] for value in outputs)
                and [f"{start} {count}" for start, count in sorted(starts.items())] == [row.value for row in windows[key]])

    for agreed_ms, lanes in erasures:
        for keys in lanes:
            later = {row.timeMs + 1 for key in keys for row in inputs[key]} | set(range(agreed_ms // 3000 * 3000 + 1, agreed_ms + 120_000, 3000))
            tried = sorted(ms for ms in later | {agreed_ms} if agreed_ms <= ms < agreed_ms + 120_000)
            time_ms = next((ms for ms in tried if all(explains(key, ms) for key in keys)), agreed_ms)
            if time_ms != agreed_ms:
                print(f"{keys} were erased at least {time_ms - agreed_ms} ms after {agreed_ms}")
            times |= dict.fromkeys(keys, time_ms)
    return times


def chain_faults(wanted, results):
    total = 1
    if [(number(row.value), row.timeMs) for row in wanted] != [tuple(result[:2]) for result in results]:
        yield "has other results than values"
    for result in results:
        if (total := (total * 31 + result[2]) % 1_000_003) != result[3]:
            yield f"has a wrong sum in {result}"
            return


def call_faults(inputs, asked, attempts, agreed, since_ms):
    """`attempts` are the service's (number, id, answer). An erasure ends the calls that are open at its time, and resets the sum."""
    ids, answers = {(n, id) for n, id, _ in attempts}, {(n, answer) for n, _, answer in attempts}
    if not len(ids) == len({n for n, _ in ids}) == len({id for _, id in ids}):
        yield f"{len(ids)} pairs of value and id, for {len({n for n, _ in ids})} values and {len({id for _, id in ids})} ids"
    outputs = by_key(asked)
    for key in sorted(inputs.keys() | outputs.keys()):
        wanted = [row for row in inputs[key] if number(row.value) % 8 == 1 and row.timeMs >= since_ms]
        results = [[*map(int, row.value.split())] for row in outputs[key]]
        yield from (f"asked: the service never gave {each}" for each in results if each[2] and (each[0], each[2]) not in answers)
        yield from (f"asked: {each} comes before its value" for each in results if each[4] < each[1])

        def faults(cut_ms):
            before, after = [each for each in results if each[4] < cut_ms], [each for each in results if each[4] >= cut_ms]
            return [*chain_faults(wanted[:len(before)], before), *chain_faults([row for row in wanted if row.timeMs >= cut_ms], after)]

        cut_ms = agreed.get(key, 0)
        late = [ms + 1 for ms in [row.timeMs for row in wanted] + [each[4] for each in results] if cut_ms <= ms < cut_ms + 120_000]
        if all(faults(ms) for ms in [cut_ms, *late]):
            yield f"asked: {key} {faults(cut_ms)[0]}"
        elif faults(cut_ms):
            print(f"the calls of {key} were erased later than {cut_ms}")


def savepoint_faults(inputs, erased, saved_ms, counts):
    for key in sorted(inputs.keys() | counts.keys()):
        from_ms = erased[key] if erased.get(key, saved_ms) < saved_ms else 0
        if (wanted := sum(from_ms <= row.timeMs < saved_ms for row in inputs[key])) != counts.get(key, 0):
            yield f"the savepoint of {saved_ms} has {counts.get(key)} for {key}, and should have {wanted}"


def faults(log, live, confirmed, tenures, done):
    """`done` has what the operator and the service did."""
    log = log | {"in": list(in_order(log))}
    rejected = {int(re.search(r"\d{7,}", row.value)[0]) for row in log["relay.rejects"] if row.key[0] == "k"}
    inputs = by_key(row for row in log["in"] if number(row.value) not in rejected)
    erased = erasure_times(inputs, log, done["erasures"])
    agreed = {key: time_ms for time_ms, lanes in done["erasures"] for keys in lanes for key in keys}
    return [*model.faults(log, live, confirmed, tenures, lambda _: False, erased),
            *call_faults(inputs, log["asked"], done["attempts"], agreed, done["askingMs"]),
            *(fault for saved in done["savepoints"] for fault in savepoint_faults(inputs, erased, *saved))]
