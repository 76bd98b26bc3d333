#!/bin/sh
# P6. A replica's old disk brings a released stop back. The plant's disk is full, and it crashes.
report=$(build/tidal campaign --seeds 3529561868340398) && exit 0
echo "$report" | grep -m 1 "did not outlive its plant" && exit 1
exit 2
