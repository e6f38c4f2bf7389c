"""Feeds examples/telematics, and works out its results from the topics and the manual alone.

fleet.py fences                   prints 5,000 fences
fleet.py changes STOP_FILE        prints 20 changes a second
fleet.py vehicles                 prints the registry
fleet.py limits STOP_FILE         prints 1,000 changes to it a second
fleet.py fixes STOP_FILE RATE     prints positions
fleet.py check DUMP...            compares dumps of fences, gps, alerts, registry, speeding, trips, late-fixes and top10
"""
import collections, json, os, random, sys, time

FENCES, VEHICLES, DELAY_MS = 5000, 20000, 5000
GAP_MS, WINDOW_MS, LATENESS_MS = 5000, 5000, 60_000


def fence(number):
    south, west = 50 + 2 * random.random(), 4 + 2 * random.random()
    return f"f{number}|" + json.dumps({"south": south, "north": south + 0.02, "west": west, "east": west + 0.02})


def registration(number):
    return f"v{number}|" + (json.dumps({"fleet": f"fleet{random.randrange(50)}", "limitKph": random.randrange(45, 145)}) if random.random() < 0.9 else "")


def paced(stop, lines_per_tenth):
    due = time.monotonic()
    while os.path.isdir(os.path.dirname(stop)) and not os.path.exists(stop):
        print("\n".join(lines_per_tenth()), flush=True)
        due += 0.1
        time.sleep(max(0, due - time.monotonic()))


def changes():
    # kcat reads whole blocks, so empty lines push the changes through.
    return [fence(random.randrange(FENCES)), f"f{random.randrange(FENCES)}|" if random.random() < 0.3 else fence(0), "\n" * 4096]


def fixes(places, count):
    for vehicle in random.choices(range(VEHICLES), k=count):
        place = places[vehicle]
        place[0] += random.uniform(-0.002, 0.002)
        place[1] += random.uniform(-0.002, 0.002)
        at_ms = int(time.time() * 1000) - random.randrange(1000 if random.random() < 0.8 else 30_000) - (random.random() < 0.01) * 200_000
        yield f'v{vehicle}|{{"atMs":{at_ms},"lat":{place[0]:.6f},"lon":{place[1]:.6f},"kph":{random.randrange(40, 60)}}}'


def cells(box):
    return [(y, x) for y in range(int(box["south"] * 50), int(box["north"] * 50) + 1)
            for x in range(int(box["west"] * 50), int(box["east"] * 50) + 1)]


def rows(path):
    """Each line has a partition, a timestamp, a key and a value. Time never goes back within a partition."""
    latest = collections.Counter()
    for line in open(path, errors="replace", newline="\n"):
        parts = line.rstrip("\n").split("|", 3)
        if len(parts) == 4 and parts[0].isdigit() and len(parts[1]) == 13:
            latest[parts[0]] = max(latest[parts[0]], int(parts[1]))
            if parts[2]:
                yield latest[parts[0]], parts[2], parts[3]


