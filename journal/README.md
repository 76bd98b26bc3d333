# Journal

One entry for each decision: the problem, what we tried, the numbers, and where we guessed wrong.

The entries use the terms of [the architecture](../docs/architecture.md) and [the glossary](../docs/glossary.md). They
were reworded when the code took its present names, so an old commit may have another word for the same thing. Their
figures are of the code as it was then, and [docs/performance.md](../docs/performance.md) has the current ones.

P1 to P7 are [the promises](../docs/promises.md). *The skeleton* is a bare program with Tidal's processes, wake-ups and
datagrams and nothing else, which shows the best that a machine can do. A measurement in *steady state* is one with no
injected fault, usually of `scenarios/calm.toml`.

[bugs](bugs/README.md) has one short file for each bug, open or fixed. [bugs-changed-tests](bugs-changed-tests.md) is a second reading of the tests that those fixes changed.

**The protocol**
- [groups](groups.md): one clock, one set of links and one process for up to 50 units
- [rows](rows.md): each message as its difference from one that was acknowledged
- [one-frame](one-frame.md): a datagram is one frame; priorities in the simulator; and budgets for a group of one
- [link-budgets](link-budgets.md): what a link may carry in a cycle, and how it backs off
- [placing-groups](placing-groups.md): the hosts, names and keys of groups
- [store-of-a-group](store-of-a-group.md): one file and one sync for fifty units
- [farm-wide-orders](farm-wide-orders.md): why orders to thousands of turbines were lost, and one state machine for an order
- [block-log](block-log.md): a group's states and a gateway's witness, each in a few blocks and one sync
- [containment-in-a-group](containment-in-a-group.md): keeping one unit from taking its group with it
- [cpu-of-a-group](cpu-of-a-group.md): what a group's controller costs as a real process
- [tests-of-groups](tests-of-groups.md): each test that went with the old links, and its successor
- [restarts](restarts.md): stops that end by themselves
- [turbine-types](turbine-types.md): several types of turbine in one farm
- [groups-on-servers](groups-on-servers.md): a thousand turbines in groups on three rented servers, beside a probe
- [prior-art](prior-art.md): what we took from TTP/C, FlexRay and TTEthernet, and what we left
- [agreement](agreement.md): consensus without a log or elections, among replicas that forget
- [deputies](deputies.md): one replica commanding alone, within what the majority has already agreed
- [three-wakes](three-wakes.md): a leader that does not wake for the votes in steady state, and why leaders kept changing on slow links
- [backup-command](backup-command.md): a leader that fails between proposal and command; two fixes, both built
- [who-computes-first](who-computes-first.md): whether the leader should compute first, or all three at once
- [takeover-under-load](takeover-under-load.md): why 400 takeovers at once stopped turbines
- [time](time.md): two tiers of clocks, and no master
- [clock-margin](clock-margin.md): the widest clock bound, and an oscillator that no daemon steers
- [corrupt-state](corrupt-state.md): one flipped bit stopped a turbine; a checksum, and a limit on epochs
- [links](links.md): forged and replayed frames
- [keys](keys.md): a keyring for each machine, changed while running
- [preferred-leader](preferred-leader.md): telling a leader that was late once from a host that keeps stalling
- [maintenance](maintenance.md): draining a host, replacing it, and telling builds apart
- [formats](formats.md): changing frames, stores and records while the array runs
- [format-11](format-11.md): what the unit, the turbine and the gateways keep for each other when disks come back old
- [placement](placement.md): which replica runs where
- [growth](growth.md): adding and retiring turbines and hosts, with as few moves as will do
- [planned-stop](planned-stop.md): leaving formats 12 and 13 behind by one stop, and what went with them
- [silence-is-no-vouch](silence-is-no-vouch.md): why a turbine that restarts from its disk needs every gateway
- [asking-before-the-first-command](asking-before-the-first-command.md): asking the gateways about a lost stop
- [resumption](resumption.md): where cycles resume when the plant has lost its disk
- [two-stops-from-old-disks](two-stops-from-old-disks.md): two needless stops from old copies of a latch

