# K1-13: an upgrade is accepted though its functions read state differently

**Open,** and no check can close it. Found by reading the manual.

- **How it shows.** A new version's `mapped` reads a stored 450 as 45,000. A codec of the user's own can do the same while its `type()` stays.
- **Why no check can tell.** The right answer depends on what the author means. The same change can be made with `Codecs.longs()` and a `* 100` in a
  function, and changing functions is what an upgrade is for. Three checks were thought through, and none was built:

  | Check | Fails because |
  |---|---|
  | Read stored values with the new codec, write them, and compare the bytes | A pair of functions that changes the unit both ways gives the same bytes. |
  | Compare the values that the two versions read | They are of different classes, and a change of class is the usual reason for `mapped`. |
  | Refuse any change of the functions' code | A faulty codec could never be mended, and the change can move to a method that it calls. |

- **Test.** `UpgradeMeaningTest.functionsThatReadStoredBytesDifferentlyAreRefused` is expected to fail.
