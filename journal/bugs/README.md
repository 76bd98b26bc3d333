# Bugs

One file for each bug: how it showed, its cause, the fix, the test and the cost. Reports of one bug share a file.
Most come from an audit of commit e275f5e0, whose scripts are in git: `git show 793f886a:tests/bugs/README.md`.
`scripts/bug-index` makes this page from the files.

55 are open. Of those, 12 have no [test that shows them](../../tests/open_bugs/README.md) yet.

## Open: tried, and not fixed in full (44)

**Starting, moving and maintaining**
- A machine that withholds CPU breaks P4 with no fault ([NOISE-3, LISTED-38](noise-3.md))

**Found since the audit**
- A group whose library keeps 8 KiB for each turbine takes over 2 s to rejoin ([BULKY-1](bulky-1.md))
- A gateway that saw a stop only during an outage later holds or switches off turbines that lost nothing ([CUTS-2](cuts-2.md))
- A gateway's very old disk can hold a turbine that has lost nothing ([HOLD-4, LISTED-41](hold-4.md))
- A returning gateway switches a turbine off for a trip that was dealt with ([LATCH-4](latch-4.md))
- Two replicas that have both lost their unit's lead can confirm it to each other ([LEAD-1](lead-1.md), no test yet)
- Cycle numbers repeat if the plant loses its disk and the replicas' are empty or old ([LISTED-13](listed-13.md))
- Synchronized clocks may be further apart than a slot ([LISTED-15](listed-15.md))
- If the turbine's, the unit's and all gateways' disks go back together, locks and stops vanish unnoticed ([LISTED-19](listed-19.md))
- Behind a proxy or the OPC UA bridge, anyone can lock operators out ([LISTED-24](listed-24.md))
- Some access cannot be taken back ([LISTED-25](listed-25.md), no test yet)
- Four safeguards are missing: random addresses, a sealed webhook secret, signed probes and Modbus logins ([LISTED-26](listed-26.md))
- A large array may never start ([LISTED-28](listed-28.md))
- A unit waits for an engineer if a staying replica dies as the turbine restarts in mid-move ([LISTED-33](listed-33.md))
- One bad map or crashing driver stops a whole plant ([LISTED-35](listed-35.md))
- On three servers with one dead, 400 turbines lose many of their cycles ([LISTED-36](listed-36.md))
- With 1,000 turbines, a server that returned empty latched 39 ([LISTED-37](listed-37.md))
- A step of a turbine's clock costs cycles, and can latch a stop early ([LISTED-43](listed-43.md))
- A gateway's sync of 0.4 s expires orders ([LISTED-45](listed-45.md))
- Turbines wait for a person after an unwarned power cut, or while a gateway is away ([LISTED-46](listed-46.md))
- The drill of bad clocks and states failed once ([LISTED-52](listed-52.md), no test yet)
- Four sightings in real-time tests, of which a slow sync explains one ([LISTED-53](listed-53.md))
- Three sightings under load are not traced: traffic, skew and memory ([LISTED-54](listed-54.md))
- Under heavy steal, a drill's demands on counts are excused for the whole run ([LISTED-58](listed-58.md))
- The witness's oracle follows no latch, law or parameter, and CI lacks the trials ([LISTED-61](listed-61.md))
- The judges' excuses have grown wider than the promises ([LISTED-62](listed-62.md))
- `tidal check` has blind spots ([LISTED-63](listed-63.md))
- The limit for one percent of loss holds only on lucky draws, and the models have two gaps ([LISTED-64](listed-64.md))
- CI runs few of the trials, and tests skip without root or real time ([LISTED-65](listed-65.md))
- Old disks can drop a lock that was never `saved`, and a seventh holder displaces the oldest ([LISTED-66](listed-66.md))
- The documents disagree with each other ([LISTED-68](listed-68.md))
- Orders that are saved after a start was forced during a move can be lost ([LISTED-7](listed-7.md))
- Gateways are not shown to keep up with 10,000 turbines at a 10 ms cycle ([READ-1](read-1.md), no test yet)
- The OPC UA bridge's test of trusted certificates failed once ([READ-3](read-3.md), no test yet)
- With 400 turbines under ROSCO, one 32-core machine breaks P4 and P7 ([ROSCO-1, LISTED-39](rosco-1.md))
- Short stalls of the machine grow into safe stops ([SCALE-2](scale-2.md))
- Near capacity, pauses of 50 ms latch turbines ([SCALE-3](scale-3.md))
- Orders fail on a path that silently drops large datagrams ([SCALE-4](scale-4.md))
- On busy cores, the last turbines of a station may never start ([SEED-8](seed-8.md))
- A large group with many signals, or on a slow link, latches stops that the ride-through should cover ([SHOAL-2](shoal-2.md))
- 400 turbines under ROSCO, which 3bddfc9d nearly carried, now stop without any fault ([TOLL-1](toll-1.md))
- Five promises are weaker than in 793f886a, and are neither restored nor accepted ([WEAKER-1](weaker-1.md))
- The energy report can take back time that it has shown in a category ([WRACK-4](wrack-4.md))
- A library that leaks or is slow at many turbines costs the rest of their group cycles ([WRACK-5](wrack-5.md), no test yet)

## Open: not reached (11)

**Found since the audit**
- A quarter of an hour under ROSCO lost many cycles, and memory grew ([HOUR-1](hour-1.md), no test yet)
- After forced starts, a unit can stay blocked as `disks_disagree` ([LISTED-27](listed-27.md))
- Hosts that lose each other stop turbines that all still reach ([LISTED-42](listed-42.md))
- After three steps of a rotation without a reload, the manual's remedy fails ([QUAY-5](quay-5.md))
- The console's picture of the schedule is illegible with a long cycle ([READ-2](read-2.md), no test yet)
- A controller that loses its core in the middle of a wake waits for that core ([ROAM-1](roam-1.md), no test yet)
- A controller's account of its replicas and their saves is under no checksum ([SHOAL-8](shoal-8.md), no test yet)
- The judges check only part of an automatic restart, and trust a turbine's word on a proof test ([SHOAL-9](shoal-9.md), no test yet)
- After the upgrade from format 10, a program's token cannot remove its own lock ([STORED-10](stored-10.md))
- The simulator's oracle flags an order that a power cut lost before it was saved ([WRACK-1](wrack-1.md))
- A lock that the hosts lose unsynced can hold its turbine, though no disk has gone back ([WRACK-6](wrack-6.md), no test yet)

## Fixed (941)

**Control, stops and locks**
- With the plant's disk failing, one stall leaves every turbine uncontrolled ([SIM-2, CORE-9, SITE-7](sim-2.md))
- A turbine whose clock steps back runs on with no command and no safe stop ([SIM-1](sim-1.md))
- After the plant loses its disk, a saved stop is ignored ([CORE-1](core-1.md))
- Cycles are commanded twice after the plant's disk has failed unnoticed ([KNOWN-11](known-11.md))
- A running turbine is shown as locked and stopping ([CORE-3, ORDERS-2](core-3.md))
- A lock is never restored after old disks ([CORE-2, ORDERS-1, PROMISES-1](core-2.md))
- A locked turbine starts after old disks ([CORE-12, PROMISES-3](core-12.md))
- A cold start from two empty disks lowers the format ([CORE-4](core-4.md))
- A lock is lost behind six old holders ([CORE-11](core-11.md))
- An unlock removes the lock of a name with the same hash ([ORDERS-22](orders-22.md))
- An operator removes the lock of another caller with the same name ([ACCESS-14](access-14.md))
- A saved lock loses its record to an unlock that overtakes it ([ORDERS-23](orders-23.md))
- A lock whose removal was saved comes back ([ORDERS-19](orders-19.md))
- A cut-off gateway says that no turbine is locked ([ORDERS-7](orders-7.md))
- A latched stop that no replica could see is lost, if the plant loses it too ([KNOWN-3, CORE-10](known-3.md))
- A control law can ignore a saved stop ([KNOWN-8](known-8.md))
- One flipped bit in the leader's sample becomes a wrong command ([KNOWN-10](known-10.md))
- One disk from another site overrides two good ones ([SITE-1](site-1.md))
- A setpoint is "saved" in a file that has been deleted ([SITE-5](site-5.md))
- A hung or broken disk passes for healthy ([CORE-7, SITE-4](core-7.md))
- A second `tidal retire` skips its safety checks ([SITE-2](site-2.md))
- `tidal retire` takes the controllers from a rotor at speed ([KNOWN-13](known-13.md))
- A turbine that is added to a stopped farm goes to full power ([KNOWN-14](known-14.md))

**Orders and their answers**
- A keyed repeat of an order to run undoes a saved stop ([KNOWN-1, PROMISES-4](known-1.md))
- A keyed order to run lifts a later stop after a 503 ([ORDERS-4](orders-4.md))
- An OPC UA stop is undone by an order to run that was sent before it ([ACCESS-2](access-2.md))
- `if_revision` undoes a stop once revision numbers have gone back ([KNOWN-2, CORE-8, ORDERS-13](known-2.md))
- The retry of `tidal unlock` or `tidal export-limit off` is a new order ([ORDERS-3](orders-3.md))
- A stop under a reused id is answered "saved" and not applied ([KNOWN-15](known-15.md))
- An operator can predict the id of another's stop or lock ([ORDERS-12](orders-12.md))
- With six tabs open, the console cannot send a stop or a lock ([DOCS-1](docs-1.md))
- An abandoned order applies when its gateway wakes ([KNOWN-4](known-4.md))
- A bare keyed stop applies twice if a gateway cannot check the key and the unit does not remember it ([KNOWN-5, NEW-212, NEW-297](known-5.md))
- A keyed change applies twice after one gateway loses its disk ([PROMISES-5](promises-5.md))
- A key is applied twice within seconds, after one wall clock was an hour out ([ORDERS-20](orders-20.md))
- A limit beside a stop ignores `if_revision` ([KNOWN-16](known-16.md))
- `tidal set` prints "refused" for what its retry applied ([ORDERS-9](orders-9.md))
- After a lost answer, a saved change is reported as refused ([ORDERS-10](orders-10.md))
- A keyed repeat for "all" gets a 422 after the array has grown ([KNOWN-17](known-17.md))
- `tidal force-cold-start` exits with 0 though nothing started ([SITE-17, ORDERS-27](site-17.md))
- An undrain is answered 200, and the host then becomes drained ([KNOWN-12](known-12.md))
- "Saved, from cycle 447" of a setpoint that was out of force in between ([SIM-14](sim-14.md))
- `tidal drain ctl-03` answers with "host 2" ([DOCS-10](docs-10.md))
- A stop that is sent in an outage is dropped, and the turbine resumes ([KNOWN-6](known-6.md))
- A keyed stop that expires is unknown for good ([ORDERS-14](orders-14.md))
- An OPC UA stop waits behind its session's other writes ([ACCESS-12](access-12.md))
- The command line stays with a gateway that hears no unit ([ORDERS-8](orders-8.md))
- One slow link to the gateways gets setpoints refused ([SIM-8](sim-8.md))
- A leader that is cut from the gateways leaves orders unanswered, and the farm under its export limit ([SIM-9](sim-9.md))
- A gateway whose disk is read-only exits with 2 and stays down ([SITE-20](site-20.md))
- One blocked unit keeps `tidal up` from letting clients in ([DOCS-4](docs-4.md))
- The stop key is dead in two dialogs ([DOCS-17](docs-17.md))
- The status gives old setpoints as current ([PROMISES-6](promises-6.md))
- The console shows late data as live ([KNOWN-20](known-20.md))
- OPC UA gives a Good "none" as the stop cause of a silent turbine ([ACCESS-11](access-11.md))
- The console reports a conflict that nobody caused ([DOCS-9](docs-9.md))
- A drag that begins outside the grid widens the selection ([DOCS-8](docs-8.md))

