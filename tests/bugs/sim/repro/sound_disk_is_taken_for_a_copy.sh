#!/bin/sh
# A replica misses two generations, and is then the only one to save the next before a power cut.
report=$(build/tidal campaign --seeds 3529561868354691) && exit 0
echo "$report" | grep -m 1 "no recovery: no commands" && exit 1
exit 2
