# CYCLE-1: Cycle numbers repeat if a turbine loses its disk while all its replicas are down

**State:** fixed

**Found by:** [the campaign](../fresh-seeds.md#cycles-that-no-disk-knew-of), with seed 7031408. Seeds 7046217, 7204409 and 7204606 end alike.

**Showed:** After a black start, the turbine opened cycles 360718 to 360744 while all three replicas were dead. Its disk was then emptied, and the unit resumed at 360166. Those 27 cycles had no vote or command. The checker orders a run by its cycles, so it could not judge the rest of this one.

**Cause:** The replicas saved a later cycle of resumption only once they had confirmed a state. A black start used up the old one before that, so only the turbine's disk knew of those cycles.

**Fix:** A replica tells a waiting turbine no time before its disk has reserved the cycles after it, and a turbine opens none beyond those (`core/clock/reserved_cycles.hpp`). A replica with an empty disk reserves nothing, so a unit that has never saved a state may still repeat cycles.

**Test:** `APlantsDisk.ThatAloneKnewOfSomeCyclesIsLostAndNoneComesAgain`, the test after it, and `TurbineNodeTest.OpensNoCycleThatItsReplicasMayNotHaveReserved`.

**Cost:** none
