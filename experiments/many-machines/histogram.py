"""Histograms of microseconds that are small in JSON and add up over machines: a count for each step of 2%."""
import collections
import math

STEP = 1.02


def bucket(us):
    return str(math.ceil(math.log(max(us, 1), STEP)))


def of(values_us):
    return collections.Counter(map(bucket, values_us))


def merge(histograms):
    whole = collections.Counter()
    for each in histograms:
        whole.update(each)
    return whole


def quantile_ms(histogram, share):
    """The upper edge of the bucket, so it is never too low. None if the histogram is empty."""
    left = math.ceil(share * sum(histogram.values()) - 1e-9)
    for key in sorted(histogram, key=int):
        left -= histogram[key]
        if left <= 0:
            return STEP ** int(key) / 1000
    return None


def rank(values, share):
    """The least of some values that this share of them do not exceed."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered) - 1e-9) - 1)]
