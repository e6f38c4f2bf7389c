# Sending on a beat

## The problem

With 400 workers the brokers served 590 requests a second for each. A sender asked again as soon as it had been answered, so [requests grew until the brokers were slow](requests.md).
