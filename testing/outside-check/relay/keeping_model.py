"""What the bridge of Keeping.java must have sent. A record counts on arrival, so its time is taken from its own answer."""
import collections, functools

from model import by_key, compare, number


def digest(numbers):
    return functools.reduce(lambda total, each: (total * 31 + each) % 1_000_003, numbers, 0)


def answers(events):
    """The outputs for one key's (number, time)."""
    elements, entries, timers = [], {}, set()

    def show(cause, time_ms):
        return f"{cause} {time_ms} {digest(elements)} {digest(value for _, value in sorted(entries.items()))}"

    for n, time_ms in [*events, (None, float("inf"))]:
        for due in sorted(due for due in timers if due[0] <= time_ms):
            timers.remove(due)
            yield show(f"timer{due[1]}", due[0])
        if n is None:
            return
        if n % 97 == 0:
            elements.clear()
        elif n % 7 > 1 or not elements:
            elements.append(n)
        else:
            elements.pop(-(n % 7))
        if n % 31 == 0:
            entries.clear()
        entries[n % 50] = n
        (timers.add if n % 3 else timers.discard)(((time_ms // 4000 + 2) * 4000, n % 2))
        yield show(n, time_ms)


def outputs(timed, erased_ms=0):
    """One key's answers and windows. An erasure ends its timers and its open window, and it then starts anew."""
    before, after = [each for each in timed if each[1] < erased_ms], [each for each in timed if each[1] >= erased_ms]
    starts = collections.defaultdict(list)
    for n, time_ms in [each for each in before if each[1] // 3000 * 3000 + 3000 < erased_ms] + after:
        starts[time_ms // 3000 * 3000].append(n)
    return ([answer for answer in answers(before) if int(answer.split()[1]) < erased_ms] + list(answers(after)),
            [" ".join(map(str, [start, *numbers])) for start, numbers in starts.items()])


def erasure_time(timed, agreed_ms, sent):
    """A lane that hears late erases late. This is the first time within two minutes that explains what was sent."""
    later = {time_ms + 1 for _, time_ms in timed} | set(range(agreed_ms // 1000 * 1000 + 1, agreed_ms + 120_000, 1000))
    tried = sorted(ms for ms in later | {agreed_ms} if agreed_ms <= ms < agreed_ms + 120_000)
    return next((ms for ms in tried if outputs(timed, ms) == sent), agreed_ms)


def faults(events, kept, piles, erased={}):
    """`events` are those from the former group's offsets on. `erased` has the agreed time for some keys."""
    times = {number(row.value): int(row.value.split()[1]) for row in kept if not row.value.startswith("timer")}
    found = [f"kept: {row.value} has no answer" for row in events if number(row.value) not in times][:5]
    wanted, windows, sinks = {}, {}, [by_key(kept), by_key(piles)]
    for key, rows in by_key(events).items():
        timed = [(n, times[n]) for row in rows if (n := number(row.value)) in times]
        if timed != sorted(timed, key=lambda each: each[1]):
            found.append(f"the time of {key} goes back")
        erased_ms = key in erased and erasure_time(timed, erased[key], tuple([row.value for row in sink[key]] for sink in sinks))
        if erased_ms > erased.get(key, 0):
            print(f"{key} was erased at least {erased_ms - erased[key]} ms after {erased[key]}")
        wanted[key], windows[key] = outputs(timed, erased_ms)
    return [*found, *compare("kept", wanted, kept), *compare("piles", windows, piles)]
