# Trials of turbines, laws and libraries

Someone who wrote none of the code tried to break format 14's proof test, its two speeds, the laws under a lagging pitch drive, the libraries' stops and a change of ratings.
The trials followed the manual, on the programs of 28495479. The real turbines were mock PLCs with the reference rotor behind them.

The machine was saturated. So the arrays that ran in real time had cycles of 10 to 50 ms, a ride-through of a second, and long times for a value to go stale.
The scripts were thrown away, and no trial here is in CI.

## Findings

| | What happened | Kind | Since then |
|---|---|---|---|
| 1 | With a lagging drive, the checker said that sound runs had broken P3, P6 or P8. It wanted the pitch to rise in a stop's first cycle, while the blades were still coasting. | answers wrongly | Fixed in 8904121c. All 111 such runs now pass. |
| 2 | The proof test's last step had no speed limit. With a switch that stopped nothing, and a flow that rose to 3 m/s, the rotor reached 77% of rated speed. | drives wrongly | Fixed in 9a0cbf5e. The same trial now ends at 58%. |
| 3 | A turbine passed, its PLC was then made to copy one speed, and it rightly failed a second test. Once its plant had an empty or an old disk, a restart ran it. | drives wrongly | 9a0cbf5e fixes the empty disk. The old disk still shows, as PROOF-2. |
| 4 | ROSCO's own shutdown takes 60 s to latch. A crash or an orderly restart of the plant in that time took the turbine back to 497 kW. A library that parks at 70° never latches by itself. | drives wrongly | Open, as SHORE-11. |
| 5 | A library that begins feathered or braked, or opens its contactor below its cut-in speed, counts as shut down. `tidal law test` refuses it. | availability | The manual now says so. |
| 6 | A library's brake was ignored once a cut-out had begun, and the turbine ran again after the storm. | drives wrongly | Fixed in 98326cbb. The same trial now latches. |
| 7 | The example library, with a drive of 0.5 Hz, took the farm 3.38% over its export limit. See below. | drives wrongly | Fixed, as [LOOP-4](bugs/loop-4.md). |
| 8 | A restart two seconds after a passed proof test latched `pitch and its demand disagree`, on one turbine of four. The plant's log had no line for it. A second restart worked. | availability | Open, as [PROOF-4](bugs/proof-4.md). |
| 9 | After ratings of 500, 400 and again 500 kW, `tidal init` said that the saved limits were at most the old rating. But the turbines went back to their earlier 500 and 450 kW. | answers wrongly | Fixed. `tidal init` now says that such a limit counts in full again. |

The cause of the eighth was read and not tried: the last step asks for fine blades while the device feathers them, and that alarm takes three seconds to clear.
Reading also showed that a proof record named no turbine, so that it held for any turbine with the same map. 9a0cbf5e mends that too.

### The export limit under the example library

Two of 348 random scenarios broke P3 in this way, by 3.38% and 0.64%. Both had two turbines, a storm, a drive of 0.5 Hz and the example library, which passes `tidal law test` with that drive.
The worse one had a limit of 0.24 MW, three crashes of the plant, a switch of law and several ride-throughs. It held with drives of 1 and 10 Hz, and under the shipped law.

With that limit and storm but no faults, 45 runs held: five seeds of three laws, with drives of 0.5, 1 and 10 Hz. The example at 0.5 Hz came closest, at 0.06% over.
The cause was not traced. The library's gains may be too high for that drive, so that the generator has to hold the rotor more than the gateway expects.

## What held

| Trial | Count | Result |
|---|---|---|
| A proof test meets a lock, a stop, a killed command, a killed plant, a leak or an early switch | 1 each | The rotor was let go within 0.2 s, and the turbine stayed `untested`. |
| It meets a paused plant, or paused hosts | 1 each | Likewise, within 0.6 s and 1.1 s. |
| It meets an order to restart, or both speeds freeze | 1 each | It went on for the ten seconds that were watched. A restart afterwards moved nothing. |
| Proof tests are begun again and again under a lock, while the plant or the whole site restarts, or with old disks on the plant, the hosts or both | 7 cases | The rotor never turned. Without the lock it did. |
| The second speed is a copy of the first | Modbus and a library driver | The test failed, and said why. |
| A proof test with a drive of 0.5 Hz, in 1 to 3 m/s, where an unplugged sensor freezes, reads 0 or reads 32767 | 4 | All passed, in 44 to 89 s. |
| Another device's record, and a rebuilt driver | 1 each | The turbine was `untested`. A change of ratings kept the record. |
| Either speed freezes before a gust, drops to 0, fades, goes out of range, flickers or reads 15% high, at full load with a drive of 0.5 Hz | 12 | Each stopped as `bad_sensor`. The top speed was 108% of rated. |
| A PLC with two reads in each poll answers after 15, 25, 40 or 70 ms | 4 | The first ran on. The others stopped as too slow, with a top speed of 103%. |
| A turbine is limited and stopped during or soon after its start | 31 on mock PLCs at 0.5 Hz; 60 under `tidal up` at b41f9050, at 0.5 and 10 Hz | No false stop. |
| Ride-throughs of 0.2 to 0.8 s on four mock PLCs with drives of 0.5 Hz | 18 | No stop was left latched. |
| Random scenarios of 120 s, with drives of 0.5, 1 and 2 Hz: kills, pauses, locks, limits and switches of law, in floods and storms | 141 under the shipped laws, 207 under ROSCO or the example | No overspeed, bad sensor or faulty law. Only findings 1 and 7 broke a promise. The last 60 ran with 98326cbb. |
| `tidal law openfast`, for the shipped law and ROSCO | 6 runs | Each figure in [the manual's table](../docs/openfast.md) came out, and ROSCO's command exits with 1 as it says. |
| A library asks for the brake, opens the contactor, trips a safety system, reports a failure or feathers | 7 | Each latched. |
| A slow shutdown meets killed leaders, two killed hosts, ride-throughs, a paused plant, limits, or a stop or lock and then an order to run | 13 | No turbine generated again. |
| Individual pitch, ROSCO's own start sequence and logging, a library that fills its log, and calls for the time, the locale, the folder and `qsort` | 9 | Each ran. |
| A lower rating is reloaded on a running site, and then given to one host and the plant | 1 | The reload was refused, and each restarted machine named those that differed from it. |
| The site is stopped for a lower rating, and again for a higher | 1 each | The power kept to the rating. `tidal check` found no broken promise, and judged the run in part. |

One proof test through the example's file driver failed with `pitch is stuck` while its files were on the busy disk. It passed with them in memory, so that was taken for a stall.

## Not tried

- A real PLC, the default times for stale values, Ansible, systemd and the package.
- The planned stop from format 13 with real turbines.
- Speeds with long filters or coarse steps, and devices behind a shared Modbus gateway.
- A library's 36 hours, a library in Fortran other than ROSCO, and three blades.
- More than eight turbines, and any load on the gateways.
- The runs under OpenFAST were judged from Tidal's own figures, and not again from OpenFAST's log.
