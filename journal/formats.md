# New formats during a rolling upgrade

## The problem

Several fixes need new ledger records. A node of 0.1.0 stops at a record that it does not know, so one written during a rolling
upgrade would take down every node that was still old. It also ignores fields that it does not know, so after a later summary it
could rejoin and act on half of a ledger.

## Options

| Option | Verdict |
|---|---|
| An operator's command after the upgrade | Until somebody remembered it, the fixes would be off. |
| A gate for each feature | Five gates, and their combinations to test. |
| **One number for the job, which the leader raises by itself** | Chosen. |

The leader does not know the standby coordinators, and the last changelog told users to restart coordinators last. Workers link to
all of them, so each heartbeat also gives the lowest format among its coordinators.

The raise and every later summary are stored under the key `2`, which 0.1.0 refuses in words that say what to do. An old worker
reads no ledger until it is given a lane, so the leader gives it one to stop at, and no bins.

## A wrong guess

We took a coordinator's first frame to be its greeting. A test's stand-in sent directions first, and so can a real coordinator of
0.1.0, which registers the link before it pings.
