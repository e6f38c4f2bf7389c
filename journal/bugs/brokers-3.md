# brokers-3: a disk that lacked a partition stood in for the absent broker

See [brokers-2](brokers-2.md). The two now wait for the third, and the script that found it loses nothing.
