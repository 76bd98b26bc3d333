# Installing

## A host must learn that its keys are wrong, without trusting a forger

Controllers drop a frame with a wrong key or schedule in silence. A host given the wrong folder therefore ran for ever,
admitted nowhere, and looked healthy to systemd. A damaged keyring, or another machine's, can be seen on the spot. A
retired one, another site's, or a config with other timing can be detected only by asking a peer. These were weighed on
paper, and only the last was built:

| Option | Why not |
|---|---|
| Exit when the controllers count forged frames and no good ones | anyone can send forged frames to a host that starts first |
| Exit on signed answers only | two machines with no key in common can sign nothing for each other |
| Ask on TCP at the first port, which needs no new number | the doctor wants the delay of UDP, and connections can be exhausted |
| **A peer probe between supervisors, on the UDP port below the first** | |

Another schedule or build is proved by a signature. Other keys are only claimed, so that claim must echo a random number
from the probe, come from two machines, and counts only while no peer agrees. What is left to a forger: one who sees a
starting host's packets and answers for two peers, while no true peer answers, makes it exit with 1. That host had no
unit to serve, and systemd starts it again in 2 s. After two peers have agreed, nothing makes a host exit.

Our first count added the machines that claim other keys to those that prove another schedule, so one machine with two
parts could be both and make a good host exit. The unit test for that case failed at once.

## Smaller choices

- **Real clocks on real sites.** `tidal host` gave every process a made-up offset and drift, which on separate machines
  only spends the drift bound. It now does so only if the plant is on loopback. A time daemon steers the monotonic clock
  too, so the doctor measures that.
- **The package restarts nothing**, as a careless `apt upgrade` on two hosts would stop turbines. A supervisor could
  then find another build at its programs' paths, so it keeps those files open.
- **`LimitRTPRIO`, not `CAP_SYS_NICE`**, which would also allow changing other users' processes.
- **The doctor's timing** asks for a clock bound of two network delays, where the planner takes one and a half:
  [between machines](separate-machines.md), a bound near the least was lost again and again.

## The rehearsal

`deploy/rehearsal/run` boots seven debootstrapped machines with systemd-nspawn, and an ordinary user on one follows
docs/operations.md over SSH: 8 turbines, 4 hosts, 2 gateways with TLS, and an operator for each turbine.

It installs, examines, starts, rotates the keys, has a retired keyring refused, upgrades, rolls back, replaces a host at
a new address, and restores a backup onto empty disks. The two packages differ only in their version. The first run
failed at the replacement, where the script had forgotten to excuse the spare machine from real-time priority. All the
others:

| Setpoints saved | Refused or lost | Commands | Cycles missed | Stops |
|---|---|---|---|---|
| 4,080 | 0 | 28,901 | 2 | 0 |
| 4,068 | 0 | 28,353 | 41 | 0 |
| 3,779 | 0 | 25,285 | 8 | 0 |
| 4,195 | 0 | 26,975 | 7 | 0 |

The misses are not explained. The machine was also compiling and drilling, and no stall detector ran. Most hit several
turbines in one cycle, as a stall would. But in the second run 35 came about 3 s apart, always a multiple of ten cycles,
from before the load began; in the third, 7 came as the key rotation ended. So this shows the procedures, not their
timing. The rehearsal's last step empties every disk, so those records are gone. It now prints the plant's `gaps.csv`
first, which says whether the plant itself was late. A fifth run, with the audit's stall detector beside it, saved 4,319
setpoints and missed 3 of 28,218 cycles. All three were cycle 3545, in which the stall detector saw all 32 cores stall,
for up to 49 ms. That fits the earlier misses that hit several turbines at once, but not the second run's regular ones.

**Not shown.** Our machine cannot raise the limit on real-time priority for a process, so `LimitRTPRIO` and
`LimitMEMLOCK` were checked only by `systemd-analyze verify`. The units refused to start, as they should; the rehearsal
then ran them at ordinary priority and a cycle of 50 ms. Its kernel has no netem, so the doctor's advice for a slow
network was tested only on made-up measurements, against the planner. No machine was rebooted, and the playbooks have
never met more than six. The rehearsal has not been run since the playbooks were last changed; of those changes, only
`deploy/check-upgrade` and `deploy/check-rotation` have tried some, with scripts in place of the machines.
