# inlets-1: a 0.1.0 job's linked state was rejected after the release upgrade

- **Found by** the outside test of inputs. It is the rest of [plain-1](plain-1.md).
- **How it showed.** Puts were rejected for a list of 250 legs that each link to the one before, and for a parent link beside a large map, a large set or a `Long` in a place declared `Object`.
- **Cause.** Each put was first tried with `Fields`, and then compared with what its JSON gave back. Both followed the links.
- **Fix.** Such a job's state stays on its old JSON, with neither step ([plain-2](plain-2.md)).
- **Cost.** The open part of [K1-9](K1-9.md).
- **Test.** `FirstEditionTest.aLongChainThatASetterLinksIsAccepted`.
