#!/bin/sh
# P4. The plant loses a stop. One replica did not see it latch, and another loses its disk.
report=$(build/tidal campaign --seeds 3529561868342506) && exit 0
echo "$report" | grep -m 1 "stopped, with at most one replica lost" && exit 1
exit 2
