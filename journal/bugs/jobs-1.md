# jobs-1: `upgrade --param` changed the running version

- **Found by** the outside test of users' jobs.
- **How it showed.** A fee that was to begin in an hour applied at once, and replays then stopped as not deterministic.
- **Cause.** A version with no jar of its own ran `define` on the first version's instance.
- **Fix.** Each version gets a class loader and an instance of its own (`JobCode.forVersion`). Under earlier rules only the instance is its own: see [codecs-5](codecs-5.md).
- **Cost.** Each such version loads and compiles the job's classes again, and keeps their static data ([codecs-1](codecs-1.md)).
- **Test.** `JobJarTest.newParametersLeaveTheRunningVersionAsItIs`
