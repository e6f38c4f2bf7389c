# history-1: `down` during a replay forgot the clean stop

Found by the outside test of the clients' record: 2,843 of 9,500 outputs came twice.
The cause, the fix and the tests are those of [core-2](core-2.md).
