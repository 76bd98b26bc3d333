# Running real turbines

To connect a turbine, an owner had to write clock synchronization, the fence, the latch and persistence from a description of
nearly 5,000 words. [Drivers and maps](declared-signals.md) existed, but nothing ran them in a cycle.

## One shell, and one supervisor

| Choice | Instead of | Because |
|---|---|---|
| `tidal host` starts `tidal-turbine`, as it starts the simulator | a service that stands alone | records, key reloads, the doctor's probe and the memory that outlives a crash are all the supervisor's. None was written twice |
| one loop, with a virtual call for each turbine | a template of the whole shell | it is compiled once, and what makes the simulated plant faster does the same for a station |
| maps go by the turbine's number | its name | names change with a reload, and a map at the wrong turbine moves its locks |
| a real plant has a data folder of its own | the simulator's | a model's proof would start a real rotor, and its meter would count |
| an empty disk holds no proof | a first start by itself | installing a package must not turn a rotor |
| each turbine's first wake waits for its own device | the program waits for all | one dead PLC would hold up a station. With no wait, a PLC that boots slowly would latch a stop |
| a library opens its device on the driver's thread | at the start | likewise |

## Who stops the rotor

The actuator's stop was written for a model, which starts parked and has a speed that cannot fail. A device has neither. After a
restart the actuator would drop the torque of a turning rotor, and with a broken wire it would brake at full speed. The device must be
able to stop by itself anyway, so `Handover` leaves those stops to it, by not feeding its heartbeat.

The first version had three faults. None showed in the system test, whose rules are patient because test machines stall. All showed at
10 ms with the default rules:

- The sensor rules saw the demand that was withheld. After a crash of the program the PLC rightly kept its torque, and all five
  running turbines latched "torque is stuck at 8300 Nm". The rules now see a parked demand while the device is left alone.
- After the program was paused for 2 s, a PLC with 20 ms replies was called stale before it could answer. The rules' time now stands
  still for the 17 cycles in which an old command is withheld.
- After the same pause, two of five rotors that their PLCs had slowed were called jumping. The rule for jumps is now told of the gap.

A fourth showed with a PLC whose inputs all froze at full power. A lock then latched "pitch is stuck", but the speed is judged by the
measured pitch, so it passed for good. The rotor was feathered, and stayed at rated torque with its brake off. `Handover` now lets go
once the speed has kept one value for 100 cycles of such an alarm. To let go for any bad pitch would be simpler, but with jammed blades only
the actuator's rising torque holds the rotor.

`tidal check` also broke P6 60,760 times in the first such run. It wants the pitch to rise in every cycle of a stop, which neither a PLC that
updates every 20 ms nor a dead one shows. Real blades are now judged over a second, by good readings. Drills and simulations keep the strict rule.

## Measured

A throwaway script around `tests/system/real_turbine_test.py` ran a station of six turbines on two loopback networks, at 10 ms with the
example's map unchanged, on four cores of a busy 32-core VM. Each PLC was a process with a rotor in an ebb of 2.4 m/s. Three delayed
their replies by 5, 12 and 20 ms. Three runs of about 100 s, in real time, gave the same:

| What happened | Result |
|---|---|
| a start on ordinary data | all six generated, and missed no cycle |
| 100 leaders killed, while one PLC dropped connections and gave exceptions, and another was dead | the five with a live PLC missed no cycle. The sixth latched "flow is stale", and its cycle went on |
| `tidal-turbine` killed at full power | the heartbeat was back after 1.49 to 1.50 s, with no person |
| `tidal-turbine` paused for 2 s | 200 to 202 cycles missed, and no latched stop |

## A frozen device

With no order to stop, a PLC that answered with frozen values ran on until the flow's rule of two hours, unless its map declared a counter.

