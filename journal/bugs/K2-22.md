# K2-22: two workers ended without a word

It was fixed with [K1-20](K1-20.md).
