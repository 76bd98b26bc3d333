#!/bin/sh
# Both gateways lose the newest export order, and a unit cold-starts that has never saved a share.
report=$(build/tidal campaign --seeds 3529561868346838) && exit 0
echo "$report" | grep -m 1 "no recovery: no commands" && exit 1
exit 2
