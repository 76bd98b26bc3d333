#!/bin/sh
# E1. The gateways of a new site lose power, and with it what they had not synced.
exec python3 -B tests/promises/trials.py --seed 20121 a_power_cut_loses_no_energy_of_a_new_site "$@"