**Access, ledgers and backups**
- One request without a token kills a gateway ([ACCESS-1](access-1.md))
- 65 bytes from a stranger kill the OPC UA bridge ([ACCESS-3](access-3.md))
- One request from a stranger freezes the OPC UA bridge ([ACCESS-7](access-7.md))
- A viewer's abandoned login later kills the OPC UA bridge ([ACCESS-8](access-8.md))
- One request of an operator freezes a gateway for 9 s ([ACCESS-10](access-10.md))
- Strangers elsewhere can lock every operator out of logging in ([ACCESS-9](access-9.md))
- A gateway that wakes after 10 s honours removed accounts ([ACCESS-4](access-4.md))
- A gateway that has not read its disk tells the others that it holds nothing ([ORDERS-5](orders-5.md))
- An engineer who has been demoted, reset or removed gets back in ([ACCESS-6](access-6.md))
- A flipped bit in a ledger's write-ahead log silently undoes a revocation ([ORDERS-15](orders-15.md))
- Once a wall clock has been ahead, the earlier change can win for as long ([ORDERS-21](orders-21.md))
- A reload says that the config is in force, and Modbus stays writable ([SITE-14](site-14.md))
- After a growth, `tidal up` ignores `--config`, and Modbus stays writable unasked ([DOCS-5](docs-5.md))
- After `tidal up` is run again, a login is silently passed over ([DOCS-11](docs-11.md))
- Two rules for text count bytes, and miss non-ASCII ([ACCESS-15](access-15.md))
- Repeating a lock spoils every later backup ([ACCESS-5, ORDERS-11](access-5.md))
- Backups that exit with 0 cannot be restored ([SITE-6](site-6.md))
- A restore starts turbines and then exits with 2 ([SITE-18](site-18.md))
- One gateway's full disk keeps the sound one from catching up ([ORDERS-6](orders-6.md))
- A gateway says `current` and `in_touch` while it receives nothing ([ORDERS-17](orders-17.md))
- The surviving gateway stays 503 for good after a short pause ([ORDERS-18](orders-18.md))
- Some damage to a ledger is taken for a failing disk, and never repaired ([ORDERS-24](orders-24.md))
- Taking out the first gateway loses all accounts and the audit trail ([SITE-12](site-12.md))
- The `audit.overflow` entry is itself lost, exactly when entries are ([ORDERS-16](orders-16.md))
- A start with the wall clock 74 years ahead or more empties the trail for good ([ORDERS-25](orders-25.md))
- Orders stay `begun` in the audit trail although their gateway lived and answered ([PROMISES-12](promises-12.md))
- A forced cold start is missing from its turbine's trail ([ACCESS-13, ORDERS-26](access-13.md))
- Output that was never written exits with 0 ([DOCS-12](docs-12.md))
- `tidal up` deletes a site's access file ([DOCS-13](docs-13.md))

**The export limit, alarms and energy**
- An export order that "stands" is abandoned ([FARM-2, PROMISES-2](farm-2.md))
- A replaced export order overwrites the shares of a newer one ([FARM-3](farm-3.md))
- An old "off" that waited at a hung gateway lifts a newer limit ([FARM-4](farm-4.md))
- An older order with the same limit and a slower ramp takes the farm back up ([FARM-5](farm-5.md))
- When gateways reconnect, the older export order wins if its clock was ahead ([FARM-6](farm-6.md))
- A finished ramp plays again when cycles go back ([FARM-7, PROMISES-7](farm-7.md))
- A gateway that is cut from some units holds the farm over the limit ([FARM-1](farm-1.md))
- A farm that is let go from far below its export limit is more than 2% under it for ten seconds ([FARM-8](farm-8.md))
- The export limit is exceeded when derates are lifted as the last gateway fails ([FARM-9, PROMISES-8](farm-9.md))
- A gateway that hears nothing shows an old export limit as in force ([FARM-25, PROMISES-11](farm-25.md))
- The console confirms an export limit with one ramp, and another is used ([DOCS-3](docs-3.md))
- One gateway's wrong clock stops safe stops from being paged ([FARM-10](farm-10.md))
- A stop that latched during a power cut is dated an hour early, and not paged ([FARM-11](farm-11.md))
- A receiver that sends a 1xx gets the first message for ever ([FARM-28](farm-28.md))
- A turbine can sit in a latched safe stop with no alarm ([FARM-12](farm-12.md))
- An old acknowledgement silences a later alarm ([FARM-13](farm-13.md))
- A shelving that has run out returns when cycles go back ([FARM-14](farm-14.md))
- A clock that is wrong when a gateway starts misdates its earlier history ([FARM-26](farm-26.md))
- `zone_lost` never clears once the zone's hosts are retired ([FARM-27](farm-27.md))
- After a power cut, energy is counted twice if one gateway returns later ([FARM-15](farm-15.md))
- The gateway that returns late counts up to ten minutes twice ([FARM-16](farm-16.md))
- A gateway that was cut off from the units counts energy twice for ten minutes ([FARM-19](farm-19.md))
- A wall clock that is ahead for two seconds erases 31 days of ten-minute periods ([FARM-17](farm-17.md))
- One gateway's wrong clock destroys the other's energy totals ([FARM-18](farm-18.md))
- A period that was not wholly metered never reaches a new disk ([FARM-20, PROMISES-9](farm-20.md))
- A meter's jump is believed after a site restart ([FARM-24, PROMISES-13](farm-24.md))
- The loss to a crash of the plant is mostly not charged ([FARM-21, PROMISES-10](farm-21.md))
- A speed limit's loss is charged to the export limit, or to a fault ([FARM-22](farm-22.md))
- Retiring a turbine erases the gaps from its past reports ([FARM-23](farm-23.md))

**Starting, moving and maintaining**
- One fast clock keeps the entire array from starting after a power cut ([SIM-3](sim-3.md))
- A cold start waits for ever for a replica that is heard but cannot promise ([CORE-5](core-5.md))
- After a move that some disks forgot, a blocked unit shows no block and cannot be forced ([CORE-13, SIM-7](core-13.md))
- After a forced cold start, a returning replica with a later assignment is never admitted ([CORE-14](core-14.md))
- A replica proposes, votes and commands while far out of bound ([SIM-4, PROMISES-14](sim-4.md))
- One slow replica stops a turbine, where a dead one costs at most a cycle ([NOISE-1](noise-1.md))
- The planner accepts timings under which P4 fails ([SIM-10](sim-10.md))
- A move sticks if a disk breaks just after its test ([CORE-6](core-6.md))
- One host's failure during a planned move puts a turbine out until an engineer comes ([KNOWN-9](known-9.md))
- A spare is taken from the wrong zone, and the loss of one zone then stops turbines ([KNOWN-18](known-18.md))
- After a machine gets a new address, spares silently do not take over ([SITE-3](site-3.md))
- A replica cannot rejoin while its turbine is silent, so one later failure puts the turbine out ([KNOWN-19](known-19.md))
- Two engineers can take two hosts away, since a drain has no owner ([SITE-8](site-8.md))
- `tidal retire --host` can never finish ([SITE-9](site-9.md))
- Growing after an upgrade ends the rollback ([SITE-10](site-10.md))
- A key rotation cannot be finished, and does not shut out a stolen gateway ([SITE-11](site-11.md))
- The manual's way to give a gateway a new address is refused ([SITE-13](site-13.md))
- An upgrade reports success without upgrading ([SITE-21](site-21.md))
- A closed log kills a host ([SITE-16](site-16.md))
- Records outgrow their cap after a second start ([SITE-19](site-19.md))
- `tidal parameters` fails during a law's rollout ([DOCS-6](docs-6.md))
- A tiny rate hangs the simulator ([DOCS-14](docs-14.md))
- Both examples of a speed are refused ([DOCS-15](docs-15.md))
- `tidal law list --build --json` prints no JSON ([DOCS-16](docs-16.md))
- Two replicas that die and are back in 100 ms never ride through ([DOCS-2](docs-2.md))

**The checker, the tests and the documents**
- `tidal check` passes a run that lost saved setpoints ([KNOWN-7](known-7.md))
- `tidal check` passes a minute without a command or a stop ([SIM-5](sim-5.md))
- The checker stops comparing clocks for as long as a second fault lasts ([SIM-6](sim-6.md))
- `tidal check` passes a run that has lost most of its records ([SIM-11](sim-11.md))
- `tidal check` passes a restart or a setpoint that nobody ordered ([SIM-12](sim-12.md))
- P4 is called held in a run whose faults excuse all of it ([SIM-13](sim-13.md))
- The checker fails a run in which a turbine is retired at once ([SIM-15](sim-15.md))
- `tidal check` calls P7 broken in sound records of an older build ([SITE-15](site-15.md))
- After new ratings, limits read 200% and `tidal check` calls a faultless run broken ([DOCS-7](docs-7.md))
- The checker says "at most one replica lost" where two were late ([NOISE-2](noise-2.md))
- A drill says that a restart undid a stop that came after it ([CI-1](ci-1.md))
- The console's test waits for the wrong replica to fall silent ([CI-2](ci-2.md))
- The README leaves out a worse run ([DOCS-18](docs-18.md))

