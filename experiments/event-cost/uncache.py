#!/usr/bin/env python3
"""Keeps the files under the folders that match a pattern out of the page cache, until it is stopped.

It stands in for a memory limit that leaves no page cache. Dirty pages are written first, and go on a later round.
"""
import glob
import os
import sys
import time

while True:
    for path in glob.glob(sys.argv[1] + "/**", recursive=True):
        try:
            file = os.open(path, os.O_RDONLY)
        except OSError:
            continue
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(file)
    time.sleep(0.2)
