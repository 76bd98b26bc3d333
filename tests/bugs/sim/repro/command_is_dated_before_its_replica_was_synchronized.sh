#!/bin/sh
# P5. A replica commands 39 us after it has become synchronized, while its turbine's clock is unsteady.
report=$(build/tidal campaign --seeds 1126713247404125) && exit 0
echo "$report" | grep -m 1 "commanded while unsynchronized" && exit 1
exit 2
