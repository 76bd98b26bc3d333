#!/bin/sh
# L2. Both gateways restore a lock, and one's request arrives after the holder's unlock.
exec python3 -B tests/promises/trials.py --seed 20140 a_late_restoration_undoes_no_unlock "$@"
