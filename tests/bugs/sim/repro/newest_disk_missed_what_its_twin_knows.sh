#!/bin/sh
# Three sound disks are blocked as `disks_disagree`. Only the older of two in one generation knows the third's.
report=$(build/tidal campaign --seeds 5550001261) && exit 0
echo "$report" | grep -m 1 "no recovery" && exit 1
exit 2
