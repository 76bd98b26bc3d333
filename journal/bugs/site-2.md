# SITE-2: A second `tidal retire` skips its safety checks

**State:** fixed

**Found by:** the audit.

**Showed:** The first run failed at its reloads. The second dropped a spare that had taken replicas
meanwhile, which left units on two replicas for good. Or it took the controllers from a turbine that
had been started again.

**Cause:** The checks were made only by the run that began the stage.

**Fix:** Every run makes them before it reloads a machine. A retiring turbine is locked, so nothing
starts it afterwards. A retiring spare reloads before the others and is then checked again, so it
cannot take a replica while they drop its keys. A spare that is dead cannot reload: leave it
switched off.

**Test:** `SiteGrowth.ATurbineStaysLockedBetweenTwoRunsOfItsRetirement` and
`SiteWithASpare.ItIsNotRetiredByASecondRunThoughTheFirstFoundItIdle`.

**Cost:** A retirement that is given up before its stage begins leaves a lock, which an engineer
removes.

**Attacked:** The first run reloaded only one gateway. Through the other, an engineer removed the
lock and started the turbine. The second run asked the first gateway, heard "retired", and took the
controllers from a generating turbine. It now asks each gateway:
`SiteStage.StopsARetiringTurbineThroughAGatewayThatHasYetToRetireIt`. So every gateway must answer
before a turbine is stopped for retirement.
