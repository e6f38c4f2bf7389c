# How much the tests may load a machine

## The problem

The tests passed in 17.5 minutes on 32 quiet cores, and failed after 37 on a slower machine. There, one test's worker lost its lease for want of a processor, and another test ran past its ten minutes.
Six modules ran at a time in three forks each, beside nine forks of the simulator. So up to fifteen real clusters shared the cores, and the load average passed 190.

Sampling each thread's processor time for the first nine minutes showed where it went. The optimising compiler took a third of each broker's time, and 40% of each worker's. It took 60% in the compilers of the build. Few of those processes live for a minute.

## The options

| Option | Outcome |
|---|---|
| Longer limits, or a second try | Not built. Either would hide a fault. |
| The simulator after all else | Not built. It has no real clock, and at a low priority it only takes what is left. |
| **No optimising compiler in the build and in modules with servers** | It is set once, in the environment. The test of allocation under that compiler asks for it by name. |
| **Two modules with servers at a time, and all others at a low priority** | At most six clusters run at once, and the simulator has six forks. |

## What was measured

With three such modules at a time and nine forks of the simulator, a run was given 16 of the cores, as if there were 32, and other work took about half of those. It took 21 minutes and 10,000 processor-seconds, of which the simulator had 4,000.
The two tests that had failed passed in 291 and 353 s. Two others failed: one on the line with which a JVM announces the option, and one for [a real wait in the brokers](slow-followers.md#when-the-slow-follower-is-the-controller).
A second run got about a third of a machine whose load average was over 300. Four tests with servers then failed, by time-outs and lost workers, so the numbers were lowered to those above.

**The price** is that these tests no longer run nodes under the optimising compiler. `bench`, `chaos` and the fault scripts still do, when they are run by themselves.
