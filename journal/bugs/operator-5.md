# operator-5: `down` during a replay recorded no cut

Found by the outside test of the operator's tools: all 12,000 outputs came twice.
The cause, the fix and the tests are those of [core-2](core-2.md).
