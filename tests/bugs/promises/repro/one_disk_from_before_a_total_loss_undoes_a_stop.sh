#!/bin/sh
# P3. A site begins again from nothing. In a later power cut, one replica comes back with its earlier disk.
exec python3 -B tests/promises/trials.py --seed 20141 one_disk_from_before_a_total_loss_undoes_no_saved_stop "$@"
