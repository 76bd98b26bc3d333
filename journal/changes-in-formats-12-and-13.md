# Every change in formats 12 and 13

These lists were written as the changes were made. [The changelog](../CHANGELOG.md) has what users gained and what they must do, and the manual has what holds today.

## 2826b930: format 13

### Format 13

- A switch of law waits while a reading is bad, and the way back from a library keeps the export limit. Blades keep their offsets through a bad reading.
- A turbine can be switched back from a library that two hosts lack.
- A trip that the plant's disk has lost is latched again, also without a cold start. If a replica saw it, that comes before any command.
- A limit beside a stop is left out if it is higher and the turbine is held, or the gateway may lack a revocation. All are once the order has expired or its sender has left. The answer says which.
- The step itself checks an engineer's order's expiry.
- Units keep the drain of an idle spare or a replaced host, so a drained spare takes over from nobody, also after a hand-back. An upgrade ends no drain that was made by hand.
- A disk that cannot sync blocks no cold start after a move. If old disks lower the format, the gateways raise it again, with no audit entry.
- A turbine's status and page show each fault that stands.
- A deputy carries out no order that its unit then drops. So at `horizon_cycles = 3` every order, a stop too, starts three cycles later.
- A turbine that gives more than its ratings say keeps to its export share and its power limit, as its meter reads them, with no gateway alive.
- A library that generates keeps its state for 36 hours, not nine, unless its room runs out.
- A backup holds the webhook's secret sealed with the site token.
- A spare takes no replica whose host has just come back.
- The shipped laws and libraries park a turbine whose blades stop up to 5° short of feather.
- A meter from an old disk counts only from its start, once its plant has restarted.

### Plants

- A real turbine's side reckons the rotor's speed, and learns the flow meter's error. It restrains a rotor in doubt by pitch, and adds load, even beyond a power limit, only if the reading has dropped, stood still or been disproved. It turns the blades a little to test a reading that has not moved for 30 s, and tests a coarse one before it blames it.
- Every stuck sensor is remembered over a restart of the service, in the new files `stuck-inputs-N`.
- A lost Modbus reply, a slow demand or a stall of the plant gets no sensor blamed. Demands that keep arriving late stop the turbine as `turbine_fault`.
- A device gets its `safe` values when it is left to itself from the start, and again after it has been away.
- A bad map stops only its own turbine, and each library's driver has a process of its own. The packaged service may use IPv6.
- A broken speed wire stops a real turbine behind a slow device too, and after a restart. A doubtful reading of rest sets no brake.
- Once a stop has set the brake, no speed reading releases it.
- A stuck sensor stays bad until its value changes. A frozen pitch is found, and a `min` or `max` on an output gets no sensor blamed.
- No part of a demand is sent over Modbus once it is 200 ms old, and a long poll does not starve the heartbeat.
- A lock is confirmed only once the device has taken the stop, even while replicas are down or after a crash of the plant.
- A crash of `tidal-turbine` keeps the maps and drivers with which the service started.
- A step of the wall clock, or a slow clock source, costs no cycle.
- A store that cannot be read is left alone, and an orderly stop waits up to 30 s for a stalled disk.
- A confirmation or drain that was given up does not apply after a pause of the plant.
- With one host dead, another's reboot no longer blocks their units. The survivor brings the returning replica back. A restart that an outage has held up is not honoured: give it again.
- No cycle is commanded twice after the plant gets an old disk.
- A driver delivers no demand after its deadline. A PLC that is slow to accept a connection keeps its watchdog fed, and a slow signal's lost reply holds up no urgent one.
- A stop's recording outlives a restart of the plant.
- The turbine's side learns the flow meter's lag. Until it has learnt the meter's error, it holds a rotor in doubt at 95% of rated. A restraint also turns blades that have demands of their own.
- A pitch reading may be up to 5° off its drive's zero. A speed that is measured every 100 ms or less often is carried forward between readings, also in the status, so the power no longer swings.
- A speed that has fallen stays bad until the brake is set. If the speed reads below the generator's, the log says to check power and torque too.
- A driver may leave out an input until it is stale. One whose process stays paused is replaced.

### Orders, holds and the export limit

