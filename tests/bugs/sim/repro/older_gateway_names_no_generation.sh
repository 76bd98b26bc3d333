#!/bin/sh
# P3. A conditional order goes through a gateway of the older build, to a unit whose format has been raised.
report=$(build/tidal campaign --seeds 5560000599) && exit 0
echo "$report" | grep -m 1 "a conflict that did not exist" && exit 1
exit 2
