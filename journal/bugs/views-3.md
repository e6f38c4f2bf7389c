# views-3: A saved rebalance made an even cluster uneven

See [views-2](views-2.md).
