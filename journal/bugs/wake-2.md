# wake-2: a 0.1.0 job's source handed a `BigDecimal` to its setters

- **Found by** the outside test of the fix to [elder-4](elder-4.md).
- **How it showed.** A setter that casts a value of a `Map<String, Object>` to `Double` had `9.300000000000001` rejected. 0.3.0 took it.
- **Cause.** The pass that checks input runs the job's code, and read a long untyped fraction as a new job does.
- **Fix.** That pass reads it as a `Double` too.
- **Cost.** From rules 4, such a job rejects `1e999` in an `Object` or a `Number`, which it had read as infinity. Constructors and setters still run twice.
- **Test.** `FirstEditionEdgesTest.aConstructorSeesALongUntypedFractionAsADouble`, which failed under rules 4 before the fix.
