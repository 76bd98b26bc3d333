# CLIENTS-6: `tidal restart --unproven=false` releases every safe stop

**State:** fixed

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** It acts as `--all`, releases a `no_majority` stop that nobody named, and exits with 0. By T4 bad input changes nothing. `tidal set` likewise ignores `--run=false`.

**Cause:** These flags lack `disable_flag_override()` in src/apps/cli/orders.cpp, and no turbine named means all.

**Fix:** Every flag of every command refuses a value other than `true`. That includes an empty one, as from `--all=$UNSET`, which CLI11 takes for true even with `disable_flag_override`.

**Test:** `test_bad_input_gets_one_line_and_changes_nothing`, in tests/cli.

**Cost:** A script that writes `--json=false` must leave the flag out.
