"""qualify.py NAME   prints as JSON how late this machine's sleeping threads wake.

A busy host takes its time when an idle processor wakes. A test that keeps every processor busy does not see that.
"""
import json
import multiprocessing
import os
import sys
import time

import histogram
import sample

SECONDS = 10
NAP_S = 0.001


def nap_on(core):
    os.sched_setaffinity(0, {core})
    return sample.naps(time.time() + SECONDS, NAP_S)


if __name__ == "__main__":
    cores = os.sched_getaffinity(0)
    before = sample.ticks()
    with multiprocessing.Pool(len(cores)) as pool:
        wake = histogram.merge(pool.map(nap_on, cores, chunksize=1))
    spent = {kind: count - before[kind] for kind, count in sample.ticks().items()}
    stolen = 100 * spent["steal"] / sum(spent.values())
    print(json.dumps({"host": sys.argv[1], "cores": len(cores), "wake_p99_ms": histogram.quantile_ms(wake, 0.99), "stolen": stolen}))
