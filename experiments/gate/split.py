#!/usr/bin/env python3
"""split.py FOLDER: splits the wait of events at a gate, from the files of a build with trace.patch that ran with TRACE=FOLDER.
It takes the last 30 s, and prints each part's mean in ms for the middle tenth and the slowest hundredth of the batches."""
import bisect, collections, pathlib, sys

steps = collections.defaultdict(list)
for path in pathlib.Path(sys.argv[1]).iterdir():
    for line in path.read_text().splitlines()[:-1]:
        step, lane, time, stamp, at = line.split()
        steps[step, int(lane)].append((int(at) / 1000, int(time), int(stamp)))
lanes = sorted(lane for step, lane in steps if step == "E")


def firsts(*names):
    """When each later time was first noted by anyone."""
    rising = []
    for row in sorted(row for name in names for row in steps[name]):
        if not rising or row[1] > rising[-1][1]:
            rising.append(row)
    return rising, [row[1] for row in rising]


def past(series, time):
    return series[0][bisect.bisect_right(series[1], time)]


read, reported = [firsts(("E", n), ("T", n)) for n in lanes], [firsts(("P", n)) for n in lanes]
rows = []
for lane in lanes:
    events, appended, fetched = firsts(("E", lane))[0], firsts(("A", lane)), firsts(("F", lane))
    end = min(series[1][-1] for series in [*read, *reported, appended, fetched]) - 1000
    for at, time, _ in events:
        if end - 30_000 < time < end:
            frontier = past(fetched, time)
            marks = [at, max(past(s, time)[0] for s in read), max(past(s, time)[0] for s in reported), past(appended, time)[0], frontier[2] + 0.5, frontier[0]]
            rows.append([frontier[0] - at, *(b - a for a, b in zip(marks, marks[1:]))])
rows.sort()
parts = rows[len(rows) * 45 // 100:len(rows) * 55 // 100], rows[len(rows) * 99 // 100:]
for i, name in enumerate(["held", "all lanes later", "reported", "leader", "to broker", "replicated and fetched"]):
    print(name, "; ".join(f"{sum(row[i] for row in part) / len(part):.1f}" for part in parts), end=" | ")
print()
