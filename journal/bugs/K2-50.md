# K2-50: `SchedulesRunOnce` was off where the ledger goes back

See [K1-44](K1-44.md).
