# seeds-5: a bin went back again and again to the worker on which its input had hung

- **Found by** the simulator: seed 50052216 broke `Progress`, at 186a6b53 and at 2b8d6c44. It was first taken for [K1-23](K1-23.md).
- **How it showed.** A hang took up to three restarts of one worker and over half a minute to be decided, and only a relief plan brought the bin to a second worker. The run had not settled after 90 s.
- **Cause.** A takeover keeps a bin off the worker of a hang that is not proven, and went by the oldest. That was a passing fault of another machine, at an input which had since succeeded.
- **Fix.** It goes by the latest. With that one change the seed passes at both commits.
- **Cost.** None.
- **Test.** `TakeoverTest.andAlsoToAWorkerOnWhichAnEarlierInputHadHung`
