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


def faults(events, kept, piles):
    """`events` are those from the former group's offsets on."""
    times = {number(row.value): int(row.value.split()[1]) for row in kept if not row.value.startswith("timer")}
    found = [f"kept: {row.value} has no answer" for row in events if number(row.value) not in times][:5]
    wanted, windows = {}, {}
    for key, rows in by_key(events).items():
        timed = [(n, times[n]) for row in rows if (n := number(row.value)) in times]
        if timed != sorted(timed, key=lambda each: each[1]):
            found.append(f"the time of {key} goes back")
        wanted[key], starts = list(answers(timed)), collections.defaultdict(list)
        for n, time_ms in timed:
            starts[time_ms // 3000 * 3000].append(n)
        windows[key] = [" ".join(map(str, [start, *numbers])) for start, numbers in starts.items()]
    return [*found, *compare("kept", wanted, kept), *compare("piles", windows, piles)]