- An order whose sender has left is not sent again, and a switch of law, a move or a raise of the format then ends. Repeat it. No copy of a start or restart undoes a stop that was saved while it was held up.
- A unit drops a switch of law, a move, a drain, a confirmation or a forced cold start 50 cycles after it was sent. A confirmation ends when its sender leaves.
- A gateway does not answer "not locked", "not stopped" or "done already" from a report that is older than the call. Such calls wait about 0.1 s. Late reports make no timed order start early.
- An unlock erases no later lock's reason. A gateway that is cut off marks a reason that `may_be_outdated`.
- The answer to a stop or lock waits up to a second for its audit entry. The stop itself waits for nothing. A change whose entry is on no disk is in force, but is answered `unknown`, at a turbine with the reason `unwitnessed`.
- With a key or an id, a parameter that the law lacks is refused as `other_law`. A keyed repeat keeps what its first answer had settled.
- The command line and the console give an order again that a gateway's stalled disk has let expire. Programs see `slow_disk` in the answer.
- The export limit holds at turbines that give more or less than their law assumes. Repeated orders do not speed up a ramp, a plant's restart does not end one, and a step raises no needless `export_exceeded`.
- A confirmation retakes parameters that the running law does not use, and keeps the saved law through a drain or move.
- A latched stop that any gateway saw is not lifted by an old disk, by `restart --unproven` or by the console. Gateways keep the new files `witness-notes-N` for that. While one that may know of a stop is away, name it or the turbines.
- Removing a dead gateway from the config holds no turbine.
- A lower export limit is written even while the limit is `unknown`. A bad power reading neither curtails the farm nor hides an excess.
- An export order at a gateway that missed the last one goes on from where the ramp had come to.
- The repeat of an order names its first start cycle, and no status after it shows a lower revision.
- A busy turbine takes all its orders while its leader is cut off from the gateways, or has a slow disk.
- A change with a start cycle no longer starts early at a unit that is a little behind. It starts just after, and says `late`.
- A switch of law, a move or a raise whose outcome was not seen is `unknown`, and blames no sound replica, build or host. A switch to a law that is faulty at some turbine is refused.
- A drain or undrain sends nothing more once its sender has left.
- A gateway's very old disk holds no turbine if another gateway has seen the cold starts since.
- The farm reaches its export limit though its turbines lose up to a fifth more than their ratings say. A ramp keeps its rate through frequent orders, also while a turbine is silent.
- A gateway that may lack a revocation keeps no ramp for later export orders.
- A turbine whose old disk has lost a trip that a gateway saw gets no command before it has latched again. So a restarted turbine waits up to 0.3 s for a gateway that is away.
- A gateway that returns learns from the others which stops were lifted, and switches no turbine off for those.
- A keyed retry does not apply again after its unit's cycles have gone back, and names the true start after a gateway's pause. After a replayed conflict, no status shows a lower revision.
- A stop whose limits were left out names no previous limits.

### Disks, backups and maintenance

