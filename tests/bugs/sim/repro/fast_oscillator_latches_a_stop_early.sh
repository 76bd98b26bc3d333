#!/bin/sh
# P4. A turbine whose oscillator runs 5% fast latches a stop after 486 ms.
report=$(build/tidal campaign --seeds 1126713247416970) && exit 0
echo "$report" | grep -m 1 "stayed stopped, though it could ride through" && exit 1
exit 2
