# DOCS-14: A tiny rate hangs the simulator

**State:** fixed

**Found by:** the audit.

**Showed:** `garbage` with `per_s = 1e-12` never ended.

**Cause:** The gap between two datagrams overflowed. The operators' rates had the same flaw.

**Fix:** A gap is capped far beyond any run.

**Test:** `test_a_simulation_with_tiny_rates_ends` in `tests/cli/command_line_test.py`.

**Cost:** none.

**Attacked:** Rates of 1e-300 and 5e-324 end too.
