# K2-29: job code can hold up a bin's standby too

- **Found by** a review of the documented limits.
- **Cause.** A standby runs each input as soon as it reads it, and so makes the same endless call as the owner. An input that may not be rejected is
  [K1-23](K1-23.md).
- **Still open.** No fix was tried. A standby could stay behind its owner's last mark, which would slow every takeover.
- **Test.** `UndecidedCallsTest.aStandbyStaysOutOfACallThatItsOwnerMayStillBeIn` is expected to fail.
