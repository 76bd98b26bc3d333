#!/usr/bin/env python3
"""As rollout_forgets_a_trip_once_the_format_is_raised.py, but the gateways restart before the rollout is repeated."""
from rollout_forgets_a_trip_once_the_format_is_raised import case, run

run(lambda: case(restarts_gateways=True))