**Around it**
- [control-law](control-law.md): a law that never stops a healthy turbine
- [changing-laws](changing-laws.md): switching a law while it runs, and containing one that crashes, hangs or diverges
- [ride-through](ride-through.md): what a released stop does to the rotor, and an overspeed trip that needed torque
- [reconfiguration](reconfiguration.md): one way to change a unit's hosts, law and format, and five ways in which the first design lost a setpoint
- [setpoint-gateway](setpoint-gateway.md): how a gateway can truthfully say saved, refused or unknown
- [orders](orders.md): conflicts, one start cycle and idempotency keys, in one datagram
- [busy-turbines](busy-turbines.md): 1,000 requests a second at one turbine, and refusing the rest at once
- [stops-and-starts](stops-and-starts.md): why an order to run must name the stop that it lifts
- [lock-records](lock-records.md): who has locked a turbine and why, when a datagram has no room for either
- [acknowledgement](acknowledgement.md): three reasons why an operator waited
- [monitoring](monitoring.md): alarms that no one gateway owns, and recording a stop that no replica saw
- [energy](energy.md): a report that adds up to the meters, although gateways restart
- [ledger](ledger.md): accounts and an audit trail on two gateways, with no majority
- [locks-and-allowances](locks-and-allowances.md): maintenance locks and export caps, in a datagram that was full
- [console](console.md): a page that never shows old data as current
- [modbus](modbus.md): a library that blocks, on a thread that may not
- [opcua](opcua.md): a bridge beside the gateways, on a stack that did not start on Debian's Node
- [records](records.md): 3.5 billion commands a day, and a full disk
- [installing](installing.md): how a misconfigured host finds out, and a rehearsal of the manual
- [processes](processes.md): running 1,200 controllers as real processes
- [slow-cores](slow-cores.md): one bad core failed 55 replicas, and three ways to get them off it
- [busy-or-stalled](busy-or-stalled.md): lanes that leave a core that is only busy, how finished wakes tell the two apart, and why a half-idle machine had a full core
- [drills-under-steal](drills-under-steal.md): drills that "did not start", and lanes that stayed on a stolen core
- [direct-sockets](direct-sockets.md): controllers without lanes: why they stay pinned until they are late, and how a host sheds
- [communication-controller](communication-controller.md): lanes, mailboxes and envelopes, and what they cost
- [scale](scale.md): the price of a wake, batches, frames as differences, and shared addresses
- [cpu](cpu.md): where the controllers' CPU goes, what lowered it, and how many turbines a machine carries
- [gateway-cost](gateway-cost.md): where the gateways' CPU goes, and a farm's curtailment in half the time
- [waits](waits.md): what users wait for, and what grew faster than its work
- [reading-a-large-farm](reading-a-large-farm.md): the gateways at 4,000 turbines, what left their loop, the console in sheets, and the checker's memory
- [names-and-layout](names-and-layout.md): the literature's words, a replica in roles, and proof that nothing changed
- [initialized-disks](initialized-disks.md): no service starts on a folder that nobody initialized
- [witness-handover](witness-handover.md): an empty gateway starts as a copy of another
- [energy-by-identity](energy-by-identity.md): energy records matched by run and cycle, and three ideas that a random test refuted
- [matching-by-identity](matching-by-identity.md): the same for alarms, audit entries and stops
- [longer-recordings](longer-recordings.md): a recording that holds its cause
- [passwords-and-tokens](passwords-and-tokens.md): a new or doubtful password ends all that the old one gave
- [silent-gateways](silent-gateways.md): a restarted gateway vouches for no silent one
- [plain-orders](plain-orders.md): dating an order by its connection, and keys at gateways that are cut apart
- [two-speeds](two-speeds.md): two speeds, in place of a guess about one
- [proof-test](proof-test.md): showing that the two speeds are independent
- [turbine-trials](turbine-trials.md): independent trials of two speeds, the proof test, slow drives and libraries
- [pitch-loop](pitch-loop.md): a pitch loop for drives that lag
- [export-headroom](export-headroom.md): room under the export limit for waves
- [a-librarys-stop](a-librarys-stop.md): a library's own shutdown, and its records
- [silent-and-refusing-devices](silent-and-refusing-devices.md): devices that are silent, or refuse the safe state

