# K2-29: job code can hold up a bin's standby too

- **Found by** a review of the documented limits.
- **Cause.** A standby runs each input as soon as it reads it, and so makes the same endless call as the owner. An input that may not be rejected is
  [K1-23](K1-23.md).
- **Still open.** A standby could stay behind its owner's last mark, but an owner is demoted only if its standbys are ahead.
- **Tried.** Standbys ran one second late, in which an owner could name a long call to them. Three of the 17 cases of `DemotionTest` then failed, and in one a stalling owner kept its bins.
  We took it out, and did not build the message or teach `Slowness` about the delay. The delay alone passes the test below, but only puts the hang off.
- **Test.** `UndecidedCallsTest.aStandbyStaysOutOfACallThatItsOwnerMayStillBeIn` is expected to fail.
