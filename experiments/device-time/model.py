"""What the manual says that Devices gives, by brute force. It forgets nothing, and has no timers."""
import bisect
from collections import defaultdict

NEVER = 1 << 62


def admitted(now, own):
    return now - 20_000 <= own <= now + 86_400_000


def trips(fixes):
    sessions = []
    show = lambda owns, closing, total: f"{min(owns)} {max(owns) + 1_000} {closing} {total}"
    for now, own, n in fixes:
        near = [each for each in sessions if min(each[0]) - 1_000 < own < max(each[0]) + 1_000]
        for each in near:
            sessions.remove(each)
            if each[1] <= now:
                yield from (show(*each), show(*each) + " withdrawn")
        owns = [own, *(ms for each in near for ms in each[0])]
        sessions.append(((min(owns), max(owns)), now + 1_000, n + sum(each[2] for each in near)))
    yield from (show(*each) for each in sessions)


def windows(fixes, running):
    openings = defaultdict(list)
    for now, own, n in fixes:
        start = own // 3_000 * 3_000
        before = openings[start]
        if before and before[-1][2] > now:
            before[-1][3] += n
            continue
        closing = now + 1_000 if now >= start + 4_000 else now + 4_000 if start > now + 4_000 else start + 4_000
        before.append([start, start + 3_000, closing, n + (before[-1][3] if before and running else 0)])
    return [each for own in openings.values() for each in own]


def uploads(fixes):
    held, order, due = {}, [], None
    for now, own, n in [*fixes, (NEVER, 0, 0)]:
        if due and due <= now:
            digest = 0
            while order and order[0] < due - 10_000:
                digest = (digest * 31 + held.pop(order.pop(0))) % 1_000_000_007
            yield "uploads", f"upload {due} {digest}"
        if now == NEVER:
            return
        below, above = bisect.bisect_right(order, own), bisect.bisect_left(order, own)
        yield "neighbours", f"near {held[order[below - 1]] if below else 0} {held[order[above]] if above < len(order) else 0}"
        order[above:below], held[own] = [own], n
        due = None if n % 8 == 0 else now + 1 + n % 700 if n % 8 == 1 else (now // 5_000 + 1 + n % 2) * 5_000


def expected(fixes_by_key):
    """Yields each output's sink, key and value. Those of one series come in order."""
    totals = defaultdict(list)
    for key, fixes in fixes_by_key.items():
        busy = [fix for fix in fixes if fix[2] > 0]
        timely = [fix for fix in busy if admitted(*fix[:2])]
        yield from (("late", key, f"late {n}") for now, own, n in busy if not admitted(now, own))
        yield from (("trips", key, value) for value in trips(timely))
        yield from (("running", key, " ".join(map(str, each))) for each in windows(timely, True))
        yield from ((sink, key, value) for sink, value in uploads(busy))
        for start, end, closing, total in windows(fixes, False):
            yield "windows", key, f"{start} {end} {closing} {total}"
            totals[closing // 1_000 * 1_000, f"c{total % 7}"].append(total)
    for (start, key), own in sorted(totals.items()):
        yield "totals", key, f"total {start} {len(own)} {sum(own)}"
