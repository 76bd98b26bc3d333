#!/bin/sh
# X1, X7. The farm grows under an export limit, and the gateways die as the new turbines start.
exec python3 -B tests/promises/trials.py --seed 20120 a_new_turbine_does_not_start_before_the_shares_allow_it "$@"