| Option | Verdict |
|---|---|
| stop when all values stand still | a parked turbine's do, and a healthy speed kept one value for 156 s |
| refuse a map that has no input with a rule by time alone | it takes one of the 64 inputs and changes every site's config. The frozen values also stay `good`, so the heartbeat is still fed |
| have the PLC echo the heartbeat | nothing proves life before the first write, and the commissioning check may not write |
| **every driver gives a scan counter, and a value is no newer than its last change** | no new rule, limit or frame: a frozen device is a stale one |

Its price is that the alarm says "flow is stale", and only the plant's log says why. A C driver that makes up its own count defeats it.

## The example driver, from the package

We unpacked the package and followed the manual, without systemd, for two turbines on `files.c` and one on Modbus. They ran at 10 ms with the
default rules, on two cores. The heartbeats of two devices that were frozen at full power were 0 after 200 and 218 ms, and the third turbine ran on.
That trial, and reading the code beside it, found:

- The example wrote its files in place, and the devices found a demand or the heartbeat empty 25 times in 100 s. It now renames them.
- A stopped turbine's last 496 kW stayed in the farm's power, and hid its loss. It now counts as zero, except in the export limit.
- Two copies of one map could drive the same device through a library. That is now refused, as it was for Modbus.
- A new turbine's wait for its first restart was booked as a fault, and is now a stop.
- No exported table named a stop by a sensor rule. It is no command, so it went into `events.csv`, and `commands.csv` keeps its three kinds.

A second run gave 198 and 209 ms. In two more, with these mended, no file was found empty. But the cores were being withheld then, once on
purpose and once by the machine's own load, and all three turbines latched "flow is stale" with no fault injected. The default 100 ms needs a
plant and a device that do not stall.

## Another Modbus server, from the manual

A throwaway PLC on pymodbus 3.0 had floats with the low word first, input registers, knots and rpm, a negative torque, a brake on a coil and an inverted
emergency stop. Two such turbines ran from the unpacked package, at 10 ms with the default rules, and turbine 0 reached 498 kW. An oil temperature out of range, a frozen
speed and the emergency stop each stopped a turbine under its own name. The whole site shared two cores and missed 252 commands in 101 s, so this shows no timing.

| Stumble | Now |
|---|---|
| a map that held only the word "garbage" passed `tidal init` and `tidal doctor` | both read maps as the plant does. The check is in `init_site`, so that it covers `tidal grow` too, and that put `site` above `turbine` among the layers |
| `°` was taken for `pitch`, but for `pitch_1` the advice was to convert it | one list of spellings |
| a scan counter in the wrong table was blamed on the PLC's program, at the line of `[modbus]` | the message also doubts the map, and gives the key's line, as for the heartbeat |
| a blade's demand is blank in the status under the shipped law | the manual says so. The replicas do not know a map's `safe` values |

Of 29 retypings of that map, 14 gave the same result, and 15 were refused with their line: invalid TOML, names that are not ASCII, numbers in quotes and the like. None was misread.

`tests/system/all_signals_test.py` passes 64 inputs and 16 outputs through a PLC. A DISCON library can write only three of the further outputs, so the test also has a built-in law
that sums inputs into the other ten. It found no fault.

## Under systemd

`deploy/rehearsal` now ends by making its eight turbines real with `deploy.yml`. Under the packaged unit they waited as `unproven`, generated after a restart, took new keys,
and came back unaided after SIGPWR and after a bad map was mended. That run left out the steps between the start and these. The containers grant no real-time priority, so it ran at 50 ms.
The rehearsal itself had been broken: its copy of the harness could not be imported.

## Not done

No real PLC has been tried, nor the unit file with real-time priority. Neither `init` nor the doctor loads a driver's library. A lock that is placed while the device is unreachable
is confirmed by `tidal-turbine`, and rests on the device's own watchdog. `tidal-turbine check` times reads but not writes, so it
passes a device that is just too slow once both share the connection. The Python turbine stays, as the only test of
[the wire's description](../spec/turbine-wire.md).