- A disk that is mounted over a running service's data is left untouched, and the service ends.
- A gateway's read-only disk holds no turbine. A site's only gateway notices the loss of its trail's end.
- A backup has the entries of every gateway. A restore gives an account that was made again its tokens, and keeps any setpoint that is saved while it runs. It stops a turbine before it resets the parameters of a law that it will replace.
- `rotate-keys.yml`, `reload.yml` and `upgrade.yml` start no service that was stopped on purpose, and `upgrade.yml` ends only its own drains. `stop-and-upgrade.yml` tries the package before it stops anything.
- Neither `tidal law remove` nor `laws.yml` deletes a library that a turbine may need. A rollout counts a trip that an `unproven` stop hides.
- A repeated `tidal grow` starts no turbine that has had its first order. A stage keeps an edit of the config, and an interrupted retirement can be finished. `tidal retire` takes `--host` and `--turbine` together, and a turbine whose speed reading is bad.
- A spare that does not catch up is passed over. An idle one that cannot save or lacks a law is `degraded`, and `tidal upgrade` checks its build.
- The conversion from format 10 keeps an export limit that was set after a rollback, and lets a gateway copy the energy that it lacked.
- A machine whose port is taken on one network serves on the other. The config refuses multicast and broadcast addresses. Envelopes keep to the path's MTU.
- Replicas have random addresses again, for about a sixth more CPU.
- A replica that cannot read its store waits for it, and does not overwrite it.
- A ledger behind a symbolic link, a reloaded keyring and a copied library are synced. A machine's services take turns at converting its data.
- A gateway hands its entries and energy records over as it stops, and is `current` only with the others' energy.
- The new alarm `gateway_disk_failing`, and `"disk": "failing"`, cover the witness and the energy records.
- A restore reads back what it did, and restores the export limit before any start. It undoes no later password, acknowledgement or shelving. A backup that lacks turbines is always `.partial`.
- `tidal grow` starts no turbine in a stopped farm, and finishes for real turbines. No stage or hand-back gives replicas to a drained host.
- A host that keeps stalling silences no other host's replicas. A replica that hangs as it starts is restarted.
- A gateway starts while its clients' network is down, and refuses a key that does not fit its certificate.
- A unit on empty disks starts in its site's format, and past the cycles that the gateways remember. So a new unit makes its cold start only once it hears a gateway.
- A spare that restarts in the middle of a move takes the rest of that host's replicas.
- A backup holds the energy totals, and `restore --ledgers` brings them back. A restore keeps a law or parameter that is set while it runs.
- `tidal upgrade` does not wait for a gateway to check its trail. `tidal doctor` accepts turbines with a side of your own.
- Hosts with no replica sign their answers to the gateways, once a rotation has written the keyrings anew.
- Energy from before a site was rebuilt comes back with a restore, at every gateway. A period in which the clocks were set back reaches a new disk.
- A gateway exits with 1, so that its disk is kept, while it objects to a turbine, cannot see a lock that it has witnessed, or the others' clocks are over a minute behind.
- A forced start works though the surviving replica's disk failed during a move.

### Hosts under load

- Replicas that resume from a pause, or were shed, catch up in spare time, and cost other turbines no cycle.
- A host that is short of CPU sheds its highest turbines even if several lanes share a core. Supervisors that share a machine no longer all move their lanes to one core.
- A replica that spins is demoted whatever its mailbox says. With no supervisor, the kernel kills it after 25 cycles.
- Replayed frames fill no replica's inbox, and a flood on one of two networks takes less of a core.
- Below an MTU of 1500, a lossy network no longer keeps out the other's long frames. Gateways pack their frames to 576 bytes.
- All lanes of an overloaded core rest together, so that Linux does not stop them for 50 ms in each second.

### DISCON libraries

- A library can read only its own files, also while it starts. `law install` starts it with the site's signals, ratings and timing.
- One that is slow or leaks gives way to other turbines. `law test` refuses one whose state keeps growing.
- It may log the time and reopen a log, and has its whole 16 MiB of heap. Fingerprints are unchanged.
- A bit that flips in a library's state between calls, or in its template, ends that copy, and the replica joins again.
- One that looks for a folder that exists, or lists one, is refused. So is one that looks for over 4 KiB of absent names. One gets a file that it names as `.//name`.
- `law test` compares and times every step of its long run, and refuses a leak that shows only there. It takes about twice as long, in a rollout too.

### Clients and tools

