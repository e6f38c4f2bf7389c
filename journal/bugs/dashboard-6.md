# dashboard-6: A lookup's answer had no time

See [dashboard-5](dashboard-5.md).
