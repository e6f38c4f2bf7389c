# logic-11: a stack trace in the output stops bins after a kill

- **Found by** the outside test of users' jobs.
- **How it shows.** Equal inputs gave two texts, and the replay check stopped the bins.
- **Cause.** A trace has the engine's frames, and the engine reaches a job's code by several paths.
- **Open.** No fix has been tried. The loader could rewrite the calls that read a trace, to leave those frames out.
- **Test.** `ReadersTest.aStackTraceDoesNotDependOnTheEnginesWayToTheJob`, which is expected to fail
