#!/bin/sh
# L2. An unlock is saved while one gateway is away. The power is cut, and the other gateway loses its disk.
exec python3 -B tests/promises/trials.py --seed 1 a_removed_lock_stays_removed_when_a_gateway_loses_its_disk