**The evidence**
- [baseline](baseline.md): the first version that did the main job
- [checker](checker.md): what `tidal check` believes, and what it excuses
- [checking-locks](checking-locks.md): what shows that a turbine is not driven, and the bugs that P8 found
- [planted-bugs](planted-bugs.md): showing that the checker can fail
- [checking-pairs](checking-pairs.md): judging the promises when all three replicas vote
- [tests-of-the-new-cycle](tests-of-the-new-cycle.md): whether the ported tests are as strict
- [simulator](simulator.md): faults in virtual time, the bugs that they found, and what limits its speed
- [model-check](model-check.md): models of the protocol, and the flaws that they found
- [model-of-the-built-cycle](model-of-the-built-cycle.md): a move that lost an order, and two ways to be stuck
- [fuzzing](fuzzing.md): hostile input, and the same bits from every compiler
- [drills](drills.md): faults on real processes, without the harness spoiling the result
- [power-cuts](power-cuts.md): losing and tearing unsynced writes on one machine
- [degraded-links](degraded-links.md): why lossy links stopped turbines only in a drill; and noisy hosts from a seed
- [mended-bugs](mended-bugs.md): every bug put back, to see its test fail
- [eased-tests](eased-tests.md): tests that had been weakened to pass, and what became of each
- [known-faults](known-faults.md): the failing seeds, blind spots and loosened tests that an audit listed, and the state of each
- [rare-branches](rare-branches.md): directed scenarios for what random faults never reach
- [fresh-seeds](fresh-seeds.md): campaigns on the two-hop cycle, and what they found
- [simulated-moves](simulated-moves.md): faults and promises when a replica changes hosts
- [overload](overload.md): safety when every process is late
- [audit](audit.md): the promises, checked from outside
- [auditing-maintenance](auditing-maintenance.md): upgrades, keys, backups and access control, checked from outside
- [stale-status](stale-status.md): when a drained host may be stopped, and screens that disagreed
- [showing-ride-through](showing-ride-through.md): what operators see of a short stop, and when it alarms
- [showing-spares](showing-spares.md): monitoring a host that runs no replica, and a drain that trusted the plan
- [webhook](webhook.md): one sender among gateways that cannot elect one
- [export-limit](export-limit.md): saved shares, leased allowances, and gateways that cannot elect
- [command-line](command-line.md): seven spellings of a duration, and turbine 010
- [turbine-interface](turbine-interface.md): a turbine written from the document alone
- [separate-machines](separate-machines.md): a real network, real power cuts, and why 10 ms fails there
- [separate-servers](separate-servers.md): the two-hop cycle on three rented servers, and what limits it there
- [two-networks](two-networks.md): the gateways' link, one alarm, and faults that excuse nothing
- [placement-and-packing](placement-and-packing.md): spread or grouped units, and what stations gain
- [benchmark](benchmark.md): the machine's floor, and etcd
- [figures-of-format-14](figures-of-format-14.md): every run behind the published figures
- [earlier-figures](earlier-figures.md): the tables that those replaced
- [witness](witness.md): why gateways no longer restore locks
- [format-13](format-13.md): what the fixes needed from a new format
- [answers-from-later-reports](answers-from-later-reports.md): why a gateway waits before it says that there is nothing to do
- [one-survivor](one-survivor.md): what a new run may rest on
- [stalls-and-shedding](stalls-and-shedding.md): why short stalls grew, and what did not help
- [cost-of-the-fixes](cost-of-the-fixes.md): the CPU that the fixes since 3bddfc9d take, and which takes what
- [power-surplus](power-surplus.md): a ceiling that holds as the meter reads it
- [links-of-descent](links-of-descent.md): a unit's ancestry beyond eight cold starts
- [energy-stretches](energy-stretches.md): adding up what two gateways each saw
- [late-demands](late-demands.md): keeping a driver's deadline for it
- [recordings](recordings.md): every cycle around a stop, pulled from the turbine
- [declared-signals](declared-signals.md): a site's own signals in history, metrics and OPC UA
- [stored-recordings](stored-recordings.md): a stop's recording through a plant's restart
- [logins-behind-a-proxy](logins-behind-a-proxy.md): guessers who share an address with operators
- [one-drained-host](one-drained-host.md): drains that units keep, in place of the gateways' notes
- [credentials-and-clocks](credentials-and-clocks.md): the lifetime of a session under a wrong clock
- [reaching-a-sound-gateway](reaching-a-sound-gateway.md): how each client goes on to another gateway
- [witness-without-guesses](witness-without-guesses.md): descent in place of clocks, and when a latch has ended
- [restart-proof](restart-proof.md): when a restarted turbine may run
- [durable-before-ordered](durable-before-ordered.md): what a gateway may call durable
- [export-without-guesses](export-without-guesses.md): turbines that are born stopped, and shares after old disks
- [doubt-and-deadlines](doubt-and-deadlines.md): a lower export limit in spite of doubt, and one deadline for each order
- [routes-and-typed-text](routes-and-typed-text.md): proxies, name servers, and text as people type it
- [changes-in-formats-12-and-13](changes-in-formats-12-and-13.md): every change of those two releases
- [migration](migration.md): opening what earlier releases stored
- [regrouping](regrouping.md): giving an existing site groups, and the default size of a group
- [sizing-hosts](sizing-hosts.md): the cores, memory and link rates that the plan asks for
- [overridden-disks](overridden-disks.md): a disk that a forced start passed over
- [one-harness](one-harness.md): where each outside check now lives, and [its runs](promise-check-runs.md)
- [tests-under-steal](tests-under-steal.md): which tests fail when the machine withholds CPU, and why
- [where-the-time-goes](where-the-time-goes.md): the cycle and the cores of 1,000 turbines with a host dead, beside the least that they could need
- [ci-time](ci-time.md): what made `make test` slow
- [flaky-tests](flaky-tests.md): real-time tests that failed now and then, and why
- [sample-log](sample-log.md): the two-hop cycle, what its model changed, and what got worse
- [operator-slips](operator-slips.md): double taps, and other slips in the console
- [law-host](law-host.md): running a DISCON library in a confined process
- [libraries-in-service](libraries-in-service.md): installing a library, starting it beside the cycle, and what it costs
- [one-host-for-a-group](one-host-for-a-group.md): a group's turbines in one process of a library, and how each still fails alone
- [libraries-in-the-lab](libraries-in-the-lab.md): simulating and replaying a library, how well ROSCO controls, and two holes in the limiter
- [reckoned-speed](reckoned-speed.md): a second opinion on the rotor's speed
- [imperfect-devices](imperfect-devices.md): a pitch with another zero, and a slow speed
- [one-connection](one-connection.md): demands and readings on one Modbus connection
- [readings-and-stops](readings-and-stops.md): a broken speed wire, sensors that recover without evidence, and when a lock is confirmed
- [real-turbines](real-turbines.md): a device in the place of the model, and who stops its rotor
- [declared-signals](declared-signals.md): telling a stuck sensor from ordinary data
- [format-12-review](format-12-review.md): what second readers found in those changes, and what is left
- [tests-changed-for-scale](tests-changed-for-scale.md): a second reading of each changed expectation, and which are weaker
- [tests-changed-for-bugs](tests-changed-for-bugs.md): the same for the judges of drills, and the test of light loss
- [tests-changed-for-format-14](tests-changed-for-format-14.md): the same for the tests that changed with format 14, of which two were made strict again
- [tests-changed-for-direct-sockets](tests-changed-for-direct-sockets.md): the same for direct sockets, the shared host and the new stores
- [evacuation](evacuation.md): three replicas through planned work, and what the simulator's tests found in the new cycle
- [short-manual](short-manual.md): what left the manual, its links in the package, and one version for a package
- [handover](handover.md): when a gateway's disk may go
- [openfast-loop](openfast-loop.md): lockstep with OpenFAST, and ROSCO's hunting
- [simulated-gateways](simulated-gateways.md): whole gateways in the simulator
- [simulated-groups](simulated-groups.md): groups and links with a rate in the simulator, and what they found
- [simulated-overload](simulated-overload.md): overload in the simulator
