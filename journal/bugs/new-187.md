# NEW-187: `tidal init` takes an edit that places every replica anew, and stopped turbines then generate

**State:** fixed

**Found by:** a tester of the core.

**Showed:** Every turbine had a saved stop. Three hosts and a plant were added to the config by hand, and the array was stopped and deployed as `tidal init`
advised. Two turbines generated, with no order and no alarm. Giving the hosts zones lost the setpoints of five units of eight.

**Cause:** Such an edit was treated like one of the timing. But it changes the placement, so replicas and turbines start away from their disks.

**Fix:** `tidal init` refuses an edit that does not keep the placement, or that takes a stage back, and points to `tidal grow`. `tidal up` likewise refuses
a folder with the disks of other turbines or hosts.

**Test:** `Init.AnEditThatPlacesReplicasAnewIsRefusedUnlessTheMachinesHaveNoConfig`, `Init.AConfigFromBeforeAStageIsRefused`, `Up.RefusesTheDisksOfAnArrayWithOtherHosts`.

**Cost:** To make such an edit before a site has ever run, the machines' copies of the config must be removed. `tidal up` needs another folder for another size.

**Attacked:** On real sites at 53fb6323, the edits of the report (more hosts and a plant; zones) are refused by `tidal init`, and a change of timing
is still taken and kept all eight saved stops. A second `tidal up` with other `--turbines` is refused, as is one that only adds a spare; one with
another horizon runs. An edit that keeps the counts but gives the machines other numbers (a dead host deleted, its replacement added last) is still
taken without a word, and all eight units lost their setpoints and were blocked: NEW-195.
