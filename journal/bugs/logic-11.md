# logic-11: a stack trace in the output stops bins after a kill

- **Found by** the outside test of users' jobs.
- **How it shows.** Equal inputs gave two texts, and the replay check stopped the bins.
- **Cause.** A trace has the engine's frames, and the engine reaches a job's code by several paths.
- **Fix.** From rules 6 the loader has each `getStackTrace`, and each `printStackTrace` to a stream or writer, pass through `JobTraces`. That keeps the innermost run of the job's frames, with the JDK's among and above them.
  One fixed frame stands for the rest. Only dropping the engine's frames would be too little, since its paths go through different frames of the JDK too.
  A method reference such as `Throwable::getStackTrace` is first turned into a lambda, and the JSON codec cuts an exception's trace in the same way. A trace without any frame of the engine stays whole, since it may be input.
- **What it leaves.** A `StackWalker` and a job's own reflection still see the whole trace. The replay check then stops the bins, as before.
- **Cost.** Nothing for a job that reads no trace. An exception that the job has printed and then throws has the short trace in the worker's log too.
- **Test.** `JobTracesTest`. It replaces a case of `ReadersTest`, whose job did not come through a loader.
  `norDoesOneFromAStackWalkerOrFromReflection` is expected to fail.
