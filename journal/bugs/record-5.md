# record-5: a loss of input doubled the results of windows that had lost nothing

Found by the outside test of the core: a source lost only its ticks, and 50 windows came twice. All output from the last surviving record's time on was sent again.
The fix and its test are those of [K2-8](K2-8.md).
