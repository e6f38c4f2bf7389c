# K1-13: an upgrade is accepted though its functions read state differently

**Narrowed, and still open.** Found by reading the manual.

- **How it showed.** A new version's `mapped` read a stored 450 as 45,000.
- **Cause.** An upgrade compared only the inner codecs.
- **Fix.** Where `mapped` lies over `longs`, `ints` or `strings`, both versions read some samples (`Readings`). The upgrade is refused if they give different values of one type,
  for a sample that the old codec writes just so. That finds a new unit and reordered constants, and lets a faulty codec be mended.
- **Cost.** A change that is meant, such as a finer unit or a renamed constant, is refused too. It has to move into the job's functions, or into a codec of the job's own.
- **Still open.** Functions that give another type than before, that differ only away from the samples, or that lie over another codec, and a codec of the job's own whose `type()` stays.
- **Why no check closes it.** After `longs()`, a codec that reads 450 as `Amount(45000)` is right if `Amount` is in hundredths of a cent, and wrong if it is in cents. The code is the same in both cases.
  Refusing every change of a codec's code would leave no way to mend one, and the same `* 100` can be put in any function, which an upgrade exists to change.
- **Test.** `UpgradeMeaningTest.functionsThatReadStoredBytesDifferentlyAreRefused`. Its `functionsThatGiveAnotherTypeAndUnitAreRefused` is expected to fail.
