#!/usr/bin/env python3
"""model.py INPUT TIME_MS DUMP [OUTPUT]: compares a dump, and a stopped job's output, with the input before a time."""
import collections, json, sys

cut, stamps, events = int(sys.argv[2]), collections.Counter(), []
for line in open(sys.argv[1], errors="replace"):
    partition, stamp, key, headers = line.rstrip("\n").split(" ", 3)
    stamps[partition] = max(stamps[partition], int(stamp))
    if key and not headers and stamps[partition] < cut:
        events.append((stamps[partition], key))

counts, windows, wanted = collections.Counter(), collections.Counter(), []
for time, key in sorted(events):
    counts[key] += 1
    if counts[key] % 100 == 1:
        wanted.append(("timer", key, time + 3_600_000, counts[key]))
    if time // 10_000 * 10_000 + 10_000 >= cut:
        windows[key[-1], time // 10_000 * 10_000] += 1
wanted += [("value", key, 0, count) for key, count in counts.items()]
wanted += [("window", key, start, count) for (key, start), count in windows.items()]

found = [(item["kind"], item["key"], item.get("timeMs", item.get("startMs", 0)), int(item.get("tag", item.get("value"))))
         for item in map(json.loads, open(sys.argv[3]))]
if sorted(found) != sorted(wanted):
    sys.exit(f"It lacks {sorted(set(wanted) - set(found))[:3]}, and should not have {sorted(set(found) - set(wanted))[:3]}.")
if len(sys.argv) > 4:
    answers = collections.defaultdict(list)
    for key, count in map(str.split, open(sys.argv[4])):
        answers[key].append(int(count))
    if answers != {key: list(range(1, count + 1)) for key, count in counts.items()}:
        sys.exit("The output is not exactly that of the input before the savepoint.")
print(f"Right after {len(events)} events:", dict(collections.Counter(kind for kind, *_ in found)))
