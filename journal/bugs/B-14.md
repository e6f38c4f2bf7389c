# B-14: sessions and times to live stay in the future after an offline savepoint

- **Open.** It takes a leap of most clocks, with no restore point from before it.
- **Found by** a reading of the manual.
- **How it shows.** Sessions that were opened in the leap do not close, and values that were put in it do not expire, until that time comes.
- **Cause.** `OfflineTranslator` brings back only windows and waiting records. Those operators keep their times inside their cells.
- **Test.** There is none, and no fix was tried.
