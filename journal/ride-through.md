# What ride-through does to the rotor

**Problem.** Three cycles without a majority latched a stop that needed a person, so one stall of 70 ms could stop an
entire farm. Feathering takes nine seconds, and its first half second looked harmless. So a majority that is soon back
now releases the stop. That it is harmless was a guess, and so were its limits: 500 ms, at most 1,000, and a budget of
10 s a minute, from which each stop takes its length and 200 ms more.

## Who releases the stop

The design on paper passed the release through the start lead, like an operator's order. It is in the actuator instead.
Its evidence is three cycles in a row with a command of two replicas, of the same generation as before the stop.

- The law sees a stop only through samples, and they have one source. So a release needs no agreement, and deputies stay
  exact.
- Only the turbine knows that the commands really arrive. A unit can decide every cycle and not be heard.

The release as an order was not built, so there are no figures for it.

## The rotor

All figures are simulated: the shipped law, the real actuator and the machine's model, at 10 ms a cycle. The first and
last tables come from `build/tests/plant_tests --gtest_filter='Rotor/*:Overspeed*'`, with `seeds` raised from 40 to
1,000. The picture and the other figures come from variants of that test, which were not kept.

Each run lasts five minutes and begins parked, so stops meet the start-up too. There are seven conditions: flood at
turbulence 0.1; flood, storm and a low flow at 0.2; and that storm with power limited to a fifth, to nothing, or with
the lowest speed limit.

| Stops | A minute | Top speed, in any condition | Pitch travel, ° a minute: flood; storm | Reversals a minute | Mean kW |
|---|---|---|---|---|---|
| none | 0 | 106% | 59; 137 | 18; 9 | 478; 234 |
| 30 to 70 ms, at random | 25 | 106% | 78; 145 | 59; 30 | 478; 232 |
| 500 ms | 17 | 109% | 207; 201 | 55; 28 | 431; 200 |
| 1,000 ms | 10 | 106% | 221; 207 | 27; 17 | 402; 188 |
| any length, in bursts | 16 | 106% | 205; 203 | 44; 26 | 417; 196 |
| 30 ms, 45 back to back | 47 | **119%** | 82; 146 | 101; 50 | 476; 231 |

The last four rows spend the budget. None of these 42,000 runs tripped or latched; the law trips at 120%. Torque in the
storm reached 116% of rated with no stops, 121% in the next four rows, and the generator's peak of 130% in the last. A
stop moves the pitch at the drive's usual 10° a second.

![Speed, pitch, torque and power through three ride-throughs, and after an overspeed trip](../docs/images/ride-through.png)

**The release has no step, but power dips after it.** The first command is within 0.1° and 400 N·m of the machine, as in
any cycle. But the held torque has slowed the rotor, so the law sheds load to let it recover. In a steady flood (left),
power falls to 52% after a stop of 500 ms, and is back within 2% at 1.8 s. After 1,000 ms it falls to 29%, and is back
at 3.2 s. Neither overshoots.

**Length does no harm; we had guessed that it would.** A stop slows the rotor. Even stops of 2 s stayed under 106%,
though they slowed a rotor in a flood to 31% of rated. So 1,000 ms is safe, and is limited by the dip in power, not by
the rotor.

**The danger is in the four cycles before each stop,** when the last command is held. With the shortest stops back to
back, the pitch stands still for four cycles in seven, and a strong gust outruns it. These figures are from a variant of
the last row, 8,000 runs each, at turbulence 0.2:

| | Top speed | Runs that tripped |
|---|---|---|
| as built | 119% | 0 |
| a budget of 5 s, earned at the same rate | 113% | 0 |
| a budget of 3 s | 115% | 0 |
| no release while the rotor is above 110% | 115% | 0 |
| as built, at 20 ms a cycle | 120% | 2 |
| as built, at 50 ms a cycle | 128% | 4 |

So at 10 ms that pattern leaves next to no margin, and at longer cycles it can end in a trip, which latches. One early
run of evenly spaced 500 ms stops in a storm also reached 112%. That did not recur in 8,000 more of the kind, and we did
not trace it.

**Choice.** The constants stay. A smaller budget does little for that worst case, and fails the site that ride-through
is for. With one host dead and stalls of up to 60 ms, a turbine has some 25 short stops a minute. The budget allows 41.
In a model of the budget alone, 400 turbines with 25, 30 or 35 such stops a minute, at random, latched none in a day. At
5 s they latched 0, 9 and 1,009 times, and at 3 s 51, 1,418 and 18,085 times.

The rotor would tolerate more: 120 short stops a minute, evenly spaced, stayed under 105%. What the budget limits is the
pitch drive's work. When it is spent, the stops add up to 175° of travel or 95 reversals a minute, where a storm alone
takes 137° and 9. The model has no wear or heat, so whether a real drive tolerates that for hours is for its maker to
say.

## The overspeed trip

No law runs in a gap, and a law can be wrong, so the turbine trips by itself at 125%. At first that stop held the last
torque, like any other. But the last torque is what caused the overspeed. Now a stop's torque is at least a ramp, from
nothing at 110% to the generator's peak at 120%. Top speeds of 10,000 runs, in flood and storm at turbulence 0.2 (the
picture's right side shows a steady flood):

| | Last torque held | With the ramp |
|---|---|---|
| a law that asks for fine pitch and no torque | 164% | 127% |
| the same, and every controller dies just before the trip | 164% | 127% |
| a law that asks for fine pitch and keeps its torque | 164% | 141% |

In the last row even the peak torque cannot hold the rotor in a gust, and only feathering ends it. An earlier sweep,
which gave that law 30 s and not 10, saw 147%. The price of the ramp is up to 191% of rated power, with torque above
rated for 1.5 s at most. It also takes a working generator and grid: the model has no brake for a fast rotor, which a
real turbine needs.
