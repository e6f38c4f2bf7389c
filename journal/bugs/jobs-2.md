# jobs-2: A caught exception lost its message

- **Found by** the outside test of users' jobs.
- **How it showed.** Equal lines gave `/ by zero` at first and `null` later, and replays then stopped.
- **Cause.** The JVM's `OmitStackTraceInFastThrow` lets compiled code throw one shared exception.
- **Fix.** Nodes and commands run with it off. Output that was sent with `null` cannot be replayed, as before.
- **Cost.** Each such exception now takes a stack trace.
- **Test.** `LaunchTest`
