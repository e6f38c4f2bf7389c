"""sample.py FROM TO   prints a line of JSON about this machine every five seconds between two Unix times.

It has totals of the processors' ticks, the network, the disk and each kind of thread, and how late its own naps ended.
"""
import collections
import contextlib
import glob
import json
import os
import re
import subprocess
import sys
import time

import histogram

INTERVAL_S = 5
TICKS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def read(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def ticks():
    return dict(zip(TICKS, map(int, read("/proc/stat").split()[1:])))


def shares_network(process):
    """Hosts that are namespaces of one machine see each other's processes."""
    with contextlib.suppress(OSError):
        return os.readlink(process + "/ns/net") == os.readlink("/proc/self/ns/net")
    return False


def threads():
    """Milliseconds on a core, milliseconds waiting for one, and wake-ups. Only processes that have run for a second count."""
    sums = collections.Counter()
    for process in glob.glob("/proc/[0-9]*"):
        name, _, rest = read(process + "/stat").partition("(")[2].rpartition(")")
        if rest and sum(map(int, rest.split()[11:13])) >= 100 and shares_network(process):
            for task in glob.glob(process + "/task/*"):
                kind = re.sub(r"[\d#-]|data-plane-|Thre.*", "", read(task + "/comm"))[:12].strip() if name == "java" else name.split("/")[0]
                for what, count, unit in zip(("ran", "queued", "woken"), read(task + "/schedstat").split(), (10**6, 10**6, 1)):
                    sums[f"{what} {kind}"] += int(count) // unit
    return sums


def traffic():
    """Of the busiest interface, since a tunnel's traffic also crosses the one beneath it."""
    rows = [list(map(int, line.split(":")[1].split())) for line in read("/proc/net/dev").splitlines()[2:] if " lo:" not in line]
    row = max(rows, default=[0] * 9)
    return {"received": row[0], "sent": row[8], "written": 1024 * int(re.search(r"pgpgout (\d+)", read("/proc/vmstat"))[1])}


def fetched():
    """What the open connections to brokers have received."""
    sockets = subprocess.run(["ss", "-Htin", "dport", "=", ":9092"], capture_output=True, text=True).stdout
    return {"fetched": sum(map(int, re.findall(r"bytes_received:(\d+)", sockets)))}


def naps(until, nap_s):
    """Sleeps again and again until a Unix time, and returns how late it woke."""
    late_us = []
    while (left := until - time.time()) > 0:
        due = time.monotonic() + min(nap_s, left)
        time.sleep(min(nap_s, left))
        late_us.append((time.monotonic() - due) * 10**6)
    return histogram.of(late_us)


if __name__ == "__main__":
    first, last = map(int, sys.argv[1:])
    time.sleep(max(0, first - time.time()))
    for second in range(first, last + 1, INTERVAL_S):
        # Shorter naps would keep a processor awake, and so hide what they measure.
        wake = naps(second, 0.02)
        print(json.dumps({"second": second, "wake": wake, "ticks": ticks(), "totals": traffic() | fetched() | threads()}), flush=True)
