"""python3 -m unittest discover -s experiments/many-machines   The expected values are worked out in the comments."""
import contextlib
import io
import unittest
from unittest import mock

import assign
import causes
import clock
import digest
import histogram
import report
from run import Run, mean_parts, spread, uses

FLOOR = {"name": "floor", "from": -25, "to": -10, "events": []}
DRAIN = {"name": "1.drain", "from": 10, "to": 30, "events": ["drain"]}
ABOUT = {
    "zero": 1000, "rate": 100, "vehicles": 10, "lanes": 3, "bins": 9, "seed": 1, "state": "1m", "build": "new", "profile": "tuned", "settings": "",
    "clocks_set": 1, "checkers": 1, "counts": {"broker": 3, "worker": 3, "coordinator": 1, "store": 2, "load": 3}, "phases": [FLOOR, DRAIN],
}


def ticks(**spent):
    return {kind: spent.get(kind, 0) for kind in ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")}


def machine(node, steal=0, **fields):
    return {
        "host": "of-" + node, "nodes": [node], "run": ABOUT, "link": 0, "lanes": None, "owners": None, "floor": None, "load": None, "verify": "",
        "ticks": {"10": ticks(), "30": ticks(user=20, steal=steal, idle=80 - steal)},
    } | {name: {} for name in ("latency", "seconds", "cluster", "handoffs", "machine", "requests", "trips", "parts")} | {
        name: [] for name in ("offsets", "faults", "pauses", "evictions", "orders")
    } | fields


def load(index, scores_ms):
    """Each sends a third of the rate."""
    latency = {"floor": {"sent_late": {"0": 500}}, "1.drain": {"sent_late": {"0": 667}, "scores": histogram.of(1000 * ms for ms in scores_ms)}}
    totals = {"sent": 5, "received": 5, "due": 5}
    trips = {"1.drain": histogram.of([2000] * 98 + [10_000] * 2)}
    return machine(f"load-{index}", latency=latency, trips=trips, link=100 * 10**6, floor=totals, load=totals)


def whole_run(*changed):
    """Lane N is on broker N and worker N, and the third load is slow. A changed machine replaces its namesake."""
    leader = machine(
        "coordinator-0",
        owners=[["worker-0"], ["worker-1"], ["worker-2"]],
        orders=[{"second": 10.1, "call": "drain?worker=worker-2", "answer": {"bins": 3, "copyBytes": 600 * 10**6}}],
        handoffs={"1.drain": {"from": {"worker-2": 7.0, "worker-1": 19.0}, "to": {"worker-0": 7.0, "worker-1": 6.0, "worker-2": 19.0}}},
    )
    machines = [
        leader, load(0, [10] * 500), load(1, [10] * 495), load(2, [900] * 5), machine("store-0"), machine("store-1"),
        *(machine(f"broker-{index}", lanes=[[0], [1], [2]]) for index in range(3)),
        machine("worker-0", verify={"code": 0, "said": "PASSED", "inputs": 15}), machine("worker-1"), machine("worker-2"),
    ]
    return Run(list({each["host"]: each for each in [*machines, *changed]}.values()))


class Arithmetic(unittest.TestCase):
    def assert_just_above(self, found, expected):
        for each, least in zip(found, expected, strict=True):
            self.assertTrue(least <= each <= least * 1.02, f"{found} is not within 2% above {expected}")

    def test_a_quantile_is_the_least_value_that_so_many_do_not_exceed(self):
        counts = histogram.of(1000 * ms for ms in range(1, 101))
        self.assert_just_above([histogram.quantile_ms(counts, share) for share in (0.07, 0.5, 1)], [7, 50, 100])
        self.assertIsNone(histogram.quantile_ms({}, 0.5))
        self.assertEqual(spread(range(1, 21)), [10, 18, 20])

    def test_machines_count_by_their_records_and_not_by_their_percentiles(self):
        # Five slow scores of a thousand are below the slowest 1%.
        self.assert_just_above(report.quantiles(whole_run().latency(DRAIN, "scores"), 0.99, 0.996), [10, 900])

    def test_a_score_needs_four_trips_of_which_one_may_be_slow(self):
        self.assert_just_above(whole_run().limit(DRAIN, 4), [4 * 2, 3 * 2 + 10])

    def test_a_move_needs_its_bytes_over_the_fewer_links(self):
        # Two stores serve three takers: 600 MB at 200 MB/s, and four trips of 2 ms.
        self.assertAlmostEqual(whole_run().move_limit(DRAIN), 3.008, places=3)

    def test_a_drain_ends_with_its_own_workers_handoffs(self):
        self.assertEqual(whole_run().handoffs(DRAIN), {"worker-2": 7.0})
        self.assertEqual(whole_run().until_90(DRAIN), 20)

    def test_only_completed_steps_within_the_phase_are_handoffs(self):
        steps = [
            {"state": state, "cutMs": cut_ms, "from": "a", "to": "b"}
            for state, cut_ms in (("COMPLETED", 1_014_500), ("COMPLETED", 1_012_000), ("ROLLED_BACK", 1_020_000), ("COMPLETED", 1_030_000), ("PENDING", None))
        ]
        self.assertEqual(digest.last_handoffs(steps, DRAIN, 1000), {"from": {"a": 4.5}, "to": {"b": 4.5}})

    def test_protection_counts_from_the_phases_start_until_the_first_whole_status_after_trouble(self):
        def after(*lacking):
            rows = [{"second": 12 + 10 * turn, "status": {"movesPending": steps, "binsWithoutStandby": bins}} for turn, (steps, bins) in enumerate(lacking)]
            return digest.protected_after(rows, DRAIN)

        # The rows are at 12, 22, 32 and 42, and the phase is from 10 to 30.
        self.assertEqual(after((0, 0), (3, 0), (0, 5), (0, 0)), 32)
        self.assertEqual(after((0, 0), (0, 0), (0, 5), (0, 0)), 0)
        self.assertIsNone(after((3, 0), (0, 5)))

    def test_the_stores_bytes_leave_out_a_worker_that_has_gone_or_come(self):
        def status(**uploaded):
            return {"workers": [{"name": name, "alive": True, "account": {"store": {"CHECKPOINT": {"bytes": size}}}} for name, size in uploaded.items()]}

        self.assertEqual(digest.store_growth(status(a=10, b=20, gone=500), status(a=11, b=25, come=700)), {"CHECKPOINT": 6})

    def test_processor_time_is_split_between_two_samples(self):
        samples = {"10": ticks(user=500), "30": ticks(user=530, nice=10, system=20, softirq=10, iowait=10, steal=20, idle=100)}
        self.assertEqual(uses({"ticks": samples}, 10, 30), {"computing": 20, "kernel": 15, "disk": 5, "stolen": 10, "idle": 50})
        self.assertIsNone(uses({"ticks": samples}, 10, 35))

    def test_a_rate_is_over_the_time_between_its_rows_and_never_negative(self):
        rows = [{"second": second, "totals": {"appends": total}} for second, total in ((5, 0), (10.5, 100), (20, 400), (25, 50), (30.5, 150), (35, 9999))]
        # It grew by 300, fell, and grew by 100, in 20 s.
        self.assertEqual(digest.rates(rows, DRAIN), {"appends": 20})

    def test_the_parts_of_typical_and_of_slow_scores_stay_apart(self):
        events = [(15, 1000, 3000, 6000, 10_000)] * 198 + [(15, 1000, 2000, 92_000, 93_000), (15, 1000, 2000, 192_000, 193_000), (30, 1, 2, 3, 10**9)]
        buckets = digest.parts(events, DRAIN)
        self.assertEqual([round(each, 6) for each in mean_parts(buckets, 0.45, 0.55)], [1, 2, 3, 4])
        self.assertEqual([round(each, 6) for each in mean_parts(buckets, 0.99, 1)], [1, 1, 140, 1])


class Causes(unittest.TestCase):
    def why(self, *changed):
        run = whole_run(*changed)
        return causes.why_last(run, DRAIN, run.p99_by_load(DRAIN, "scores"))

    def test_a_slow_broker_is_named_only_if_it_holds_the_last_ones_lanes(self):
        self.assertEqual(self.why(machine("broker-2", steal=40)), "load-2, **a slower machine:** broker-2 lost 40% of its time")
        self.assertIn("waiting for others", self.why(machine("broker-1", steal=40)))

    def test_a_fault_counts_only_in_its_own_phase(self):
        def paused(second):
            return machine("worker-2", faults=[{"node": "worker-2", "event": "pause", "second": second}])

        self.assertEqual(self.why(paused(11)), "load-2, **a fault:** worker-2 (pause)")
        self.assertIn("waiting for others", self.why(paused(31)))

    def test_more_appends_than_other_brokers_are_more_work(self):
        brokers = [machine(f"broker-{index}", lanes=[[0], [1], [2]], requests={"1.drain": {"requests Produce": rate}}) for index, rate in enumerate((900, 1000, 4500))]
        self.assertEqual(self.why(*brokers), "load-2, **more work:** broker-2 took 4,500 appends a second")

    def test_an_even_phase_has_no_tail(self):
        self.assertEqual(self.why(load(2, [12])), "No tail")


class Wholeness(unittest.TestCase):
    def test_a_whole_run_is_reported_as_checked(self):
        with contextlib.redirect_stdout(io.StringIO()) as printed, mock.patch.object(Run, "read", return_value=whole_run()):
            self.assertEqual(report.main([]), 0)
        self.assertIn("All 15 scores came, and `verify` passed on all 3 lanes.", printed.getvalue())

    def test_whatever_is_missing_or_wrong_is_a_doubt(self):
        for changed, doubt in (
            (machine("worker-0"), "Only 0 of 1 shards"),
            (machine("worker-0", verify={"code": 124, "said": "", "inputs": 0}), "ended with 124"),
            (machine("worker-0", verify={"code": 0, "said": "PASSED", "inputs": 14}), "covered 14 inputs, and 15 were sent"),
            (machine("load-1"), "load-1 did not finish"),
            (machine("load-1", load={"sent": 9, "received": 7, "due": 9}), "never got 2 scores"),
            (load(1, []) | {"latency": {}}, "In 1.drain, the load sent only 67 events/s"),
            (load(1, []) | {"floor": {"sent": 9, "received": 6, "due": 9}}, "never got 3 scores of its floor"),
            (machine("worker-2", nodes=[]), "1 of 3 nodes of the role worker"),
            (machine("coordinator-0", orders=[{"second": 10, "call": "rebalance", "answer": None}]), "did not take `rebalance`"),
        ):
            with self.subTest(doubt):
                self.assertRegex("".join(whole_run(changed).doubts()), doubt)

    def test_two_runs_are_not_added_up(self):
        with self.assertRaisesRegex(ValueError, "of 2 runs"):
            whole_run(machine("worker-1", run=ABOUT | {"zero": 2000}))


class Clocks(unittest.TestCase):
    def test_the_quickest_trip_gives_the_offset(self):
        # The second trip took 2,000, and at its middle this clock showed 21,000 and the other 14,000.
        self.assertEqual(clock.offset([(0, 100, 9000, 0), (20_000, 14_000, 22_000, 0)]), (7000, 1000))

    def test_a_running_clock_is_corrected_only_by_what_is_certain(self):
        self.assertEqual([clock.certain(ahead, 1000) for ahead in (7000, 800, -800, -1500)], [6000, 0, 0, -500])

    def test_a_clock_that_is_ahead_is_set_back(self):
        with mock.patch.object(clock, "time") as time, mock.patch.object(clock, "ask", return_value=(20_000, 14_000, 22_000, 0)):
            time.time_ns.return_value, time.monotonic.return_value = 50_000_000, 0
            clock.set_clock("keeper", 1)
        time.clock_settime_ns.assert_called_once_with(time.CLOCK_REALTIME, 43_000_000)


class Roles(unittest.TestCase):
    WANTED = {"brokers": (6, 8), "coordinators": (1, None), "clients": (1, None), "workers": (1, None), "stores": (1, None)}

    def roles(self, wanted):
        machines = [{"host": f"m{number}", "cores": 8 if 5 < number < 13 else 2, "wake_p99_ms": {7: 9, 1: 8}.get(number, 1)} for number in range(1, 13)]
        return {role: [each["host"] for each in chosen] for role, chosen in assign.assign(machines, wanted).items()}

    def test_machines_that_wake_late_get_no_role_and_each_rack_is_one_third(self):
        roles = self.roles(self.WANTED)
        self.assertEqual(roles["unused"], ["m1", "m7"])
        self.assertEqual(roles["brokers"], ["m6", "m9", "m11", "m8", "m10", "m12"])

    def test_too_few_machines_are_refused(self):
        with self.assertRaisesRegex(ValueError, "Only 7 machines are left for the 9 brokers"):
            self.roles(self.WANTED | {"brokers": (9, 8)})