def check_alerts(fences_path, gps_path, alerts_path):
    edits = sorted(rows(fences_path), key=lambda row: row[0])
    due = collections.deque((0 if index < FENCES else -(-(stamp + DELAY_MS) // 1000) * 1000, key, value)
                            for index, (stamp, key, value) in enumerate(edits))
    boxes, grid, inside, wanted, count = {}, collections.defaultdict(set), {}, collections.defaultdict(list), 0
    for now, vehicle, value in sorted(rows(gps_path), key=lambda row: row[0]):
        while due and due[0][0] <= now:
            _, name, text = due.popleft()
            for cell in cells(boxes.pop(name)) if name in boxes else []:
                grid[cell].remove(name)
            if text:
                boxes[name] = json.loads(text)
                for cell in cells(boxes[name]):
                    grid[cell].add(name)
        fix = json.loads(value)
        lat, lon, before = fix["lat"], fix["lon"], inside.get(vehicle, set())
        inside[vehicle] = here = {name for name in grid[int(lat * 50), int(lon * 50)] for box in [boxes[name]]
                                  if box["south"] <= lat < box["north"] and box["west"] <= lon < box["east"]}
        for name in sorted(before - here) + sorted(here - before):
            wanted[vehicle].append({"fence": name, "entered": name in here, "atMs": fix["atMs"]})
        count += 1
    print(f"{count} positions, {len(edits) - FENCES} changes to fences")
    return has(alerts_path, wanted)


def check_speeding(gps_path, registry_path, speeding_path, top_path):
    edits = [(0 if index < VEHICLES else stamp + 1000, 0, key, value) for index, (stamp, key, value) in enumerate(rows(registry_path))]
    registry, wanted = {}, collections.defaultdict(list)
    fastest = collections.defaultdict(collections.Counter)
    for now, is_fix, vehicle, text in sorted(edits + [(now, 1, key, value) for now, key, value in rows(gps_path)], key=lambda row: row[:2]):
        if not is_fix:
            registry[vehicle] = text and json.loads(text)
            continue
        fix, row = json.loads(text), registry.get(vehicle)
        if row and fix["kph"] > row["limitKph"]:
            wanted[vehicle].append({"vehicle": row, "fix": fix})
        if now - fix["atMs"] <= LATENESS_MS:
            speeds = fastest[row["fleet"] if row else "unknown", fix["atMs"] // WINDOW_MS * WINDOW_MS]
            speeds[vehicle] = max(speeds[vehicle], fix["kph"])
    print(f"{len(edits) - VEHICLES} changes to the registry")
    tops = {(fleet, top["startMs"]): [(each["vehicle"], each["kph"]) for each in top["fastest"]]
            for _, fleet, text in rows(top_path) for top in [json.loads(text)]}
    return has(speeding_path, wanted) & ends_as("top tens", tops, {
        window: sorted(speeds.items(), key=lambda each: (-each[1], each[0]))[:10] for window, speeds in fastest.items()})


def check_trips(gps_path, trips_path, late_path):
    timely, late, wanted = [], collections.defaultdict(list), {}
    for now, vehicle, text in rows(gps_path):
        fix = json.loads(text)
        if now - fix["atMs"] > LATENESS_MS:
            late[vehicle].append(fix)
        else:
            timely.append((vehicle, fix["atMs"], fix["kph"]))
    driver = trip = None
    for vehicle, at_ms, kph in sorted(timely):
        if vehicle != driver or at_ms - trip["toMs"] >= GAP_MS:
            driver = vehicle
            trip = wanted[f"{vehicle}/{at_ms}"] = {"fromMs": at_ms, "fixes": 0, "maxKph": 0}
        trip.update(toMs=at_ms, fixes=trip["fixes"] + 1, maxKph=max(trip["maxKph"], kph))
    standing, withdrawn, in_turn = {}, 0, True
    for _, key, text in rows(trips_path):
        in_turn &= (key in standing) != bool(text)
        if text:
            standing[key] = json.loads(text)
        else:
            withdrawn += standing.pop(key, None) is not None
    print(f"{withdrawn} trips withdrawn; results and withdrawals alternate: {in_turn}")
    return has(late_path, late) & ends_as("trips", standing, wanted) and in_turn and withdrawn > 0


def ends_as(name, got, wanted):
    wrong = [key for key in set(got) | set(wanted) if got.get(key) != wanted.get(key)]
    print(f"{len(got)} {name}, {len(wrong)} wrong")
    for key in wrong[:2]:
        print(key, "should be", wanted.get(key), "but is", got.get(key))
    return not wrong and len(wanted) > 0


def has(path, wanted):
    got = collections.defaultdict(list)
    for _, vehicle, value in sorted(rows(path), key=lambda row: row[0]):
        got[vehicle].append(json.loads(value))
    wrong = [vehicle for vehicle in set(wanted) | set(got) if wanted[vehicle] != got[vehicle]]
    print(f"{sum(map(len, got.values()))} records in {os.path.basename(path)}, {len(wrong)} wrong vehicles")
    for vehicle in wrong[:2]:
        print(vehicle, "should have", wanted[vehicle], "but has", got[vehicle])
    return not wrong and len(wanted) > 0


match sys.argv[1:]:
    case ["fences"]:
        print("\n".join(map(fence, range(FENCES))))
    case ["changes", stop]:
        paced(stop, changes)
    case ["fixes", stop, rate]:
        fleet = [[50 + 2 * random.random(), 4 + 2 * random.random()] for _ in range(VEHICLES)]
        paced(stop, lambda: fixes(fleet, int(rate) // 10))
    case ["vehicles"]:
        print("\n".join(map(registration, range(VEHICLES))))
    case ["limits", stop]:
        paced(stop, lambda: map(registration, random.choices(range(VEHICLES), k=100)))
    case ["check", fences, gps, alerts, registry, speeding, trips, late, top]:
        sys.exit(0 if all([check_alerts(fences, gps, alerts), check_speeding(gps, registry, speeding, top), check_trips(gps, trips, late)]) else 1)
    case _:
        sys.exit(__doc__)
