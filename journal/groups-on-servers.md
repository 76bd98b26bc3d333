# Groups on three separate servers

## The question

On one machine, a thousand turbines in groups share a kernel and a network that never queues. On three rented servers the released build did not start them, and a spike of
groups without budgets flooded the network in three runs of six ([groups](groups.md)). Only separate machines can tell whether groups with budgets start there, keep within their
plan, and miss little more than the machines force them to when one server is dead.

## The method

Three hosts of 8 cores, two plants of 4 and a gateway of 2 were rented virtual machines, joined by tunnels with an MTU of 1,500 and a round trip of at least 3 ms. They ran 1,000 turbines in groups of 50
under the shipped law, with 50 orders a second, at commit 2af1f769. Each run began on empty disks. Host 0 was killed after 14 s, and the plants' records were counted from 17 s to 25 s.

These machines vary a hundredfold from one minute to the next, so runs in turn say little. A light probe therefore ran in the same seconds and without the same host. It has 500 turbines, 120 bytes a
turbine-cycle and replicas that do no work. It shows what the machines allowed, though Tidal's load slows it too.

## The runs

The hypervisors withheld 0.3 to 3.3 cores of each live host, and the probe's median pair took from 5.5 to 29 ms. So this was a poor day even for these machines.

| Run | Unserved per million | The probe's | Ratio | Turbines with no command in the last second | The probe's gaps of over 0.53 s |
|---|---|---|---|---|---|
| 1 | 404,825 | 251,875 | 1.61 | 0 | 0 |
| 2 | 581,138 | 395,500 | 1.47 | 0 | 0 |
| 3 | 978,847 | 839,375 | 1.17 | 503 | 1,300 |
| 4 | 590,783 | 404,750 | 1.46 | 0 | 450 |
| 5 | 516,502 | 378,250 | 1.37 | 0 | 0 |
| 6 | 902,148 | 611,625 | 1.47 | 800 | 450 |
| 7 | 787,262 | 509,875 | 1.54 | 800 | 50 |
| 8 | 775,139 | 466,875 | 1.66 | 200 | 0 |

- **All 1,000 turbines started in every run.** The released build starts none at this size.
- **Nothing flooded.** No machine sent more than 10,710 datagrams a second in any half second, the probe's included. The spike sent up to 102,000. A host sent 31 to 48 Mbit/s and a plant 45 to 69, where the plan allows 239 and 140.
- **A live host used 1.7 to 2.3 cores,** and a plant 0.6 to 1.0.
- **The median ratio to the probe is 1.47, and we wanted 1.25.** The released build's was 3.7, with 400 turbines on another day.
- **In runs 7 and 8 turbines were out that the probe's gaps do not account for.** We did not keep the records, so we do not know why. The build still had SHOAL-2, by which a group's backlog shortened the ride-through.

We did not trace the ratio either. The likeliest cause is that a pair already takes most of the cycle on this network. A group's samples and votes each leave only once all 50 are made, which takes a millisecond or two that the probe does not need.
