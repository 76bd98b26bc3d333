# Keeping to a ceiling as the meter reads it

The laws turned a ceiling into torque by a fixed efficiency of 94.4%. With no gateway to trim it, a farm that gave 3% more was 2.5% over its export limit, and one that gave 20% more was 19.4% over ([OFFICE-6](bugs/office-6.md)).

| Option | Result |
|---|---|
| Lower every share by the 5.9% that a perfect generator would add | Not tried. Every farm loses that with no gateway, and a meter's own error is not covered. |
| The gateway lowers the share of a turbine that it has seen give more | Not tried. It needs saved writes as the estimate moves, and knows nothing of a turbine that was parked. |
| The law divides by the ratio in each sample | Not tried. A meter that lags by 1 s shows 150 kW too much while the law sheds, so the torque would fall faster than pitch can follow. |
| The law learns the ratio, at 2% a second, and not while it sheds | Chosen. With 1%, 3% or 20% more, and a meter that lags by 0 or 1 s, the 10 s mean stays within +0.5% and -2%. |

The ratio is to the commanded torque, so a converter that gives more than it is asked for is covered too. The first 0.2% is ignored, so a turbine that matches its ratings gets the same commands as before. The law never corrects upwards, because a meter that reads low would then take it over every limit. The gateway makes up for losses, within a bound ([OFFICE-2](bugs/office-2.md)).
