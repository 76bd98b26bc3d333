#!/bin/sh
# G9, X4. Every disk is lost. An export limit is set, and then a backup with an older one is restored.
exec python3 -B tests/promises/trials.py --seed 20123 a_restore_undoes_no_export_limit_that_was_set_after_a_total_loss "$@"