**Found since the audit**
- `tidal logout` says that a session has ended, and it still gives orders ([ANSWERS-1](answers-1.md))
- A dead flow meter's last value is still given as live ([ANSWERS-2](answers-2.md))
- New alarms lengthen the webhook's back-off, so a short outage delays them by minutes ([ANSWERS-3](answers-3.md))
- An OPC UA session that is opened as its gateway is cut off cannot stop a turbine ([ANSWERS-4](answers-4.md))
- `tidal locks` and the console give a removed lock's reason with no caveat ([ANSWERS-5](answers-5.md))
- `tidal restart --all` always expires on a slow link to the gateways ([ANSWERS-6](answers-6.md))
- A device that drops only a poll's last request does not get its safe values again ([AWAY-1](away-1.md))
- A flow meter that recovers from reading low leaves a sound turbine starved or stopped ([BLADE-1](blade-1.md))
- Blades that need more pitch than the model's cost a sound turbine up to a third of its power ([BLADE-2](blade-2.md))
- A flow meter that averages costs a sound turbine up to a quarter of its power in swell ([BLADE-3](blade-3.md))
- Under a low power limit, a speed that reads 30% low no longer stops the turbine ([BLADE-4](blade-4.md))
- A frozen speed overspeeds a rotor with unlike blades when it is curtailed ([BLADE-5](blade-5.md))
- A speed reading that was too high stops its turbine for good once it has come right ([BLADE-6](blade-6.md))
- A gateway read past two arrays in the drain of an unused or unknown host ([BOUNDS-1](bounds-1.md))
- One subscriber's full queue keeps old OPC UA values Good for every client ([CLIENTS-1](clients-1.md))
- `tidal restart --unproven` says that a tripped turbine "needs no restart" ([CLIENTS-10](clients-10.md))
- A cut-off gateway's metrics give the farm 0 W ([CLIENTS-11](clients-11.md))
- The command line never shows why an alarm was shelved ([CLIENTS-12](clients-12.md))
- With the first gateway cut off, whoever logs in cannot stop or lock a turbine ([CLIENTS-2](clients-2.md))
- The stream and OPC UA show a dead turbine at its last power ([CLIENTS-3](clients-3.md))
- Modbus and OPC UA give a dead device's readings as live ([CLIENTS-4](clients-4.md))
- After a rename, OPC UA stops the wrong turbine ([CLIENTS-5](clients-5.md))
- `tidal restart --unproven=false` releases every safe stop ([CLIENTS-6](clients-6.md))
- An engineer's token can take its owner's account, and so make tokens ([CLIENTS-7](clients-7.md))
- A proxy's error in JSON keeps a stop from the sound gateway ([CLIENTS-8](clients-8.md))
- A quiet OPC UA subscription dies when its keys are renewed ([CLIENTS-9](clients-9.md))
- A sound turbine whose speed comes in whole rpm can be stopped as stuck ([COARSE-1](coarse-1.md))
- A change of the webhook's priority brings back a replaced URL and secret ([CONNECT-1](connect-1.md))
- One message that the pager refuses keeps every later alarm from it ([CONNECT-10](connect-10.md))
- With one gateway dead, each new alarm postpones the page ([CONNECT-11](connect-11.md))
- A gateway that knows it is apart hides an alarm that was taken off the shelf ([CONNECT-12](connect-12.md))
- A gateway apart lists a new lock with a removed lock's reason and date ([CONNECT-13](connect-13.md))
- A viewer's abandoned sessions keep operators out of OPC UA ([CONNECT-14](connect-14.md))
- Modbus gives a switched-off turbine a nonzero `SetRun`, with good quality ([CONNECT-15](connect-15.md))
- A 33rd Modbus connection replaces the newest, whose stop is lost ([CONNECT-16](connect-16.md))
- OPC UA refuses its own registered node ids in a Call and in a subscription ([CONNECT-17](connect-17.md))
- `tidal alarms` calls the turbine WTG_1 "WTG 1" ([CONNECT-18](connect-18.md))
- `TidalSpareDown` holds for a host that is drained to a spare and switched off ([CONNECT-19](connect-19.md))
- One lost Modbus reply latches a turbine, with the default map ([CONNECT-2](connect-2.md))
- A power cut undoes `tidal opcua distrust`, and `trust` ([CONNECT-3](connect-3.md))
- An unlock erases the reason and date of a lock that is decided after it ([CONNECT-4](connect-4.md))
- An unlock at a lagging gateway gets 200, and the lock stays ([CONNECT-5](connect-5.md))
- A restart at a lagging gateway gets 200, and the stop that it names stays latched ([CONNECT-6](connect-6.md))
- `tidal locks` says "No turbine is locked" after a lock was confirmed ([CONNECT-7](connect-7.md))
- A leak at a turbine that has already tripped shows nowhere ([CONNECT-8](connect-8.md))
- A PLC that reboots while a problem stands never gets its `safe` values ([CONNECT-9](connect-9.md))
- A grouped alarm calls running turbines stopped, and shelving it silences their new stops ([CONSOLE-1](console-1.md))
- Logging in to the console takes 16 s while the page's gateway hangs ([CONSOLE-10](console-10.md))
- A turbine whose cold start is blocked has no Stop on its page ([CONSOLE-11](console-11.md))
- The console's searches miss words that are on the screen ([CONSOLE-12](console-12.md))
- In the console, a lost replica hides that a turbine is stopped ([CONSOLE-13](console-13.md))
- The restart dialog hid an earlier cause, and released that stop ([CONSOLE-2](console-2.md))
- A lock from the console does not go to the other gateway ([CONSOLE-3](console-3.md))
- An export limit from the console is dropped, with no sign for 20 s ([CONSOLE-4](console-4.md))
- The console rewrites a lock's reason to name another turbine ([CONSOLE-5](console-5.md))
- The trail shows one successful restart twice, lastly as Unknown ([CONSOLE-6](console-6.md))
- The trail puts an operator's orders under "a stranger" ([CONSOLE-7](console-7.md))
- The console loses logbook text ([CONSOLE-8](console-8.md))
- On a phone's Turbine page, a failed stop shows nothing in view ([CONSOLE-9](console-9.md))
- A restore that cannot switch the law resets a turbine's parameters, and the parked turbine generates ([CUTS-1](cuts-1.md))
- After a power cut in the upgrade, `restart --unproven` is refused beside a gateway of 3bddfc9d ([CUTS-3](cuts-3.md))
- After a power cut in its drain, a repeated `tidal upgrade` takes that drain for somebody else's ([CUTS-4](cuts-4.md))
- Under a library that is slow to start, a hand-back fails and blames a sound host's link ([CUTS-5](cuts-5.md))
- After the plant's disk loses a `faulty_law` stop, a repeated rollout spreads that law ([CUTS-6](cuts-6.md))
- Cycle numbers repeat if a turbine loses its disk while all its replicas are down ([CYCLE-1](cycle-1.md))
- With one dead PLC, lifting the export limit takes the whole farm to zero ([DEADLINE-1](deadline-1.md))
- A lower export limit at a cut-off gateway ends a rising ramp ([DEADLINE-2](deadline-2.md))
- A gateway of 3bddfc9d beside this build loses the export ramp ([DEADLINE-3](deadline-3.md))
- An abandoned switch of law applies after 1.4 s, and undoes a later one ([DEADLINE-4](deadline-4.md))
- A limit whose sender has left is sent again, and undoes a later, lower one ([DEADLINE-5](deadline-5.md))
- Slow gateway disks refuse every plain lower limit, and drains ([DEADLINE-6](deadline-6.md))
- A burst of Modbus curtailments loses its newest, lowest one ([DEADLINE-7](deadline-7.md))
- With dead PLCs at most turbines, an export order has no ramp ([DEADLINE-8](deadline-8.md))
- A broken speed wire passed for good, and a lock braked the rotor at speed ([DEVICE-1](device-1.md))
- An old demand to run can reach a locked turbine ([DEVICE-10](device-10.md))
- A 32-bit word was rounded to tens ([DEVICE-11](device-11.md))
- Reads starve the heartbeat, and the status says that all is well ([DEVICE-12](device-12.md))
- `tidal grow` fails for every real turbine, and blames sound replicas ([DEVICE-13, MOVES-8](device-13.md))
- A turbine whose PLC died at speed cannot be retired ([DEVICE-14](device-14.md))
- A torque limit in the map gets a healthy sensor blamed ([DEVICE-15](device-15.md))
- In the safe state, `safe` values never reach a device behind a driver's library ([DEVICE-16](device-16.md))
- The rules for stuck sensors stop healthy turbines whose speed sensor is coarse ([DEVICE-17](device-17.md))
- A slow torque or power meter gets a healthy sensor called stuck ([DEVICE-18](device-18.md))
- Restarted soon after a speed wire broke, a turbine never stopped again ([DEVICE-2](device-2.md))
- One bad power sensor curtails the whole farm to zero ([DEVICE-3](device-3.md))
- A locked, parked turbine had its brake released ([DEVICE-4](device-4.md))
- A crash put a waiting map in force ([DEVICE-5](device-5.md))
- A stuck power reading was shown and booked while parked ([DEVICE-6](device-6.md))
- A restart moved a turbine whose sensor was still frozen ([DEVICE-7](device-7.md))
- A frozen pitch sensor is never found while the turbine runs ([DEVICE-8](device-8.md))
- Two maps could write one device's outputs ([DEVICE-9](device-9.md))
- A sweep books time and lost energy twice if gateways' clocks differ ([DISKS-1](disks-1.md))
- A stray unreadable file in a library's folder latches its turbines ([DISKS-2](disks-2.md))
- A gateway leaves though the other has its own entries only in memory ([DISKS-3](disks-3.md))
- Two leaving gateways hand over to each other ([DISKS-4](disks-4.md))
- A gateway stays current after it has set its energy records aside ([DISKS-5](disks-5.md))
- Beside a gateway of 3bddfc9d, a gateway leaves without handing over its energy ([DISKS-6](disks-6.md))
- A witness whose disk hangs shows as sound ([DISKS-7](disks-7.md))
- Beside a gateway of 3bddfc9d, a gateway is not current while the plant is off ([DISKS-8](disks-8.md))
- A failed energy log is reported nowhere ([DISKS-9](disks-9.md))
- A slow clock at the other gateway ends a sound token, though both gateways were never down together ([DOCK-1](dock-1.md))
- A gateway that has heard no host since its start gives up the last copy of a lock ([DOCK-2](dock-2.md))
- After a restore onto a rebuilt site, new disks lose the energy that followed the rebuild ([DOCK-3](dock-3.md))
- A library that opens `.//name` is told that there is no such file, and runs with other settings ([DOCK-4](dock-4.md))
- Gateways whose clocks are both behind give up their disks with the newer energy records ([DOCK-5](dock-5.md))
- A restore counts the meter of a plant's old disk a second time ([DOCK-6](dock-6.md))
- A spare is given a replica whose host has just come back ([DRAWS-1](draws-1.md))
- The checker blames a unit that is rightly blocked just after its plant's restart ([DRAWS-2](draws-2.md))
- The checker calls a restart's new stop needless while a rotor with a bad speed is still slowing down ([DRAWS-3](draws-3.md))
- A turbine trips 5 s after its speed reading has come right ([DRAWS-4](draws-4.md))
- A pitch drive that lags loses most of its speed, and the rotor overspeeds ([DRIVE-1](drive-1.md))
- The shipped law swings the blades for ever in steady flow, with any drive that lags ([DRIVE-2](drive-2.md))
- An uprating silently does nothing ([DRIVE-3](drive-3.md))
- `tidal check` reports false breaches after a change of the ratings ([DRIVE-4](drive-4.md))
- A stop's recording misses its cause ([DRIVE-5](drive-5.md))
- A sound speed that is measured every 500 ms can be blamed for jumping ([DROP-1](drop-1.md))
- A clock that was once ahead brings expired sessions and tokens back at every restart ([DURABLE-1](durable-1.md))
- A power cut after a saved rollout empties the library on every machine, and latches every turbine ([DURABLE-2](durable-2.md))
- A power cut undoes a finished rotation's last step, and the dropped key works again ([DURABLE-3](durable-3.md))
- A session or token that is `saved` at a gateway whose clock is behind is refused at the sound one ([DURABLE-4](durable-4.md))
- A dead witness shows `"disk": "ok"` and no alarm, and then holds the whole farm ([DURABLE-5](durable-5.md))
- If rebuilt gateways' clocks were behind, a restore brings back an old password ([DURABLE-6](durable-6.md))
- A gateway that missed an export limit on old disks shows the higher one before it ([EXPORT-1](export-1.md))
- Two export limits in one hold keep turbines held, though no disk has gone back ([EXPORT-2](export-2.md))
- A gateway that is still reading its ledger shows a lost export limit as off ([EXPORT-3](export-3.md))
- A driver of the last release is given no default of 90° in the safe state ([FEATHER-1](feather-1.md))
- Stores that cannot be read count as empty, and are then overwritten ([FIELD-1](field-1.md))
- A map with an IPv6 device passes its checks, but the packaged service cannot reach it ([FIELD-10](field-10.md))
- A library that is marked for an executable stack is refused, with the wrong cause ([FIELD-11](field-11.md))
- Disks that are mounted after their services have started are overwritten ([FIELD-12](field-12.md))
- A site that boots with one of its two networks down holds every turbine ([FIELD-2](field-2.md))
- Two services on one machine race to convert its data, and one stays down ([FIELD-3](field-3.md))
- An orderly stop during a short disk stall throws away the plant's proofs ([FIELD-4](field-4.md))
- A library is silently denied a file, and runs with other settings ([FIELD-5](field-5.md))
- A moment of full disk breaks the OPC UA trust list for good ([FIELD-6](field-6.md))
- A ledger behind a symbolic link has the wrong file synced ([FIELD-8](field-8.md))
- A gateway whose key is of another kind than its certificate starts, and serves nobody ([FIELD-9](field-9.md))
- A unit on three empty disks starts in format 13, though its site has not been raised ([FORMAT-1](format-1.md))
- A held turbine drops a lower limit beside a stop, if the other limit is higher ([FORMAT-2](format-2.md))
- A late frame switches the law after its order has failed ([FRAMES-1](frames-1.md))
- After any past move, one disk that cannot sync blocks the cold start ([FRAMES-2](frames-2.md))
- One slow host blanks the signals in the status ([FRAMES-3](frames-3.md))
- Late reports make a timed order start early at one turbine ([FRAMES-4](frames-4.md))
- A late frame forces a cold start after its second ([FRAMES-5](frames-5.md))
- A switch of law is answered `saved` from an old view, and is never made ([FRAMES-6](frames-6.md))
- A gateway that fills a gap in its energy records erases the downtime that only it had observed ([HISTORY-1](history-1.md))
- The unchanged repeat of a keyed order gets 422, once a gateway has taken half of it ([HISTORY-2](history-2.md))
- A drained spare raises `spare_lost` when it is stopped ([HISTORY-3](history-3.md))
- An orderly restart of the plant ends a rising export ramp ([HISTORY-4](history-4.md))
- Each quick restart of a gateway moves all dates in its history back ([HISTORY-5](history-5.md))
- The repeat of a keyed order calls `unknown` what its first answer called `saved` ([HISTORY-6](history-6.md))
- A gateway's slow clock can hide an order that was given to old disks ([HOLD-1](hold-1.md))
- An order that is saved just before a power cut can be lost with old disks ([HOLD-2](hold-2.md))
- After old disks, a turbine runs on a parameter that a later order had replaced ([HOLD-3](hold-3.md))
- With a smoothed power meter, a failed speed sensor runs a curtailed rotor at twice its rated speed ([KEEL-1](keel-1.md))
- After a stop for a halved speed reading, a restart runs the rotor at twice its rated speed ([KEEL-2](keel-2.md))
- An unanswered request for a slow signal keeps later inputs from being read, and latches the turbine ([KEEL-3](keel-3.md))
- A spare that restarts in the middle of a move can leave the other replicas behind for good ([KEEL-4](keel-4.md))
- With a full temporary folder, one library driver keeps all of a plant's turbines down after a crash ([KEEL-5](keel-5.md))
- A switch of law that was made is answered as not made, and a sound replica is blamed ([KEEL-6](keel-6.md))
- A large I/O station leaves votes unread ([LANES-1](lanes-1.md))
- A flood on one of two networks stops turbines ([LANES-2](lanes-2.md))
- A replica keeps a joiner's priority for good ([LANES-3](lanes-3.md))
- A host that was paused is told to get more cores ([LANES-4](lanes-4.md))
- Without real-time priority, a busy machine stops every turbine ([LANES-5](lanes-5.md))
- A lagging replica's count made a gateway forget a trip ([LATCH-1](latch-1.md))
- After a rollback and a second upgrade, stale notes erased a trip's cause ([LATCH-2](latch-2.md))
- A confirmation brought back a withdrawn law without asking ([LATCH-3](latch-3.md))
- With a dead gateway and a dead host, `restart --unproven` is refused ([LATCH-5](latch-5.md))
- A held turbine showed its lost trip only now and then ([LATCH-6](latch-6.md))
- A gateway remembers every recorded signal value for good ([LEAK-1](leak-1.md))
- The checker blames a replica for a leap that another has just missed ([LEAP-1](leap-1.md))
- A leaking library latches turbines that run the shipped law ([LIBRARY-1](library-1.md))
- The way back from ROSCO breaks the export limit ([LIBRARY-10](library-10.md))
- A switch of law during one bad reading drops the whole load ([LIBRARY-2](library-2.md))
- `law install` ignores the site's signals, ratings and timing ([LIBRARY-3](library-3.md))
- `law test` passes a library whose state outgrows its room, which then stops every turbine ([LIBRARY-4](library-4.md))
- A library that slows to 0.4 ms briefly stops other turbines ([LIBRARY-5](library-5.md))
- A timestamp in a library's log line latches the turbine ([LIBRARY-6](library-6.md))
- Each blade's demand jumps while a reading is briefly bad ([LIBRARY-7](library-7.md))
- There is no switch back from a library that two hosts lack ([LIBRARY-8](library-8.md))
- Half of the promised heap is refused as a leak ([LIBRARY-9](library-9.md))
- A wrong clock let a turbine run on a parameter that a saved order had replaced ([LISTED-1](listed-1.md))
- A power cut loses the trail's entries of stops and locks ([LISTED-10](listed-10.md))
- After two histories, a confirmation could keep the earlier law or parameter ([LISTED-11](listed-11.md))
- At horizon 3 a deputy carries out an order that the unit then drops, or takes again ([LISTED-12](listed-12.md))
- `restore --ledgers` exits with 0 with one copy, if a gateway is down ([LISTED-14](listed-14.md))
- Energy is misdated or lost under wrong clocks, and is in no backup ([LISTED-16](listed-16.md))
- A library is blanked every nine hours, even at full load ([LISTED-17](listed-17.md))
- Four small wrong answers about spares, the webhook, unlocks and drains ([LISTED-18](listed-18.md))
- `restart --unproven` lifted a trip that only another gateway had seen ([LISTED-2](listed-2.md))
- While it starts, a library may read any file that its user can ([LISTED-20](listed-20.md))
- A gateway that has lost its peers honours revoked accounts and tokens without a time limit ([LISTED-21](listed-21.md))
- A power cut and damage to the log's tail undo a revocation at a lone gateway ([LISTED-22](listed-22.md))
- Replayed or junk datagrams cost cycles, with no key ([LISTED-23](listed-23.md))
- A process that hangs before its first answer is never killed ([LISTED-29](listed-29.md))
- Two equally damaged replicas outvote the sound one ([LISTED-3](listed-3.md))
- A replica that spins while its mailbox says asleep holds its core ([LISTED-30](listed-30.md))
- A port that is taken on one network keeps the whole host out ([LISTED-31](listed-31.md))
- A flipped bit in a library's template keeps that host's restarted replicas `joining` ([LISTED-32](listed-32.md))
- A gateway's overload feeds itself ([LISTED-34](listed-34.md))
- A turbine runs on a frozen speed sensor ([LISTED-4](listed-4.md))
- Libraries that hang together cost their neighbours one or two cycles ([LISTED-40](listed-40.md))
- A stalled plant latches real turbines as "flow is stale" ([LISTED-44](listed-44.md))
- Two of 4,000 simulated runs with old disks lost a turbine's saved limit ([LISTED-47](listed-47.md))
- An audit empties the second gateway's disk before the first has caught up ([LISTED-48](listed-48.md))
- An aborted rehearsal reports saved limits as lost ([LISTED-49](listed-49.md))
- A confirmation left out gateways that nobody had named ([LISTED-5](listed-5.md))
- With stations, and one replica and one network out, a turbine misses single cycles ([LISTED-50](listed-50.md))
- No audit of 400 turbines has held P4 ([LISTED-51](listed-51.md))
- A drill accuses replicas that it has not yet paused ([LISTED-55](listed-55.md))
- A drill's slow signals shorten its pause ([LISTED-56](listed-56.md))
- The test of latched stops can pass without its own pause latching anything ([LISTED-57](listed-57.md))
- Under overload the judge leaves up to 30% of starts and stops unjudged ([LISTED-59](listed-59.md))
- A lock can be confirmed though the device has taken no write ([LISTED-6](listed-6.md))
- About 20 planted bugs also switch off a newer guard ([LISTED-60](listed-60.md))
- History and a stop's recording can be lost, and HTTP switches a law untested ([LISTED-67](listed-67.md))
- A keyed order can apply twice ([LISTED-8](listed-8.md))
- The Modbus driver takes another unit's reply ([LISTED-9](listed-9.md))
- A switch of law that meets a short pause says that a replica lacks the law ([LOGBOOK-1](logbook-1.md))
- After a gateway's restart, every gateway counts a turbine's lost energy twice ([LOGBOOK-2](logbook-2.md))
- Energy is counted twice if cycles go back and then leap ahead within a minute ([LOGBOOK-3](logbook-3.md))
- A meter that goes back to under half of its reading is counted again from zero ([LOGBOOK-4](logbook-4.md))
- After a gateway's pause, `export_exceeded` clears while the farm is far over its limit ([LOGBOOK-5](logbook-5.md))
- A device that is as slow as the manual allows swings its turbine above a power limit ([LOOP-1](loop-1.md))
- A pitch that reads 1.1° to 2° high is called stuck in the second start ([LOOP-2](loop-2.md))
- Waves that outrun the pitch take a farm over its export limit ([LOOP-3](loop-3.md))
- A library on a slow drive can take a small farm over its export limit in a storm ([LOOP-4](loop-4.md))
- A spare starts on another machine's disk, and marks it as its own ([MARKER-1](marker-1.md))
- After a restore, a safe stop's alarm can never be acknowledged ([MENDED-1](mended-1.md))
- The last release's `tidal` cannot finish "Replace a dead host" at this build's gateways ([MENDED-10](mended-10.md))
- A shelved flood leaves the shelf when its last turbine is restarted ([MENDED-11](mended-11.md))
- A revoked token halts a falling export limit for five days ([MENDED-12](mended-12.md))
- A backup that 3bddfc9d restored outranks a later backup, so the old password holds ([MENDED-13](mended-13.md))
- Shelving a stop of a second cause ends the first cause's shelving ([MENDED-14](mended-14.md))
- Any past stop makes a restore drop the backup's shelvings, though no cycle went back ([MENDED-2](mended-2.md))
- One gateway's slow clock revokes a token at every gateway, for good ([MENDED-3](mended-3.md))
- One boot with a slow clock at an only gateway revokes an old token, for good ([MENDED-4](mended-4.md))
- With one gateway of three dead and one restarted, no session can revoke a stolen token ([MENDED-5](mended-5.md))
- The last gateway of three refuses a farm's curtailment, and its stop, if one turbine is already lower ([MENDED-6](mended-6.md))
- A drain moves its replicas to a drained spare, and one failure then stops the farm ([MENDED-7](mended-7.md))
- A drain that was ended during a rollback is back after the next upgrade, and bars other drains ([MENDED-8](mended-8.md))
- A restore brings back a drain that had ended ([MENDED-9](mended-9.md))
- The first units to return from a blackout lose the dates of their stops ([MOOR-1](moor-1.md))
- A blackout that brings units together again misdates their last stops by an hour ([MOOR-2](moor-2.md))
- A keyed order that began at a gateway which missed a cold start is taken nowhere ([MOOR-3](moor-3.md))
- `tidal grow` starts new turbines in a farm where none is running ([MOVES-1](moves-1.md))
- A repeated drain says that a dead spare runs the replicas ([MOVES-10](moves-10.md))
- The replicas of a host that was undrained while off never return ([MOVES-11](moves-11.md))
- `tidal grow` refuses its own plan as an "unsound schedule" ([MOVES-12](moves-12.md))
- The doctor fails on a plant whose turbines are all retired ([MOVES-13](moves-13.md))
- One unfit spare keeps the sound spare from ever taking over ([MOVES-2](moves-2.md))
- A stage puts replicas on a drained host, so two drains stop a turbine ([MOVES-3](moves-3.md))
- The drain of a host that a spare has replaced holds nothing ([MOVES-4](moves-4.md))
- An interrupted `tidal retire --turbine` can never be finished by repeating it ([MOVES-5](moves-5.md))
- After a second network is added, the loss of network 0 leaves nobody able to stop a turbine ([MOVES-6](moves-6.md))
- A drain takes another zone's spare, though its own zone's holds nothing ([MOVES-7](moves-7.md))
- After old disks, a keyed start that is sent just before the cold start is saved under a lock ([NEW-1](new-1.md))
- Gateways that lost their disks confirm a cold start without a lock that they have just shown ([NEW-10](new-10.md))
- Three sound disks needed an engineer, if the newest had missed a generation that only its peer remembered ([NEW-100](new-100.md))
- A gateway that hung in the middle of a law switch applies it again, over a saved switch back ([NEW-101](new-101.md))
- When a gateway did not come back in `tidal upgrade`, the repeat that it advised would not run ([NEW-102](new-102.md))
- A law that hangs at many turbines at once can stop the turbines that run a sound law ([NEW-103](new-103.md))
- The audit trail says `done` for the keyed repeat of an order that was refused ([NEW-104](new-104.md))
- One hung controller on a spare uses up the other spare ([NEW-105](new-105.md))
- After old disks, an unlock that comes before the lock's restoration lets the turbine start ([NEW-106](new-106.md))
- A cut-off host that ran on through a return to empty disks undoes a saved stop at the next cold start ([NEW-107](new-107.md))
- A drain that was answered 200 is ended by an older job, after a lost link or a short hang ([NEW-108](new-108.md))
- A gateway that loses its link in a law switch applies it again, over a saved switch back ([NEW-109](new-109.md))
- A removed lock returns with a gateway that was away ([NEW-11](new-11.md))
- A gateway that hears only cut-off replicas shows an old export limit as in force ([NEW-112](new-112.md))
- A host that is cut from its units, but heard by the gateways, counts as up in the metrics ([NEW-113](new-113.md))
- With one host on the older build, a gateway's restart stops running turbines that a growth once added ([NEW-114](new-114.md))
- The upgrade playbook can restart the only gateway that serves ([NEW-115](new-115.md))
- A keyed repeat counts as new if every gateway has lost its disk and the unit has cold-started ([NEW-116](new-116.md))
- Under an export limit, a turbine that is added to a stopped farm starts after a second cold start ([NEW-117](new-117.md))
- A call whose gateway hangs while it waits for a hash makes a removed account again ([NEW-118](new-118.md))
- Clients stay with a gateway that hears the hosts but cannot send to them ([NEW-119](new-119.md))
- An abandoned `confirm-locks` starts turbines when its gateway wakes ([NEW-12](new-12.md))
- A backup through a third gateway that is cut from the others exits with 0, and lacks what they have saved ([NEW-120](new-120.md))
- A restore can never put back a lock whose text only the previous release took ([NEW-121](new-121.md))
- `tidal upgrade` cannot tell whether an active host without a replica has come back, and exits with 0 ([NEW-122](new-122.md))
- A restore takes another site's backup without a word ([NEW-123](new-123.md))
- A stolen gateway's certificate stays trusted after all the manual's steps ([NEW-124](new-124.md))
- A gateway that starts within a minute of a cold start charges the way back from a stop to `fault` ([NEW-125](new-125.md))
- In format 10, `tidal force-cold-start` overrides a wait for the locks that the engineer was never shown ([NEW-126](new-126.md))
- The console's restart is refused at the second gateway if the turbine was ever stopped ([NEW-127](new-127.md))
- Tokens that were made with the site token share their idempotency keys ([NEW-128, NEW-138](new-128.md))
- If a gateway's clock was ever ahead, a restore onto old disks undoes a password that was saved since ([NEW-129](new-129.md))
- A lock that the older build took is restored five seconds late ([NEW-13](new-13.md))
- Modbus clients with many stops open hold up an operator's stop and lock ([NEW-130](new-130.md))
- The limit beside a stop with a key or an id can overwrite a newer one after a gateway's short hang ([NEW-131, NEW-147](new-131.md))
- An OPC UA lock that was removed comes back when a hung gateway wakes ([NEW-132](new-132.md))
- `tidal check` passed a drill that had lost most of its records, if the plant was paused near its end ([NEW-133](new-133.md))
- The simulator recorded a generation that a gateway of the older build could not pass on ([NEW-134](new-134.md))
- When the units come back with older disks, their lower export limit holds until the limit is set again ([NEW-135](new-135.md))
- A turbine that is added to a stopped farm starts if another added turbine has no samples ([NEW-136](new-136.md))
- An engineer cannot remove a lock whose holder's name only the previous release took ([NEW-137](new-137.md))
- An unlock that is held up in the network removes its holder's later lock ([NEW-139](new-139.md))
- A locked turbine starts from disks that are older than the raise to format 11 ([NEW-14](new-14.md))
- With three gateways, a lock that was answered `refused` can still take effect ([NEW-140](new-140.md))
- A repeated rollout exits with 0 for a law that its first run could not save ([NEW-141](new-141.md))
- A drain that races a move drains the replica's new host ([NEW-142](new-142.md))
- A drained host that is switched off keeps a spare from the other host of its zone ([NEW-143](new-143.md))
- A gateway's downtime loses its energy if the gateway starts with two different wrong clocks ([NEW-144](new-144.md))
- A keyed stop that is made anew can draw the id of its first attempt ([NEW-145](new-145.md))
- A lock that `tidal lock` repeated comes back after its unlock, when a hung gateway wakes ([NEW-146](new-146.md))
- A turbine that is added to a stopped farm starts if another added turbine has the older build ([NEW-148](new-148.md))
- After older unit disks, a gateway that missed the newest export order raises the farm to a replaced limit ([NEW-149, NEW-151](new-149.md))
- `if_revision` without a generation undoes a stop after every disk was emptied ([NEW-15](new-15.md))
- The rollback of a spare's drain can end the same engineer's later drain of the host that got its replica back ([NEW-150](new-150.md))
- A removed lock is still listed while its turbine sends samples and hears no command ([NEW-152](new-152.md))
- The OPC UA bridge deletes its packages when a file's date changes ([NEW-153](new-153.md))
- A gateway that is cut off gives the audit trail and the logbook as if they were complete ([NEW-154](new-154.md))
- `Alt+Shift+S` stops nothing on a Mac ([NEW-155](new-155.md))
- An added turbine with the older build runs on in a stopped farm if it gets a share before its stop ([NEW-156](new-156.md))
- In a stopped farm, added turbines start because an engineer has confirmed one of them ([NEW-157](new-157.md))
- If a gateway's clock was seconds ahead, a restore undoes a password that was saved since the backup ([NEW-158](new-158.md))
- A Modbus stop waits for an outage at another turbine ([NEW-159](new-159.md))
- Gateways stop filling each other's energy gaps after both clocks were ahead ([NEW-16](new-16.md))
- While the gateways are upgraded, a keyed repeat from a token that the site token made applies again ([NEW-160, NEW-211](new-160.md))
- An unlock over HTTP without `known_stops` that is held up in the network removes its holder's later lock ([NEW-161](new-161.md))
- `tidal lock` called a turbine refused that its own repeat had locked ([NEW-162](new-162.md))
- An OPC UA lock that was removed comes back when a link heals ([NEW-163](new-163.md))
- The console applies a change to the webhook twice ([NEW-164](new-164.md))
- An old acknowledgement covers a later fault while one gateway is cut from that unit ([NEW-165](new-165.md))
- OPC UA calls an export limit refused that was in force ([NEW-166](new-166.md))
- A latched stop that replicas have saved is lost when cycles go back, and the turbine runs with no restart ([NEW-167](new-167.md))
- The trail lists an order at a starting gateway before earlier ones ([NEW-168](new-168.md))
- After an interrupted growth, a stop of all turbines exited with 0 and missed the new ones ([NEW-169](new-169.md))
- A repeat of `confirm-locks` also confirms a later cold start ([NEW-17](new-17.md))
- `tidal upgrade` restarted the last gateway that let operators in, and exited with 0 ([NEW-170](new-170.md))
- A law rollout went on after the law had tripped its first turbine, and exited with 0 ([NEW-171](new-171.md))
- A silent turbine could not be retired, and a drain that it blocked blamed a healthy one ([NEW-172](new-172.md))
- A plant took another site's disk for its own ([NEW-173](new-173.md))
- A host started no controller until its disk had finished a sync ([NEW-174](new-174.md))
- The upgrade playbook compared only the controller's build ([NEW-175](new-175.md))
- New turbines that wait for a lost export order start after a short stall, and the farm gives twice its limit ([NEW-176](new-176.md))
- The format is raised with a gateway on the previous release, whose export orders then never come into force ([NEW-177, NEW-210](new-177.md))
- A repeated `tidal undrain` ended a later drain when the link to a gateway healed ([NEW-178](new-178.md))
- A restart of the farm is called a success though a turbine that nobody has locked refused it ([NEW-179](new-179.md))
- A replica's clock fault soon after the turbine's can cost five cycles ([NEW-18](new-18.md))
- A stop's export is cut short though another gateway has all of it ([NEW-180](new-180.md))
- A new account shares the idempotency keys of a removed one with its name ([NEW-181](new-181.md))
- A machine that came back in the middle of a key rotation deadlocked it ([NEW-182](new-182.md))
- `tidal retire` believed a cut-off gateway that a busy spare was idle ([NEW-183](new-183.md))
- After a wrong `site_id` was put right, the gateways started empty beside their own ledgers ([NEW-184](new-184.md))
- An orderly stop of a gateway leaves saved orders out of the audit trail ([NEW-185](new-185.md))
- The farm's history counts unheard turbines as zero power ([NEW-186](new-186.md))
- `tidal init` takes an edit that places every replica anew, and stopped turbines then generate ([NEW-187](new-187.md))
- New turbines run with no share if the limit was set under the previous release, and the gateways have lost the order ([NEW-188](new-188.md))
- A replica with a new disk reports a latched stop but does not keep it, and the turbine runs once the plant loses it ([NEW-189](new-189.md))
- `if_revision` without a generation overwrites a limit after every disk was emptied ([NEW-19](new-19.md))
- After an upgrade, the manual's growth command put the older package back on every machine ([NEW-190](new-190.md))
- A repeat gives a saved logbook entry another date and place ([NEW-191](new-191.md))
- With old ledgers, new turbines that wait for the export order start after a power cut, over the limit ([NEW-192](new-192.md))
- A gateway that wakes raises a second alarm for one fault ([NEW-193](new-193.md))
- An old acknowledgement covers a later fault if a gateway restarts in between ([NEW-194](new-194.md))
- `tidal init` took an edit that renumbered the hosts, and every unit lost its setpoints ([NEW-195](new-195.md))
- A gateway that has not read its disk says that the logbook is empty and the webhook off ([NEW-196](new-196.md))
- A gateway with an old disk lacks a period's energy that the other has ([NEW-197](new-197.md))
- After a power cut, a gateway that missed an unlock lists the lock for a moment ([NEW-198](new-198.md))
- A turbine that was retired while its plant was down came back at full power, out of reach of any order ([NEW-199](new-199.md))
- A removed lock comes back after a power cut, if the one gateway that saw the unlock loses its disk ([NEW-2](new-2.md))
- The records call a replica absent for ever, after a step that was never decided ([NEW-20](new-20.md))
- A plant takes an intact store that it cannot read for an empty one ([NEW-200](new-200.md))
- A gateway that has missed an unlock, and cannot hear the unit, still lists the lock ([NEW-201](new-201.md))
- A new turbine's energy is counted twice by a gateway that was down while its meter read zero ([NEW-202](new-202.md))
- A shelving lasts longer than was ordered once the cycle is made slower ([NEW-203](new-203.md))
- `tidal doctor` fails, with wrong advice, on an active host that has no replica ([NEW-204](new-204.md))
- The manual's stop of the array misses a gateway that was removed from the config ([NEW-205](new-205.md))
- After a power cut that takes every gateway's disk, a keyed call before the cold start lets a repeat apply twice ([NEW-206](new-206.md))
- `tidal init` refused to replace a dead host by a machine that had once been another ([NEW-207](new-207.md))
- A gateway that starts on a slow disk makes a second alarm of a standing fault ([NEW-208](new-208.md))
- A law rollout forgot the trip that held it up once a spare had taken over ([NEW-209](new-209.md))
- The console's test on a phone can see the page move by one pixel ([NEW-21](new-21.md))
- The trail has a gateway's stop of an added turbine as done, though the unit refused it ([NEW-213](new-213.md))
- A gateway that wakes raises an alarm for a fault that was brief ([NEW-214](new-214.md))
- An OPC UA lock that was removed comes back if a proxy has held a copy ([NEW-215](new-215.md))
- The trail lists a starting gateway's order too early if that gateway dies, and at an older gateway ([NEW-216](new-216.md))
- An old acknowledgement covers a later fault if the only gateway that saw all well had not raised the alarm, and restarts ([NEW-217](new-217.md))
- A keyed change that was refused applied at its repeat if every gateway had lost its disk ([NEW-218](new-218.md))
- A power cut soon after a machine's first start can take all that it has saved ([NEW-22](new-22.md))
- If a host has lost its disk too, a keyed call just after the cold start lets a repeat apply twice ([NEW-220](new-220.md))
- A gateway that was down when a fault began, and starts on a slow disk, makes a second alarm of it ([NEW-221](new-221.md))
- A third gateway that is cut off refuses the stop of an operator whose promotion was saved ([NEW-222](new-222.md))
- `tidal check` calls a stop needless that replaces one which is still in force ([NEW-223](new-223.md))
- In an upgrade, a bare stop that fails at the newer gateway is refused at the older one ([NEW-224](new-224.md))
- `tidal check` counts a command from before a stop among the three that release it ([NEW-225](new-225.md))
- `tidal check` misdates a command that a paused turbine reads after its oscillator went wrong ([NEW-226](new-226.md))
- A cut-off third gateway refuses a promoted engineer's unlock and token ([NEW-227](new-227.md))
- An unlock says "it is not locked" of a saved lock that has yet to be restored ([NEW-228](new-228.md))
- `confirm-locks` at a gateway that is still reading its disk lets a locked turbine generate ([NEW-229](new-229.md))
- A gateway that crashed calls entries synced that are only in the page cache ([NEW-23](new-23.md))
- Locks cannot be confirmed while the only gateway that is up has started on a hung disk ([NEW-230](new-230.md))
- An order to run that its sender gave up starts a stopped turbine when a link heals ([NEW-231, NEW-273](new-231.md))
- A law rollout forgot the trip that held it up once the format was raised ([NEW-232](new-232.md))
- A law rollout forgets a trip from before the raise of the format, at a gateway that has started since ([NEW-233](new-233.md))
- A gateway that is given the older build after the raise still serves if the config has no `site_id`, and its export orders fail ([NEW-234](new-234.md))
- A silent turbine that is being retired runs on past a stop of all, if gateways share machines with its plant and hosts ([NEW-235](new-235.md))
- In an upgrade, a keyed stop with a limit applies twice if another token has used its key at the older gateway ([NEW-236](new-236.md))
- In an upgrade, a keyed stop with a limit applies twice at the older gateway if the site token uses the same key after it ([NEW-237](new-237.md))
- `tidal upgrade` restarts nothing, and says that it is done, if only the supervisor has changed ([NEW-238](new-238.md))
- A growth or retirement that moves replicas also hands back all that spares hold ([NEW-239](new-239.md))
- New turbines run without a share of the export limit ([NEW-24, NEW-25, NEW-30](new-24.md))
- The trial of a lost zone left zone 0's spare running, and called A4 broken for one seed in three ([NEW-240](new-240.md))
- A plant's disk from a history that was given up cancelled a newer latched stop ([NEW-241](new-241.md))
- A keyed change applied twice if its replicas had had new disks, and every gateway then lost its own ([NEW-242](new-242.md))
- An acknowledgement that is restored from a backup covers a later fault ([NEW-243, NEW-276](new-243.md))
- A gateway that restarts makes a second alarm of frequent stops ([NEW-244](new-244.md))
- A gateway that starts alone on an empty disk says that the webhook is off ([NEW-245](new-245.md))
- Modbus writes that get exception 1, 2, 3 or 6 are not in the audit trail ([NEW-246](new-246.md))
- A third gateway that is cut off hides others' tokens from a new engineer ([NEW-247](new-247.md))
- The newest point of a coarse history is briefly a gap ([NEW-248, NEW-255](new-248.md))
- After a growth, `tidal check` left out all that came before it ([NEW-249](new-249.md))
- `tidal check` failed sound runs for lack of a retired turbine's records ([NEW-250](new-250.md))
- `tidal check` failed a sound run that began with a latched stop from the run before ([NEW-251](new-251.md))
- Former hosts cold-start without the spares that hold a saved stop, if every witness of the moves has lost its disk ([NEW-252](new-252.md))
- A gateway that starts later than the array after a power cut dates stops an hour ahead ([NEW-253](new-253.md))
- A gateway that has not heard the array since the array's restart ends every shelving ([NEW-254](new-254.md))
- A site's own law cannot be put in the package ([NEW-256](new-256.md))
- The trial of a drain called G4 broken when the machine had stalled ([NEW-257](new-257.md))
- On a real Ethernet, one host that loses power stops its turbines ([NEW-258](new-258.md))
- The trail lists an order too early if its gateway's clock is behind, and that gateway dies before it can read its disk ([NEW-259](new-259.md))
- A power cut at the gateways loses the energy of a turbine's first half minute ([NEW-26](new-26.md))
- `tidal lock` never tries the gateway that reaches the turbine, if another hears as many units ([NEW-260](new-260.md))
- A power cut of more than an hour lengthens a shelving ([NEW-261](new-261.md))
- The audit trail never counts the end of a burst of refusals, or counts it against the next caller ([NEW-262](new-262.md))
- After more than eight latched stops in quick succession, part of the first ones' recordings is lost ([NEW-263](new-263.md))
- `tidal unlock` fails at a gateway of the previous release ([NEW-264](new-264.md))
- During a growth, OPC UA and `tidal locks` say that a locked new turbine is not locked ([NEW-265](new-265.md))
- In format 10 a locked turbine started from old disks, if the frame with its locks was lost but their confirmation was not ([NEW-266](new-266.md))
- OPC UA refuses an order to run that follows the client's own unlock ([NEW-267](new-267.md))
- With slow disks at every gateway, a power cut takes more than 20 ms of the audit trail ([NEW-268](new-268.md))
- `tidal init` believed machines that had left the site, if they outnumbered the rest ([NEW-269](new-269.md))
- A stop that the command line issues again sets its other values without their condition ([NEW-27](new-27.md))
- `tidal set --all --stop` exited with 0, and missed turbines that were added after it had taken their list ([NEW-270](new-270.md))
- After a move, an old trip barred the way back to a good law ([NEW-271](new-271.md))
- After a power cut that one plant outlives, a change for all starts early at the units that are an hour behind, and does not say so ([NEW-272](new-272.md))
- A restarted gateway ends a rising export ramp if the first units that it hears have cold-started ([NEW-274](new-274.md))
- `plant_lost` stays active for ever once all of that plant's turbines are retired ([NEW-275](new-275.md))
- Beside a turbine of format 10 that has lost its disk, a unit may stay blocked, and cannot be forced ([NEW-277](new-277.md))
- History lacks a restart that promptly follows the unit's return ([NEW-278](new-278.md))
- The export limit is exceeded when a gateway hears units that it cannot reach ([NEW-279](new-279.md))
- A restore after a total loss displaces an export limit that was set since ([NEW-28](new-28.md))
- `tidal account trust` at a gateway with a slow disk lets a locked turbine generate ([NEW-280](new-280.md))
- A gateway that has just started takes a lock's copy that is past its last cycle ([NEW-281](new-281.md))
- A lock that `tidal lock` repeated, and `tidal unlock` removed, comes back at the next power cut ([NEW-282](new-282.md))
- Reports that the network has held up are shown as current ([NEW-283](new-283.md))
- `tidal restore --ledgers` exits with 0 while only one gateway has what it restored ([NEW-284](new-284.md))
- The export limit is exceeded while a silent turbine sheds its lapsed allowance ([NEW-285](new-285.md))
- A restore exited with 0 and left a turbine running, whose start had just been saved at another gateway ([NEW-286](new-286.md))
- A backup lacked the parameters that a turbine had kept from a law of another family ([NEW-287](new-287.md))
- One `tidal keys rotate` too many could not be taken back ([NEW-288](new-288.md))
- A gateway that was away during a higher order holds the farm over the limit while a turbine is silent ([NEW-289](new-289.md))
- With three gateways and one link cut, alarms are raised and cleared without end ([NEW-29](new-29.md))
- The console's Unlock dialog shows one lock and removes its holder's later one ([NEW-290](new-290.md))
- A token that is given in place of its id is written to the audit trail ([NEW-291](new-291.md))
- A stage that must move a silent turbine's replica is begun, and then bars every other stage ([NEW-292](new-292.md))
- In format 10 a gateway that has missed a higher export order lowers the shares again, until the limit is set anew ([NEW-293](new-293.md))
- Among three gateways, a saved logbook entry gets another id, date and place when its unsaved first copy turns up ([NEW-294](new-294.md))
- A turbine that falls silent during a stage holds that stage up until it is repaired ([NEW-295](new-295.md))
- A report that was held up for less than 40 cycles is shown for 40 cycles more ([NEW-296](new-296.md))
- With a plant's disk from a history that was given up, a latched turbine ran while the only replica that saw the stop was cut off from its peers ([NEW-298](new-298.md))
- A restore exits with 0 and leaves a later cut-out in place, if the backup had the defaults of the law to go back to ([NEW-299](new-299.md))
- A deputy runs a turbine that has lost its stop with its disk ([NEW-3](new-3.md))
- `tidal lock --all` exited with 0, and missed turbines that were added after it had taken their list ([NEW-300](new-300.md))
- With `--gateway URL`, a restore exited with 0 while only that gateway had what it restored ([NEW-301](new-301.md))
- Modbus writes by functions 5, 15, 21, 22 and 23 were not in the audit trail ([NEW-302](new-302.md))
- The entry of a lock that a paused gateway has yet to send is ended, and old disks then lose the lock ([NEW-303](new-303.md))
- A start or an unlock whose sender has closed its TLS connection still undoes a later stop or lock ([NEW-304](new-304.md))
- `tidal lock` of several turbines repeats at the same gateway, and leaves one unlocked ([NEW-305](new-305.md))
- A lock that `tidal lock` repeated returns after its unlock, if the unit cold-starts before the first gateway is back ([NEW-306](new-306.md))
- The export limit is exceeded when the gateway that takes over has not heard a turbine with a high allowance ([NEW-307](new-307.md))
- A silent turbine with a slow power ramp holds the farm far under its limit ([NEW-308](new-308.md))
- A rising export ramp ends at once if its eight witnesses cold-start while other units run on ([NEW-309](new-309.md))
- A gateway that starts with a wrong clock loses the energy of its downtime ([NEW-31](new-31.md))
- A backup lacked a change that had just been saved at another gateway ([NEW-310](new-310.md))
- A stop of `"all"` over HTTP got 200 while turbines that a growth had added ran on ([NEW-311](new-311.md))
- A gateway that starts late after a power cut may still misdate a stop from before its start ([NEW-312](new-312.md))
- A logbook entry that is saved twice, by gateways that do not know of each other's copy, keeps only one id and date ([NEW-313](new-313.md))
- Two moves while a turbine awaits its locks are taken for a start on former hosts, so it is stopped and held though no disk was lost ([NEW-314](new-314.md))
- A removed lock returns from a gateway that missed its outcome, if the other loses its disk in a power cut ([NEW-315](new-315.md))
- Energy that was shown is lost if a power cut takes the gateways' last writes and the plant's meter goes back too ([NEW-316](new-316.md))
- A lock or stop of all exited with 0 though it could not tell whether turbines had been added ([NEW-317](new-317.md))
- A backup lacks storm_control's own parameter while the turbine runs pitch_and_brake ([NEW-318](new-318.md))
- A rollout goes on after its law has ended the first turbine's controllers ([NEW-319](new-319.md))
- Energy is counted twice if cycle numbers come again just after a period's end ([NEW-320](new-320.md))
- With a plant's disk from a history that was given up, a latched turbine runs on if the only replica that saw the stop returns late, and cut off ([NEW-321](new-321.md))
- The command line could not stop or lock a turbine while the name of any one gateway was not found ([NEW-322](new-322.md))
- An OPC UA bridge that woke from a pause gave old values as Good ([NEW-323](new-323.md))
- A webhook that is turned off and set anew during an attempt is shown as failing for good ([NEW-324](new-324.md))
- A call that was refused as too large, or for a bad escape in its path, was not in the audit trail ([NEW-325](new-325.md))
- One unit that cannot move ties up every other spare, and the next dead host gets none ([NEW-326](new-326.md))
- A spare that is cut off with its zone is used up as the zone's switch comes back ([NEW-327](new-327.md))
- A gateway may misdate a stop that it missed, if the site blacked out before it and a unit cold-started long after it ([NEW-328](new-328.md))
- OPC UA's Stop of the farm was Good while turbines ran that were added since the bridge's last frame ([NEW-329](new-329.md))
- The checker counted one failure where a replica's clock failed while its turbine's was still twice the bound away ([NEW-33](new-33.md))
- The console could not move to another gateway, nor send it a stop, if `http_name` had a capital letter ([NEW-330](new-330.md))
- A lock of `"all"` over HTTP, and a Modbus stop of the array, succeeded while a turbine that a growth had added ran ([NEW-331](new-331.md))
- A machine that boots before it has its address stays down ([NEW-332](new-332.md))
- A spare that returns with the previous build after the raise is shown as idle, though no unit would take it ([NEW-333](new-333.md))
- A restore replaces an export limit that was set since in format 10, if the gateways have lost their disks ([NEW-334](new-334.md))
- A restore puts back an export limit that was lifted in format 10, if the gateways have lost their disks ([NEW-335](new-335.md))
- A higher export limit that is ordered before the units' cold start is abandoned, with no disk lost ([NEW-336](new-336.md))
- At an `http_name` without TLS, opening the Logbook blanked the console for good, Stop included ([NEW-337](new-337.md))
- The command line exited with 2, for bad input, when a gateway said to try again shortly ([NEW-338](new-338.md))
- A gateway that starts on a slow disk shows a turbine as not locked, though the ledgers have its lock ([NEW-339](new-339.md))
- One gateway's late restoration of a lock undoes its holder's saved unlock ([NEW-34](new-34.md))
- `tidal init` takes an edit that places every replica anew, if the same edit changes every address ([NEW-340](new-340.md))
- When the network splits in two, both gateways act, and the farm stays over its export limit with no alarm ([NEW-341](new-341.md))
- After a growth on machines that each have a host and a plant, a change for all starts an hour of cycles apart, and does not say so ([NEW-342](new-342.md))
- Modbus never freed a connection that its master had closed, so live masters were cut off and a stop was lost ([NEW-343](new-343.md))
- In an upgrade, a lock that was taken at the older gateway and removed at the newer returns when their link heals ([NEW-344](new-344.md))
- A stop from the console waited behind "Acknowledge all shown" if no other gateway answered ([NEW-345](new-345.md))
- Once the OPC UA bridge's token had ended, a Run after any stop was refused, and so was a second export limit ([NEW-346](new-346.md))
- After a stage is killed early, `tidal keys rotate` writes keyrings with which no host can start ([NEW-347](new-347.md))
- A lock that was taken at an older gateway, and removed at a newer one that was cut off from it, returns at the next cold start ([NEW-348](new-348.md))
- A replica that was only paused stops a running turbine with a stop that was released long ago ([NEW-349](new-349.md))
- After a site has gone back to old or empty disks, one disk from before that undoes a saved stop ([NEW-35](new-35.md))
- A gateway whose wall clock is behind misorders held generations, so a turbine is held as on former hosts with every disk kept ([NEW-350](new-350.md))
- `tidal report` says that no gateway answers if a sync takes over 2.5 s ([NEW-351](new-351.md))
- A rising export ramp that has ended is played again when the gateways restart while a unit is unheard ([NEW-352](new-352.md))
- With a plant's disk from a history that was given up, a latched turbine ran on if the only replica that saw the stop heard just one peer ([NEW-353](new-353.md))
- A keyed change applies twice if the only disks with its claim are put back ([NEW-354](new-354.md))
- An isolated gateway applies a key again after its unit's cycles have gone back ([NEW-355](new-355.md))
- The checker fails three rare simulated runs that keep the promises ([NEW-356](new-356.md))
- A host's death and a missed proposal, in the very cycle of a move, put a turbine out until an engineer comes ([NEW-36](new-36.md))
- A revision from before every disk was emptied counts again after the next cold start ([NEW-37](new-37.md))
- A displaced lock is taken for unlocked if the gateways restart before there is room for it ([NEW-38](new-38.md))
- A lock of unknown outcome is taken for the holder's earlier one, and is not restored ([NEW-39](new-39.md))
- On a phone, the page moves under a finger ([NEW-4](new-4.md))
- A client can choose an id whose receipt is that of another request ([NEW-40](new-40.md))
- A gateway that missed both a lock's restoration and its unlock restores it again while the other is out of reach ([NEW-41](new-41.md))
- In format 10, a forced cold start can start a turbine whose lock is only at a gateway that is away ([NEW-42](new-42.md))
- A host that dies in mid-takeover, in the very cycle of a move, puts a turbine out until an engineer comes ([NEW-43](new-43.md))
- A turbine that is added to a stopped farm is let start, if it cold-starts again before its stop is saved ([NEW-44](new-44.md))
- Two accounts whose names have the same hash share their locks, if both are made just as the gateways are cut apart ([NEW-45](new-45.md))
- A removed lock returns if the record of its unlock is lost, and the unit's lineage does not reach back to it ([NEW-46](new-46.md))
- A gateway's downtime loses its energy, if the gateway starts with a wrong clock and restarts before that is corrected ([NEW-47](new-47.md))
- A forced cold start brings a removed lock back, though the disks have the unlock ([NEW-48](new-48.md))
- A new turbine that cold-starts a second time no longer waits for the others to lower their shares ([NEW-49](new-49.md))
- A spare is given a replica whose host has just been drained ([NEW-5](new-5.md))
- A third gateway that is cut from the other two refuses a token that they have saved, and lacks their logbook entries ([NEW-50](new-50.md))
- A gateway that starts with an empty disk can list a removed lock for a moment ([NEW-51](new-51.md))
- The checker misses an endorsement by a replica whose clock has jumped ahead ([NEW-52](new-52.md))
- A turbine without a share stays stopped while no gateway has the export order, and the status does not name that reason ([NEW-53](new-53.md))
- A sound disk can be taken for an old copy, so that a cold start needs an engineer ([NEW-54](new-54.md))
- A released stop can come back from a replica's old disk after a power cut, and the turbine then needs another restart ([NEW-55](new-55.md))
- A restarted turbine latched a new stop if one replica could not tell whether it had one, and another had lost its disk ([NEW-56](new-56.md))
- The checker blamed a replica for commanding while unsynchronized, just after it had become synchronized ([NEW-57](new-57.md))
- A backup through a gateway with a full disk exits with 0, and lacks everything since the disk filled ([NEW-58](new-58.md))
- The console garbles a conflict that the gateway explains ([NEW-59](new-59.md))
- A turbine whose time is stepped during a stop can misjudge that stop's age ([NEW-6, NEW-32](new-6.md))
- The checker let a later cold start or change excuse a false conflict ([NEW-60](new-60.md))
- A turbine that has lost a latched stop runs without a restart, if it gets an older, released stop back ([NEW-61](new-61.md))
- The checker timed a stop by true time, where the turbine's oscillator ran 5% fast ([NEW-62](new-62.md))
- A lock that was answered `refused` locks its turbine after a power cut ([NEW-63](new-63.md))
- A name that an engineer gives shares its lock with another of the same hash, at a gateway that knows only one of them ([NEW-64](new-64.md))
- A replica that outlives a return of the cycles has orders refused, though they are applied ([NEW-65](new-65.md))
- OPC UA gives `Locked` as false and Good at a gateway that cannot know ([NEW-66](new-66.md))
- An OPC UA export order that waited in the bridge lifts a newer limit ([NEW-67](new-67.md))
- The OPC UA bridge stays with a gateway that reaches one host ([NEW-68](new-68.md))
- A Modbus stop waits behind its connection's writes to a dead turbine ([NEW-69](new-69.md))
- One OPC UA Write of many stops holds up everybody's ([NEW-7](new-7.md))
- A Modbus order to run long after a stop is refused if a read follows it closely ([NEW-70](new-70.md))
- A repeat under the same idempotency key locks a turbine again, or promotes an account again ([NEW-71](new-71.md))
- A shelving applies a second time when a hung gateway wakes ([NEW-72](new-72.md))
- An interrupted restore puts a long-removed lock and a lifted export limit in force ([NEW-73](new-73.md))
- While one host is drained, no spare takes over another host that dies ([NEW-74](new-74.md))
- Shutting down a drained host raises `zone_lost` if its zone has no other host up ([NEW-75](new-75.md))
- A lost zone uses up a spare as it comes back ([NEW-76, NEW-110](new-76.md))
- A growth onto a host with the older build starts new turbines in a stopped farm ([NEW-77](new-77.md))
- `tidal upgrade` skipped an active host that had no replica, and said that every host ran the new build ([NEW-78](new-78.md))
- After a `site_id` was added as the manual said, gateways and plants refused every reload ([NEW-79](new-79.md))
- One OPC UA client's subscription keeps changes from the others ([NEW-8](new-8.md))
- Restoring the ledgers changes an account's holder, so an operator cannot remove her own lock ([NEW-80](new-80.md))
- One seed in 25 drew other faults with clang++ than with g++ ([NEW-81](new-81.md))
- A drill or simulation deleted a user's own `data` folder, if a simulation had once used that `--out` ([NEW-82](new-82.md))
- A plant that was paused for 12 s or more stops every turbine ([NEW-83, NEW-111](new-83.md))
- A machine that is stolen during a rotation is not shut out by the next run of the playbook ([NEW-84](new-84.md))
- If a gateway's clock was ever ahead, a restore replaces an account and the webhook that were saved since ([NEW-85](new-85.md))
- A repeated restore exits with 0 for setpoints that its first run could not save ([NEW-86](new-86.md))
- The console denies its own change after the browser has sent it twice ([NEW-87](new-87.md))
- A growth onto three hosts with the older build starts new turbines in a stopped farm ([NEW-88](new-88.md))
- The rest of a farm order is applied when its hung gateway wakes ([NEW-89](new-89.md))
- A keyed repeat of an unlock or an export limit undoes a later order ([NEW-9](new-9.md))
- An abandoned call makes a removed account again when its gateway wakes ([NEW-90](new-90.md))
- Orders saved through a gateway that is still opening its ledger are in no audit trail if it dies ([NEW-91](new-91.md))
- An abandoned order to force a cold start applies when its gateway wakes ([NEW-92](new-92.md))
- A gateway that hung in the middle of a drain ends that host's later drain ([NEW-93](new-93.md))
- The command line reads from a gateway that is cut off, and so can set no export limit ([NEW-94](new-94.md))
- The upgrade playbook cannot be run again after a failure, and goes on past a machine that it cannot reach ([NEW-95](new-95.md))
- Each repeat of a rollout that had stopped on a faulty law stopped one more turbine ([NEW-96](new-96.md))
- A cut-off gateway answers 200 to a hand-back and to a spare's drain, while the spare holds the replicas ([NEW-97](new-97.md))
- With the manual's reload command, a live spare could not be retired ([NEW-98](new-98.md))
- A lock that was restored and then removed returns if every gateway's ledger goes back to before its restoration ([NEW-99](new-99.md))
- On a machine that withholds CPU, a request is dated after it arrived ([NOISE-4](noise-4.md))
- The repeat of a keyed order is answered before a slow disk has its outcome ([NOISE-5](noise-5.md))
- With a dead flow meter, the report books lost energy by the last good flow ([OFFICE-1](office-1.md))
- Turbines that give 8% less than the law assumes stay that far under the export limit ([OFFICE-2](office-2.md))
- While a turbine is silent, an export order can make a falling ramp skip that turbine's whole share ([OFFICE-3](office-3.md))
- One gateway's restart while the plant is off ends a rising export ramp ([OFFICE-4](office-4.md))
- `tidal logout` ends the session only at a gateway that is cut off ([OFFICE-5](office-5.md))
- With no gateway, turbines that give 3% more than the law assumes exceed the export limit ([OFFICE-6](office-6.md))
- A shelved safe stop silences later ones ([PANEL-1](panel-1.md))
- A slow reconnect blocks every order for several turbines until a reload ([PANEL-2](panel-2.md))
- With two hosts stalled, the console states three things that are false ([PANEL-3](panel-3.md))
- A host that resumes from a stall raises "running out of CPU" ([PANEL-4](panel-4.md))
- Shelving one alarm lists closed ones as shelved ([PANEL-5](panel-5.md))
- After a power cut, neither the alarm nor the turbine's page mentions one ([PANEL-6](panel-6.md))
- A limit's field ignores keys, loses its value on Cancel, and keeps it for the next turbine ([PANEL-7](panel-7.md))
- The trail hides a token's name, and shows late copies as refusals ([PANEL-8](panel-8.md))
- Four planted bugs are no longer caught by their tests ([PLANTED-1](planted-1.md))
- On a link that is half used, 25 lost datagrams latch every turbine ([PRESS-1](press-1.md))
- A host that catches up fills a station's link, and latches all its turbines ([PRESS-2](press-2.md))
- A gateway with a failing disk gives audited orders an unknown author ([PRESS-3](press-3.md))
- An audit entry without a cycle gives a limit an unknown author ([PRESS-4](press-4.md))
- A plant whose disk fails as it starts stays down after the disk has recovered ([PROMISES-15](promises-15.md))
- A search of the trail misses text that has a quote or a backslash ([PROMPT-1](prompt-1.md))
- An order that every gateway declines is reported as unanswered ([PROMPT-10](prompt-10.md))
- A filter that means nothing gives an answer to another question ([PROMPT-2](prompt-2.md))
- A password in Latin-1 gives a library's exception ([PROMPT-3](prompt-3.md))
- The lists of stops and events are cut off without a word ([PROMPT-4](prompt-4.md))
- A forced start that a gateway refuses is blamed on the replicas ([PROMPT-5](prompt-5.md))
- A proxy's 401 or 429 keeps the console's lower export limit from the sound gateway ([PROMPT-6](prompt-6.md))
- The word "off" cannot be read on a turbine in a safe stop ([PROMPT-7](prompt-7.md))
- A stop during a restore makes it ask for a repeat, which undoes the stop ([PROMPT-8](prompt-8.md))
- Behind a proxy, five right logins at once get two 429s ([PROMPT-9](prompt-9.md))
- A copied record lets a turbine run that has failed its proof test ([PROOF-1](proof-1.md))
- A plant's old disk lets a turbine run that has failed its proof test ([PROOF-2](proof-2.md))
- The proof test's last step has no speed limit ([PROOF-3](proof-3.md))
- A restart just after a passed proof test can blame the pitch sensor ([PROOF-4](proof-4.md))
- `tidal check` takes a proof test for blades that do not feather ([PROOF-5](proof-5.md))
- A restore onto a rebuilt site exits with 0 and drops the backup's energy ([QUAY-1](quay-1.md))
- A gateway is `current` without restored energy, which is then lost with the other's disk ([QUAY-2](quay-2.md))
- A period in which the clocks were set back is never copied, so new disks lose it ([QUAY-3](quay-3.md))
- A gateway that has the last copy of a saved lock may give up its disk ([QUAY-4](quay-4.md))
- A gateway whose clock is behind is `current` without the newer energy records ([QUAY-6](quay-6.md))
- A reboot of the plant and two hosts puts units an hour apart ([RAISE-1](raise-1.md))
- One start on empty folders makes the gateways raise the format, and ends the rollback ([RAISE-2](raise-2.md))
- A held turbine drops the limits beside a stop, and the answer does not say so ([RAISE-3](raise-3.md))
- Over a path of 300 ms no law is switched, and sound replicas are blamed ([RAISE-4](raise-4.md))
- Frequent export orders slow a ramp ([RAMP-1](ramp-1.md))
- A gateway that is cut off together with one host raises a false `plant_lost` ([RAMP-2](ramp-2.md))
- A power meter that reads 20% high gets the speed blamed ([RATIO-1](ratio-1.md))
- Writes between reads made a healthy device stale ([READINGS-1](readings-1.md))
- After a driver was deployed, a crash kept the plant down ([READINGS-2](readings-2.md))
- A mended sensor with a small offset could never restart ([READINGS-3](readings-3.md))
- A rotor that its PLC stopped during an outage got its sensor blamed ([READINGS-4](readings-4.md))
- An upgrade kept down a plant with a 32-bit counter ([READINGS-5](readings-5.md))
- A speed that fails to just above rest lets the rotor run away ([READINGS-6](readings-6.md))
- A stall of the plant confirms a lock that the PLC refused ([READINGS-7](readings-7.md))
- A lock was confirmed at a PLC that had been found frozen ([READINGS-8](readings-8.md))
- A restart just after the service's moves a turbine with a frozen sensor ([READINGS-9](readings-9.md))
- A restart of the service forgets every stuck signal but the first ([RECALL-1](recall-1.md))
- A gateway shows a lower revision than it has just acknowledged for a key ([RECORD-3](record-3.md))
- `tidal set --run` undoes a stop that was saved after a gateway had the order ([RECORD-4](record-4.md))
- A restore undoes a stop or a limit that is saved while it runs ([RESTORE-1](restore-1.md))
- A restraint of a sound rotor exceeds its power limit ([RESTRAINT-1](restraint-1.md))
- A stop with a limit applies twice under one id, and undoes a later run ([RETEST-1](retest-1.md))
- One high reading of a slow speed sensor latches its turbine ([RETEST-11](retest-11.md))
- A power that freezes with the speed stays good at a parked turbine ([RETEST-12](retest-12.md))
- A demand that takes 110 ms to write starves the heartbeat, and the status shows nothing ([RETEST-13](retest-13.md))
- A spare "may be stopped" while a drained host's replicas move to it ([RETEST-14](retest-14.md))
- An abandoned confirmation switches the law after a later one kept it ([RETEST-2](retest-2.md))
- A host whose replicas are returning from a drain is said to be replaced ([RETURNING-1](returning-1.md))
- One wild pitch reading turns the blades towards fine, and the power far past its limit ([RIG-1](rig-1.md))
- With a smoothed power reading, a turbine stays far above a lowered limit at peak torque, or latches ([ROTOR-1](rotor-1.md))
- A speed reading that halves, with a power computed from it, runs the rotor at twice its rated speed ([ROTOR-2](rotor-2.md))
- A driver that crashes comes back as whatever library is on the disk ([ROTOR-3](rotor-3.md))
- A restart of the service forgets a frozen signal of one's own ([ROTOR-4](rotor-4.md))
- Asking again for a slow signal makes the sound inputs stale, and latches the turbine ([ROTOR-5](rotor-5.md))
- A slow power meter and a flow meter that reads high get a sound speed sensor called stuck ([ROTOR-6](rotor-6.md))
- The outside audit breaks P4 with 400 turbines ([SCALE-1](scale-1.md))
- The doctor fails beside a turbine's side of one's own, and a long trail outlasts an upgrade's wait ([SCALE-5](scale-5.md))
- A unit stays blocked when a replica that a force passed over returns with an order ([SEED-1](seed-1.md))
- A unit stays blocked when a disk that a force passed over returns in a power cut ([SEED-2](seed-2.md))
- A paused replica's old sample makes a gateway take a lifted stop for a lost one ([SEED-3](seed-3.md))
- A figure without a sample reads 0, and a misspelt limit is refused only after the run ([SEED-4](seed-4.md))
- The checker blames a survivor that was shed for not asking for the stop ([SEED-5](seed-5.md))
- A host's return costs cycles on busy cores, where its absence cost none ([SEED-6](seed-6.md))
- A second forced start, with the host of a move that the first gave up, loses a saved order ([SEED-7](seed-7.md))
- Thousands of orders a second to one group crowd out its restarts ([SEED-9](seed-9.md))
- A host that is short of CPU sheds low turbines too ([SHED-1](shed-1.md))
- Lanes that share a full core leave Linux less time than it demands ([SHED-2](shed-2.md))
- A turbine that gives 3% more than the law assumes never gets a lower export limit ([SHIFT-1](shift-1.md))
- With house load, the farm stays well under a low export limit, and shares it unevenly ([SHIFT-2](shift-2.md))
- Each export order makes a falling ramp skip 0.5% ([SHIFT-3](shift-3.md))
- Under an export limit, a turbine's start is missing from the lost energy ([SHIFT-4](shift-4.md))
- An export limit with a very fast ramp raises `export_exceeded` for a farm that obeys it ([SHIFT-5](shift-5.md))
- History gives the mean of an earlier span than was asked for ([SHIFT-6](shift-6.md))
- A turbine that has leapt samples old cycles after losing its disk ([SHOAL-1](shoal-1.md))
- Tidal undoes a library's own shutdown ([SHORE-1](shore-1.md))
- A library's records are ignored once Tidal has begun a stop ([SHORE-10](shore-10.md))
- A plant's restart undoes a library's shutdown that has yet to be found ([SHORE-11](shore-11.md))
- The check passes a pitch demand whose words are swapped ([SHORE-2](shore-2.md))
- Under individual pitch, blade 1's swing is added to every blade ([SHORE-3](shore-3.md))
- A library's log overwrites its own records ([SHORE-4](shore-4.md))
- One dead unit behind a Modbus gateway stops its sound neighbour ([SHORE-5](shore-5.md))
- A refused safe state strands a turbine that had run well ([SHORE-6](shore-6.md))
- `qsort` is a forbidden system call ([SHORE-7](shore-7.md))
- One missing interface aborts the whole plant ([SHORE-8](shore-8.md))
- Modbus cannot lift a speed limit if the ratings come from rpm ([SHORE-9](shore-9.md))
- With a slow speed sensor, a sound turbine swings to twice its limit for as long as it runs ([SPAR-1](spar-1.md))
- A turbine whose blades feather to 88° is never parked, and has its brake released in a storm ([SPAR-2](spar-2.md))
- A pitch that reads 1.2° low keeps the blades from turning to feather, and the turbine trips on overspeed ([SPAR-3](spar-3.md))
- A library that looks for a folder is told that there is none, and runs with other settings ([SPAR-4](spar-4.md))
- `law test` passes a library that leaks once a minute ([SPAR-5](spar-5.md))
- `law test` runs through slow or nondeterministic steps in its long run, and passes the library ([SPAR-6](spar-6.md))
- `tidal-turbine check` refuses a driver that reads a slow input only when it is due ([SPAR-7](spar-7.md))
- Under a library with a pitch for each blade, a failed speed sensor runs the rotor far past its trip speed ([SPAR-8](spar-8.md))
- A driver's process that is paused just before a write is never replaced ([SPAR-9](spar-9.md))
- Blades that stall get a sound speed blamed under a low speed limit ([STALL-1](stall-1.md))
- Replacing the gateways' disks in turn loses the energy records ([STORED-1](stored-1.md))
- A restore exits with 0 without a held turbine's limits, and the turbine then runs uncurtailed ([STORED-2](stored-2.md))
- A gateway left out of the upgrade from format 10 brings back a replaced export limit ([STORED-3](stored-3.md))
- After a total loss, a restore acknowledges an alarm that nobody has seen ([STORED-4](stored-4.md))
- After a total loss, a restore undoes an acknowledgement and a shelving that were saved since ([STORED-5](stored-5.md))
- After the upgrade from format 10, a gateway never gets the energy that it lacked ([STORED-6](stored-6.md))
- A site that once rolled back from format 11 loses its export limit in the upgrade, and every turbine is held ([STORED-7](stored-7.md))
- `tidal upgrade` says that every host runs the new build while the spare runs the old one ([STORED-8, MOVES-9](stored-8.md))
- A backup that lacks turbines is not named `.partial`, unless its name was taken ([STORED-9](stored-9.md))
- Below an MTU of 1500, one lossy network of two latches the farm ([STRESS-1](stress-1.md))
- One slow host silences the healthy replicas on the other hosts ([STRESS-2](stress-2.md))
- A plant with a slow clock source rejects timely votes, and makes safe stops ([STRESS-3](stress-3.md))
- Every step of a plant's wall clock costs all its turbines a cycle ([STRESS-4](stress-4.md))
- Replicas that resume from a pause hold up the healthy ones beside them ([STRESS-5](stress-5.md))
- An added turbine on empty disks still starts in format 13, which ends the way back ([SURVIVOR-1](survivor-1.md))
- The unit of a latched turbine leaps an hour ahead of the others when its hosts reboot ([SURVIVOR-2](survivor-2.md))
- Cycles repeat on disks from an orderly stop, though the gateways remember them ([SURVIVOR-3](survivor-3.md))
- A restart from before an outage starts the turbine after it, though a stop was given meanwhile ([SURVIVOR-4](survivor-4.md))
- A survivor whose disk fails in a move ignores a forced start ([SURVIVOR-5](survivor-5.md))
- A stop whose limits were left out reports the default limits as the previous ones ([TALLY-1](tally-1.md))
- Some units leap an hour alone, and stops and events are then misdated ([TALLY-2](tally-2.md))
- With units an hour apart, the trail gives an audited order an unknown author ([TALLY-3](tally-3.md))
- A gateway shows a lower revision than the conflict that it has just replayed ([TALLY-4](tally-4.md))
- After a gateway's pause, a keyed order starts before the cycle that its answer names ([TALLY-5](tally-5.md))
- The tests' build with recorded syncs aborts its plant when that saves a stop's recording ([TALLY-6](tally-6.md))
- A drain or a raise of the format in a hold made the confirmation drop the saved law ([TOOLS-1](tools-1.md))
- A stage silently undoes a config edit that was reloaded while it ran ([TOOLS-10](tools-10.md))
- Growth rewrites the gaps and coverage of periods that were finished ([TOOLS-11](tools-11.md))
- `stop-and-upgrade.yml` stops the whole site for a package that it cannot install ([TOOLS-12](tools-12.md))
- Old disks lower a raised format, and the confirmation leaves it so ([TOOLS-13](tools-13.md))
- `retire --host` advises a retirement that `retire --turbine` refuses ([TOOLS-14](tools-14.md))
- With two gateways apart, a backup lacks what the other saved, and is called whole ([TOOLS-2](tools-2.md))
- A restore silently loses every token of an account that was made again ([TOOLS-3](tools-3.md))
- `tidal law remove` deletes the saved library of a held turbine ([TOOLS-4](tools-4.md))
- `rotate-keys.yml` starts a plant that was stopped on purpose, and its turbines run ([TOOLS-5](tools-5.md))
- `upgrade.yml` ends a maintenance drain, so two drained hosts stop the farm ([TOOLS-6](tools-6.md))
- A repeated `tidal grow` starts a turbine whose saved stop was restored or confirmed ([TOOLS-7](tools-7.md))
- `laws.yml -e remove=` deletes the last copies of a library that turbines run ([TOOLS-8](tools-8.md))
- `tidal init` takes a hand-written stage, and the reload latches turbines ([TOOLS-9](tools-9.md))
- The checker takes a disk for emptied that was only corrupted ([TRACED-1](traced-1.md))
- The checker credits a former host's decisions to the spare ([TRACED-2](traced-2.md))
- Replacing a gateway's disk by the manual's rule loses trail entries ([TRACED-3](traced-3.md))
- A gateway that knows it is behind honours a revoked token ([TRACED-4](traced-4.md))
- An old plant disk lifts a trip that latched before the run's first pair ([UNIT-1](unit-1.md))
- Cycles are commanded twice if the plant loses its disk and a host that was away boots first ([UNIT-2](unit-2.md))
- A confirmation that had timed out started held turbines long afterwards ([UNIT-3](unit-3.md))
- With one host dead, another's reboot blocks its units, which then take no restart or lock ([UNIT-4](unit-4.md))
- A leader that is cut from the gateways takes 50 orders a second, and the rest expire ([UNIT-5](unit-5.md))
- One slow disk, the leader's, makes a busy unit refuse orders ([UNIT-6](unit-6.md))
- A plant whose data disk is unmounted in service exits for good, and its turbines stop ([UPKEEP-1](upkeep-1.md))
- Once this build is installed, a running service of the last release cannot start a library ([UPKEEP-2](upkeep-2.md))
- A restore takes its own stop for an operator's, leaves the turbine stopped, and exits with 0 ([UPKEEP-3](upkeep-3.md))
- New turbines move to a drained spare ([UPKEEP-4](upkeep-4.md))
- After a hand-back, a spare is shown as drained, and still takes over ([UPKEEP-5](upkeep-5.md))
- While an undrained host is off, the next drained host does not get its replicas back ([UPKEEP-6](upkeep-6.md))
- `restart --unproven --without-gateway 0` ends as `unknown` beside a gateway of the last release ([WARDEN-1](warden-1.md))
- A lock that was reported as confirmed comes back after its unlock, from a proxy ([WARDEN-2](warden-2.md))
- Beside a turbine that is not heard, a restore undoes a switch of law that is made while it runs ([WARDEN-3](warden-3.md))
- After each gateway has restarted, lost energy that was shown is erased ([WARDEN-4](warden-4.md))
- A gateway whose clock is outvoted reports no energy for today ([WARDEN-5](warden-5.md))
- A lower export limit is never written, and is called replaced ([WITNESS-1](witness-1.md))
- A held unit takes a higher limit that comes beside a stop ([WITNESS-10, RECORD-1](witness-10.md))
- After a raise of the export limit, one dead unit keeps another held ([WITNESS-11](witness-11.md))
- A gateway that awaits a dead gateway's copy witnesses no order ([WITNESS-12](witness-12.md))
- An order that was given up undoes a later limit when a link heals ([WITNESS-2](witness-2.md))
- A confirmation dropped all saved parameters if the present law did not use one ([WITNESS-3](witness-3.md))
- An order to run that was given up starts a turbine when its hold ends ([WITNESS-4](witness-4.md))
- A later export order drops the saved ramp ([WITNESS-5](witness-5.md))
- The repeat by id of a bulk order names a false common start ([WITNESS-6, RECORD-2](witness-6.md))
- With an Idempotency-Key, a parameter that the law lacks is `saved` ([WITNESS-7](witness-7.md))
- Removing a dead gateway held every turbine ([WITNESS-8](witness-8.md))
- One gateway's read-only disk holds the whole farm, for an export limit that was never set ([WITNESS-9, FIELD-7](witness-9.md))
- With deputies, a keyed order applied twice once the gateways had lost their disks ([WRACK-2](wrack-2.md))
- `tidal check` reported wrong commands after a library overran at one replica ([WRACK-3](wrack-3.md))
