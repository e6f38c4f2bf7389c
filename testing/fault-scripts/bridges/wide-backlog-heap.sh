#!/usr/bin/env bash
# connectors-5: each of 1,500 partitions has more compressed records than a bridge copies in one turn, 900 MB in all.
PARTITIONS=1500 EACH=600 BYTES=1000 LINGER=20000 PATIENCE=240 exec "$(dirname "$0")/wide-topic-heap.sh" "$@"
