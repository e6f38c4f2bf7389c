#!/usr/bin/env python3
"""slow.py FIRST SECOND GAP : slows one of four workers FIRST times, and GAP seconds later another SECOND times. It needs eight cores.
Each figure is when the last score or alert was due that waited for over 100 ms. Exits with 1 if an output is wrong."""
from rig import *
RATE, (first, second, gap) = int(os.environ.get("RATE", 20000)), map(int, sys.argv[1:])

with Cluster() as c:
    c.even(RATE // 3), time.sleep(6), c.even(RATE), time.sleep(14), c.settle(), time.sleep(2)
    time.sleep((1.5 - time.time()) % 10)  # Clear of a closing, which has a case of its own.
    c.report("steady", c.now() - 9, c.now() - 2)
    spans, threads = [], []
    for worker, times, seconds in (("worker-0", first, gap + 6), ("worker-1", second, 6)):
        spans.append((worker, times, c.now(), c.last["binsWithoutStandby"]))
        threads.append(threading.Thread(target=c.slow, args=(worker, seconds, 0.005, 0.005 * (times - 1))))
        threads[-1].start(), time.sleep(min(gap, 6) if len(spans) == 2 else gap)
    [thread.join() for thread in threads], time.sleep(1)
    figures = []
    for worker, times, start, cold in spans:
        end = start + min(gap, 6)
        c.report(f"{worker} slowed {times} times at {c.zero + start:.3f}, while {cold} bins had no warm standby", start, end)
        sink, _, due, wait = c.rows(start)
        pick = (sink <= ALERTS) & (due >= start) & (due < end)
        late = due[pick & (wait > 0.1)]
        c.trace(f"x{times}", start, end)
        figures.append(f"x{times} cold={cold} prompt_s={late.max() - start if len(late) else 0:.2f} longest_ms={wait[pick].max() * 1e3:.0f}")
    evicted = [w["name"] for w in c.last["workers"] if w["evicted"]]
    right = c.check()
print("RESULT", "; ".join(figures), "evicted", evicted, "right" if right else "WRONG")
sys.exit(not right)
