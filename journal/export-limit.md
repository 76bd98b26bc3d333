# An export limit for the whole farm

An order meant as 30 MW ran at 27 and at 33.3, because a percentage for each turbine is open loop.
The limit had to be closed-loop, survive the loss of every gateway, and cost the cycle nothing.

## Options

| Option | Why not |
|---|---|
| Close the loop with setpoints | five rounds a second at 400 turbines are 6,000 synced writes a second, and the last round stays in force for ever when the gateways die |
| Saved equal shares alone | safe, but with one turbine of four stopped the farm is 25% under its limit |
| Saved shares, overridden by leases | chosen: 6,000 datagrams a second and no write |

The gateways have no majority, so they elect nobody. An allowance's priority is used like a ballot
number, and the units fence by it. Fixed priorities would have made a standby wait for the dead
gateway's leases to lapse, and the farm would have dipped to its shares.

A gateway with an old ledger must not undo a newer order. Trusting a "current" ledger does not help:
both sides of a partition are current, and so is a restored backup. At first an order named each
turbine's revision, and its writes were conditional on those. But a gateway cannot name the revision of
a turbine that it does not hear, and a share's value does not say which order it came from. That made
[six bugs](bugs/farm-2.md). Now an order has an ordinal, which the units save and check.

## Figures

These are in virtual time, with the real law and the simulated rotors at 10% turbulence
(`sim_tests --gtest_filter='ExportControl*'`). Each is the range of the 10 s means, against the limit.

| Farm | Range |
|---|---|
| 400 turbines in a flood, at 15% and 85% of rated | −0.51% to −0.50% |
| 400 in a storm, at 2% | −0.62% to −0.49% |
| 8 and 40, a quarter stopped and a quarter derated, and back | −0.62% to −0.33% |
| 4, through the turn of the tide | −0.52% to −0.43% |
| 1 to 8 in a storm | −1.78% to −0.24% |

The 24 cases with 1 to 8 turbines were then run with 20 other seeds, for ten minutes each. No mean
was over the limit, with or without a gateway. Five of the 480 runs were more than 2% under it, all
in a storm, and the worst by 3.5%.

[scenarios/export-limit.toml](../scenarios/export-limit.toml) has the whole system, with turbines
derated to nothing and each gateway killed in turn. `tidal sim` gave −0.55% to −0.46% at 400 turbines
and 30 MW. `tidal drill --turbines 16 --hosts 8` gave −0.68% to −0.29% in real time, on a 32-core
machine that was busy with builds, and missed no cycle.

## Wrong guesses

- A turbine well above its allowance was taken to be ignoring it. But so is every turbine for a
  moment after the level falls. The others were cut to make room, and the level oscillated: 12.8%
  under the limit with one seed in twenty. It now has ten rounds to come down.
- Every allowance was kept within a fifth of its turbine's power. That bound is needed only for
  turbines whose rise the level does not expect. For the rest it slowed the answer to a stop.
- Five rounds a second seemed enough for any farm. With three turbines a cut-out cost 2.8%, so farms
  of up to 50 have ten.
- The first measure of what the flow offers counted a turbine from the moment it connected, with its
  blades still turning, and showed 58% under the limit. It now allows nine seconds for the run-up.
- The level assumed that turbines shed power as fast as others add it. An outside audit lifted the
  derates of six turbines in eight at once, and the mean was 2.3% over; in virtual time, up to 3.2%.
  Pacing three or more that rise was tuned on the tests' own seeds, and failed on others. The allocator
  now never promises power twice, and evens the turbines out slowly; see [FARM-8](bugs/farm-8.md). The
  figures above are of the allocator before that.