- A login goes on to another gateway if the first is cut off or hangs, and a stop, lock or limit after any answer but its result. A wrong password is tried at every gateway, and a logout reaches each.
- Behind a proxy or the bridge, one guesser locks nobody out, and no number of them locks out a client that has logged in before.
- A change of the webhook that is held up on its way undoes no later one (`if_revision`).
- A bad reading is null in the stream, Bad in OPC UA, a gap in history, and absent from the turbine's power metric.
- The OPC UA trust list survives power cuts and full disks. Quiet subscriptions outlast their keys, registered node ids work everywhere, and a 51st session replaces the least needed. A 33rd Modbus connection spares one that has just connected.
- One message that the webhook's receiver refuses holds up no later alarm. One of three gateways that may lack what the others saved hides no shelved alarm, and answers 503 for the webhook.
- Growth leaves finished energy periods alone, and two gateways that each missed a part of a period add up what each saw. No energy counts twice after old disks, and no loss is booked while the flow's reading is bad. The other gateways outvote a wrong wall clock. History gives the span that was asked for, and loses at most about 10 s in a power cut.
- The console keeps logbook drafts, warns of a failed change that is out of sight, has Stop for a blocked turbine, and gives a request one row in the trail.
- `tidal restart --unproven` names the turbines that stay stopped, and `tidal alarms` shows why an alarm was shelved. `TidalSpareDown` leaves out drained hosts.
- A session that is made while one gateway's clock is wrong works at the others.
- OPC UA follows a rename, and one subscriber's full queue keeps no old value Good.
- A search of the trail finds quotes and backslashes. Lists of stops and events say if they are cut off. The console shows a lock's holder and reason as typed.
- A gateway that is cut off together with one host raises `gateway_cut_off`, and not `plant_lost`. A pause of a gateway does not clear `export_exceeded`. The farm's total leaves out a bad power reading.
- The stream and the metrics show no power that is not known.
- A group of alarms names and shelves only the members at which it still stands. A shelved stop silences no stop of another cause.
- A session or token that was made under a clock that was ahead gets no new lifetime at a restart, for as long as its date is ahead.
- A gateway's `trusted_proxies` makes wrong passwords count against each client of those proxies, or of the bridge.
- A session whose date the gateways disputed expires by the earlier date, if its age was lost in a restart.
- If some units' cycles leap and others' do not, stops and events are dated rightly, and audited orders get no entry by an unknown author. A loss that two clocks put into different periods counts once.
- `tidal drill` counts a fault's length from its last signal. `tidal check` has lost five false alarms. It now objects to a unit that stays dead after two disks were lost at different times, and to a stop that is renamed with no restart waiting. `tidal export` also writes `seconders.csv`.

## 3bddfc9d: format 12

### The cycle

- All three replicas now compute each command, and the turbine [obeys any two that agree](../docs/architecture.md).
- An order or a law switch is in force from the cycle that decides it, and not three later. **An order's answer comes about
  two cycles later than it did**, once the turbine has shown that it was obeyed. Allow for that in any timeout under 50 ms.
- **If two replicas are killed and one is back within `ride_through_ms`, the turbine now rides through**, since one
  survivor can bring both back. That stop used to latch. Set `ride_through_ms = 0` if every stop must latch.
- A new run may start from orders that only one replica has computed. A law's hidden state shows only when a replica rejoins, which takes about 100 ms.
- A gateway that has lost its ledger may raise the export limit, and another may take over only after the allowances have lapsed. The lower of two unordered limits may come with no ramp.
- A replica that gets no sample cannot vote, even if it hears its peers. None rejoins while its turbine is silent.
- A law starts with blank memory after its turbine's interface restarts, or after 256 cycles without a majority.
- The lead returns to replica 0 after it has been present for 100 cycles, however often it has failed.

### Hosts

- Each host runs one more process, `lanes of host N`, which packs its replicas' frames into shared datagrams. It takes one UDP
  port for every 50 replicas, within the range that the host had. Keyrings stay valid.
