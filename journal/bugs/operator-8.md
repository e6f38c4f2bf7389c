# operator-8: a store that was put back forgot an acceptance

- **Found by** the outside test of the operator's tools.
- **How it showed.** The job stopped for the old loss. After a second acceptance, 1,000 events had 1,700 outputs.
- **Cause.** One file in the store was the only record.
- **Fix.** The cluster's ledger has each acceptance too. A new leader goes by both, and gives each what it lacks (`AcceptanceCopies`).
- **Cost.** A decision and a field of the summary, in format 4.
- **Test.** `AcceptedLossTest.aStoreThatIsPutBackGetsItsAcceptanceAgain`
