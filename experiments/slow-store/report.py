#!/usr/bin/env python3
"""report.py LOG RECORD [REQUESTS]   shows a run of the outside check 10 s at a time, from when its faults begin.

LOG is what the check printed, RECORD its folder, and REQUESTS the log of throttle.py.
"""
import json, statistics, struct, sys
from collections import defaultdict
from pathlib import Path

SCORES, SENT_US = 1, 6
log, record = Path(sys.argv[1]).read_text().splitlines(), Path(sys.argv[2])
began, ended = (next(float(line.split()[0]) for line in log if f"faults {verb}" in line) for verb in ("begin", "end"))


def varints(data):
    value = shift = 0
    for byte in data:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield value
            value = shift = 0


def scores():
    """When each was seen, and how long after it was due. The layout is the check's Row."""
    data, at = (record / "live").read_bytes(), 0
    while at < len(data):
        topic, _, _, _, seen_us = struct.unpack_from(">biqqq", data, at)
        at, parts = at + 29, []
        for _ in range(3):
            length = max(0, struct.unpack_from(">i", data, at)[0])
            parts.append(data[at + 4:at + 4 + length])
            at += 4 + length
        at += 1
        if topic == SCORES:
            numbers = varints(parts[1])
            yield seen_us / 1e6, (seen_us - dict(zip(numbers, numbers))[SENT_US << 3]) / 1e6


def describe(requests):
    seconds = [float(request[1]) for request in requests] or [0]
    return (f"{len(requests):6} {sum(int(request[4]) for request in requests) >> 20:5} MiB"
            f" {statistics.median(seconds):6.2f} s {sum(request[5] == 'abandoned' for request in requests):4} abandoned")


waits, requests = defaultdict(list), defaultdict(list)
for seen, wait in scores():
    waits[int((seen - began) // 10)].append(wait)
for request in map(str.split, Path(sys.argv[3]).read_text().splitlines() if sys.argv[3:] else []):
    for period in int((float(request[0]) - began) // 10), "all":
        requests[period, request[2]].append(request)
waits["all"] = [wait for period in waits.values() for wait in period]
print("   s  scores  over 5 s  longest" + (" | GET: count, size, median, abandoned | PUT" if requests else ""))
for period in *range(min(waits.keys() - {"all"}), max(waits.keys() - {"all"}) + 1), "all":
    own = waits[period]
    print(f"{period if period == 'all' else period * 10:>4} {len(own):7} {sum(wait > 5 for wait in own):9}"
          f" {max(own, default=0):8.1f}", *(f"| {describe(requests[period, verb])}" for verb in ("GET", "PUT") if sys.argv[3:]))
steps = [json.loads(line) for line in (record / "moves").read_text().splitlines()]
print(f"{sum(step['state'] == 'COMPLETED' for step in steps)} steps completed."
      f" The last ended {max(step['endedMs'] or 0 for step in steps) / 1000 - ended:.0f} s after the faults.")
print(*(line[:200] for line in log if "Problems:" in line or "BROKEN" in line), sep="\n")
