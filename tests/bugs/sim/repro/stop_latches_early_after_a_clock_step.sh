#!/bin/sh
# P4. A clock has a fault, and then a stop that could still be ridden through latches 8 ms early.
report=$(build/tidal campaign --seeds 238765395149631) && exit 0
echo "$report" | grep -m 1 "stayed stopped, though it could ride through" && exit 1
exit 2