- A host that is short of CPU sheds its highest turbines and serves the rest. The alarm `low_headroom` warns of that.
- A replica that hangs for ten seconds is restarted, **also one that you have paused with SIGSTOP or a debugger**.
- A gateway on a machine of its own now uses all its cores. It used to be held to a fifth of them.
- Datagrams are marked with DSCP 46. Let your switches honour that.
- A turbine interface of your own must put its frames in [envelopes](../spec/turbine-wire.md#frames), and needs a new
  config from `tidal keys turbine`, as the replicas' ports have changed.
- Records now outlast some 40 s of a hung disk or of overloaded cores, and not 5 s. Meanwhile the supervisor holds about 1 MiB
  at most for each node.

### Timing

- **The clock bound is now four slots by default**, which is 4 ms where it was 250 µs. A spell of delay on the network then
  [stops no turbine](../docs/timing.md). A config that states `clock_bound_us` keeps its figure, and `tidal init` used to state 250:
  **delete that line** in step 4 of the upgrade.
- `turbine_delay_us` states the trip to a turbine, if it differs from `network_delay_us`. A cycle of 10 ms bears trips of 2.6 ms.
  `slot_us` follows a cycle that is shorter than 10 ms. `tidal plan` takes `--cycle`, `--network-delay` and `--turbine-delay`.
- A time daemon's correction no longer disturbs controllers or turbines. So the doctor's finding `clock` is now about the
  bound, and its new finding `turbines` is the delay to them.

### Networks

- A site can have [two networks](../docs/networks.md), and lose either at no cost. Turbines can share I/O stations.
  Scenarios have `networks`, `turbines_per_station` and `network` to match. One network stays the default.
  If every host or plant is on both, `tidal grow` refuses another that has one address.
- There are two new alarms, `network_failed` and `low_headroom`, with metrics and Prometheus alerts.
- **The package now sets [five kernel parameters](../docs/networks.md#switches-and-the-kernel)**, so that a short loss of carrier
  rides through. `tidal doctor` fails without them. If you install by hand, copy `deploy/sysctl.conf` to `/etc/sysctl.d`.

### Control laws

- Turbines can [run a DISCON library](../docs/discon.md), such as NREL's ROSCO: see `tidal law install`, `test`, `rollout` and `remove`, and
  the playbook `laws.yml`. `law_fault` may now be `out_of_memory`. A systemd unit of your own for hosts must allow the system call `seccomp`.
- A scenario's [`[law]` table](../docs/scenarios.md#your-own-controller) runs a library in `tidal sim` or `tidal drill`, and `tidal check` replays it.
- **A law of your own that calls `sin`, `exp`, `pow` or the like no longer builds.** Their results differ between processors,
  and the test could miss that. Use a polynomial or a table.

### Locks and cold starts

- **An unlock needs `known_stops`**, and is answered 400 without them, since a delayed one could remove a later lock. Copy each
  turbine's from `/api/v1/cycles`. The command line, the console and the OPC UA bridge already do.
- A forced cold start counts no host that is still being moved to, so in some moves one more host must come up first.
- **Gateways no longer restore locks.** A unit whose disks have gone back is held, and shows `behind` and `objecting_gateways`,
  until an engineer gives `tidal confirm-locks`. That takes the witnessed locks, law, parameters, stop and lower limits again. So old disks no longer
  undo a saved stop or limit unnoticed, and no gateway brings a removed lock back by itself. `on_former_hosts` is one such case, and
  the audit action `lock.restore` is gone. A turbine whose latched stop went back too is latched again, and switched off.
  Include the gateways' `witness-*` files if you copy their folders.
- **`saved` now needs a copy on a gateway's disk too.** If no gateway's disk works, an order that applies is answered `unknown`, with the new
  reason `unwitnessed`. Look at the turbine's status, and mend a disk.
- If old disks make more than six holders, a lock of `unknown:displaced` stands for the oldest until an engineer removes it.
- After a cold start every gateway must hear the unit itself. `awaits_gateways` names those that have yet to.
  `confirm-locks` takes `without_gateways`, so one that cannot read its disk can be left out. A forced cold start confirms too.
- An unlock, or a higher limit, is refused while its turbine awaits its locks, and so is a switch of its law while a gateway
  objects, also in a restore. Send it again afterwards.
- An unheard turbine has `locks_unknown`, and its `locks` have moved to `last_known_locks`. Read both, if you relied on them.
- Two holders' names no longer share a lock by chance. A start that is both stale and locked is refused as `locked`, not `conflict`.

### Stops and turbines

- A site may [declare signals](../docs/signals.md), up to 64 inputs and 16 outputs, and faults that a turbine reports. They reach laws, the status, the console,
  recordings and the new `signals.csv`. Clients must accept the new stop cause `turbine_fault`, which is 7 over Modbus.
- **The turbine now judges its sensors, and the law does not.** Slow, coarse and signed data no longer trips, and the alarm names the sensor and the rule.
  A law that uses `Protection` compiles as before and keeps its fingerprint, but may now see a negative torque or power. A turbine interface of your own
  must mark bad readings and latch `bad_sensor` by itself.
- **After a power cut with no warning, turbines wait for `tidal restart --unproven`.** A turbine that
  restarts now runs by itself only on [proof](../docs/operations.md#after-a-power-cut) that it had no
  latched stop, since one could be lost before. A crash of the plant, an orderly stop, or SIGPWR from a
  UPS leaves proof. To keep an unattended start, have a UPS stop the plant's service. Add that command
  to any script that kills the supervisor or replaces the plant's disk.
- That stop's cause is `unproven`, and 6 over Modbus. `POST /api/v1/restart` takes a `cause`.
- A stop that is lost with the plant's disk comes back as `unproven`, and no longer with its old cause. A gateway that saw
  it shows that as `earlier_cause`, and `tidal restart --unproven` skips the turbine.
- In a scenario, a `kill` of the plant with a `disk` other than `keep` needs `warning = true` or a
  `restart_turbine`. `commands.csv` has two new reasons, `unsaved_run` and `recording`.
- Cycle numbers no longer go back when the plant's disk is lost in a power cut, if the replicas keep theirs.
- A plant that cannot save as it starts now says so and waits for its disk. It used to exit with 2, and stay down.
- A jump of a turbine's clock can no longer let it ride through a stop that is too old.
- A turbine that has heard no replica for ten minutes stays stopped and records no samples until one is back.
- No stop's recording is lost to later stops. After eight in quick succession, a restart may wait two seconds.

### Orders, accounts and the audit trail

- A failed disk sync can no longer cost accounts, the trail, keys, energy or setpoints at a later reboot.
- An order other than a stop or lock is carried out only once a gateway's disk has its audit entry. If no
  disk takes it within a second, the answer is 503 and nothing changes. Treat that like any other 503. A lower
  power, speed or export limit still passes while the disks are full or have failed.
- If a power cut loses a stop's audit entry, the trail gets the entry `stop.found` for that turbine, or `limit.found` for a limit. Entries of stops
  and locks have `stop_cycles`.
- A hand-back or other move that has been reported as failed no longer happens just afterwards.
- With four gateways or more, `saved` needs a majority of them, and not just two.
- A new logbook entry's `id` is the same for every attempt with its `key`. Treat ids as opaque text. Existing ids stay.
- A keyed stop may carry `known_stops`, and then applies at most once even if no gateway can check its key.
  If an earlier stop of its key cannot be ruled out, its result has `"may_repeat": true`.
- For an hour after a blackout that restarted the gateways, a keyed order gets `unknown` (504) in place of
  `refused`, since a restore from old disks may have erased its first attempt. Name `if_generation` to get refusals.
- The `utc_ms` of a stop, an event or `/api/v1/time` is null where missed blackouts make it unknowable. It used to be
  wrong by hours. Programs that read it should fall back on `first_seen_utc_ms`.
- A suspend of a gateway's machine shows as a gap in history, and sessions age through it.
- A gateway with a long audit trail is `current` soon after a restart, if the trail was checked within the last day. One that has
  fallen behind catches up in a quarter of the round trips.
- `tidal up` no longer brings back a removed `demo` account, or resets its password. Delete `demo.password` in its folder to get that.
- The only engineer can no longer demote or remove their own account.
- The trail keeps its order if a gateway with an unreadable disk and a slow clock dies.

### Drains and spares

- **A drain now moves its host's replicas to an idle spare, and the undrain brings them back**, so the loss of another host
  during [maintenance](../docs/operations.md#maintain-a-host) stops nothing. This replaces the rule that a drained host gets no
  spare. To keep that rule, give `tidal drain --in-place`, `?in_place=1` over HTTP, or `in_place = true` in a scenario.
- Such a host has 0 `replicas` in `tidal hosts --json`, and its `drained` includes the new `evacuated`. A script that waits for
  `drained == replicas` should compare with `replicas + evacuated`. It raises no `host_replaced`, and `hand-back` leaves it alone.
- A replica that moves no longer leaves its unit with two: the new one catches up before the old one stops voting.

### The export limit and growth

- A turbine that is added stays stopped until `tidal grow` orders it to run, as its last step. If the command
  is interrupted, run it again. It now exits with 1 while a new turbine must wait, as under an export limit that is `unknown`.
- After the units come back with old disks, the newest export limit comes into force again by itself.
- If nothing shows which of two export limits was set last, the lower holds, and `conflicting_limits_w` names the other. Set the limit again to choose.
- A new turbine's first start is no longer booked as a fault.
- A ramp that the loss of every gateway has ended is no longer taken up when they return.
- `export_under_percent_max` is measured from what the turbines' ramps could reach, where that is below the limit.

### The command line, HTTP and OPC UA

- A power limit for 100 turbines or more starts four cycles sooner. More of its results may say `late`; to avoid
  that, name a `start_cycle`.
- `tidal audit` searches on until it has `--limit` entries or the trail ends. Bound a search with `--last`.
- `tidal restore` sets 32 turbines at a time.
- The command line, the OPC UA bridge and the webhook try every address of a name. A proxy's error or a silent
  name server no longer keeps an order from another gateway.
- `tidal restore` and `--token-file` read from pipes. `tidal backup` writes through a link, and refuses a pipe or a device.
- A config in which zones differ only in letter case or outer spaces is refused, since they counted as separate zones.
  Step 4 of the upgrade renames one. To make them one zone, replace its hosts with `tidal grow` and `tidal retire`.
- Token and password files may have a byte order mark and Windows line ends. These used to become part of a
  password: **set such a password again**.
- `300000.0` is a whole number in JSON and TOML. Searches ignore letter case in every alphabet, and limits on
  text count characters instead of bytes. The programs now need ICU (`libicu72`).
- A gateway answers `HEAD` and `Expect: 100-continue`, and works [behind a proxy](../docs/security.md#behind-a-proxy) that ends TLS.
- All programs of a package now show one version, and `tidal --version` prints all of it, as in `0.1.0+af755daa`.
- `tidal up` keeps its ports from one run to the next, if they are free.
- The bridge's `ServiceLevel` falls when it lacks data. It outlasts a step of its clock and a new name for its machine, lists
  the address by which a client reached it, and waits for a `--listen` address that comes late.

### The console

- Events tell locks, parameters, export shares and law switches from setpoints. In a turbine's history,
  a `setpoint` event now lists what `changed`, and there is a new kind, `law`.
- A double click is one action, a refused form stays open and says why, and logging out clears the selection.
- The audit trail shows and searches names, and an address may have one, as in `#/energy/A07`.
- The console fits phones and tablets, and turns to the next gateway on a proxy's 502.

### Scenarios and reports

- In `commands.csv`, the reason `outvoted` replaces `wrong_owner`, which can no longer occur. `moves.csv` gives the first cycle
  in which the new host's vote counted.
- `events.csv` names each stop that `commands.csv` cannot show, such as `bad_sensor` or `overspeed`.
- A replica learns that it was obeyed from the next sample, so its last vote before a crash is not in `hashes.csv`. Read
  [`unconfirmed.csv`](../docs/records.md) too if you count voters.
- A `pause` with `before_send` now stops any replica at its next vote, and not only a leader or a deputy.
- Where records were lost, `tidal check` says `not judged` in place of `broken`, unless the remaining
  records prove the breach. The run still fails. Each promise in `report.json` has a count `unjudged`.
- Cycles in which a turbine is held feathered, awaiting its locks, now count as `unserved`, and also as
  `held_cycles`. A run that ends so lists the turbine in `held_turbines` and `uncommanded_turbines`. Raise
  any `[expect]` limit that a cold start now exceeds. A scenario's times count from the end of the first hold.
- A drill begins even if a turbine has latched during that first hold. The turbine counts as stopped and unserved.
- `make bench` has [new parts](../bench/README.md), for three servers, ROSCO and what users wait for, and takes `--seed`.
- Reports have `wakes_per_turbine_cycle` and `bytes_per_turbine_cycle`.
- The simulator can [share cores](../docs/simulator.md#overload), and can run
  [whole gateways](../docs/simulator.md#whole-gateways) on disks that are copied and put back.

### Real turbines

- `tidal-turbine` [connects real turbines](../docs/turbine-interface.md), over Modbus TCP or through a driver of your own, so you
  need no longer write the turbine's side. Give their `[[plant]]` `real = true`, or `tidal init` the flag `--real`. The playbooks
  then start `tidal-turbine@N` there, and no simulator. `tidal-turbine check MAP` tries a turbine's signals first,
  and `tidal init` and `tidal doctor` refuse a map that would keep its plant from starting.
- Each device must give [a scan counter](../docs/turbine-map.md), so that no turbine runs on the values of a frozen program.
