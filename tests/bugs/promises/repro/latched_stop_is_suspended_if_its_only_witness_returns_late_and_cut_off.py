#!/usr/bin/env python3
"""P6. As in the script that this one imports, but the replica that saw the stop is down until the others command the turbine. Once it
is back it must stop the turbine. With --control the plant's disk is empty."""
from lab import run
from latched_stop_is_suspended_while_the_replica_that_saw_it_is_cut_off import main

run(lambda folder: main(folder, witness_is_late=True))
