# J-9: `migrate` could part a key from its state, or miss a codec

- **Found by** reading the manual and the journal.
- **How it showed.** It was not run on a cluster. A key with an emoji in one of its sets got other bytes after the migration, which only warned of that. A class that reached `Codecs.json` in a variable was never reviewed.
- **Cause.** Release 0.1.0 did not escape characters beyond U+FFFF inside sets, and later releases do. The survey of a jar knew only calls with a class literal.
- **Fix.** A job that is migrated from now on goes on writing them unescaped (`Conversion.hasPlainSets`), also after a restore. Each call with a variable or by a method reference is a doubt that the operator has to settle.
- **Cost.** A job that 0.5.0 has migrated keeps the escaped bytes, since its newer state lies under those. What such a key had before that migration stays apart. `--accept-changes` and `--repeat-rejects` stay as they are: `migrate` refuses without them, and each does what the operator asks for.
- **Test.** `HostingTest.aSetInAKeyKeepsTheBytesUnderWhichItsStateIsStored`, `CodeCheckTest.aCallWithAVariableNeedsTheOperatorsWord`

## What is left

A job that 0.5.0 has migrated can hold two states for such a key, and has sent answers from the second. Only the job's own code could merge them, so no fix exists for a key that has had input since.
A key without such input could be given its new bytes in a restore. That has not been built, and `HostingTest.soDoesItInAJobThatRelease5HasMigrated` is expected to fail.
