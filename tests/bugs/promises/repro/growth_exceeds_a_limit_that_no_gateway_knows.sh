#!/bin/sh
# X1, X7. The gateways lose their ledgers under an export limit, and the farm then grows.
exec python3 -B tests/promises/trials.py --seed 20108 the_farm_grows_within_a_limit_that_only_the_units_know "$@"
