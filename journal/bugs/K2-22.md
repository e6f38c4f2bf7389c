# K2-22: two workers ended without a word

It is still open, as [K1-20](K1-20.md).
