#!/bin/sh
# P4. One replica's clock jumps 120 ms after the turbine's did, and the other two fall silent in turn.
report=$(build/tidal campaign --seeds 3582843349381208) && exit 0
echo "$report" | grep -m 1 "cycles in a row, with at most one replica lost" && exit 1
exit 2
