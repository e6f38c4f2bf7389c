# engine-5: `set-time-back` undid the one before

- **Found by** the outside test of the engine.
- **How it showed.** The command was given while one lane was still replaying. Each further one mended one lane, and sent the other into the future again.
- **Cause.** Only lanes that had reported their leap got a ceiling, and the last rollback's lack of one hid the earlier one's.
- **Fix.** If any lane is ahead, every lane that goes by brokers' stamps gets a ceiling (`Leaps`).
- **Cost.** Sources that had not leapt have their copies and frontiers made again too.
- **Test.** `SetTimeBackTest.aLaneThatHasNotReportedItsLeapIsSetBackToo`.

An `accept-loss` that went back to before a mended leap still hid its ceiling, and the lane leapt again. From format 6 on, each rollback keeps the earlier ceilings on the records that have provably survived, and bounds the others by the present (`AfterLeapTest.goingBackToBeforeAMendedLeapDoesNotRepeatIt`).
