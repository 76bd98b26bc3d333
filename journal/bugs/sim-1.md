# SIM-1: A turbine whose clock steps back runs on with no command and no safe stop

**State:** fixed

**Found by:** the audit.

**Showed:** With one host down, a turbine's oscillator stepped back by 60 s. The turbine opened no cycle for 60 s, and held its last command. A step to before cycle 0 did the same with all three replicas up.

**Cause:** Array time jumped back with the oscillator, and a cycle is never opened twice. The watchdog, the overspeed trip and the drives ran only in opened cycles.

**Fix:** A wake that comes over two cycles early shows the jump, and the turbine adds it to its correction. So it opens the next cycle on time. It can still have to wait for up to 1 s, when it follows its replicas back. So every wake now drives the rotor and reads the overspeed switch, and one that opens no cycle counts for the watchdog as a late cycle does. A stop ages in such wakes too ([NEW-6](new-6.md) has the rule and its limits). The checker no longer excuses the wait. The turbine's interface and the example turbine follow.

**Test:** `TurbineNodeTest.GoesOnToTheNextCycleWhenItsOscillatorJumpsBack`, `AWaitingTurbine.*` and `example_turbine.IsProtectedWhileItOpensNoCycle`. Four planted bugs in `tests/mutants/mended.toml` put the parts back.

**Cost:** A turbine that waits for 16 cycles now stops. A real turbine's interface has one more rule.

**Attacked:** Random runs in which a turbine's clock stepped by 0.9 ms to 100 s either way, beside
other faults. None ran on uncontrolled.
