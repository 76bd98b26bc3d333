# Declared signals outside the turbine's page

A site's own signals, such as a gearbox's oil temperature, showed only as they were now. No historian could collect them, and nothing kept their past.

| Question | Options | Choice |
|---|---|---|
| Their past | As six more floats in each second's trends; or longer steps in a table of their own | A table of their own. One-second means of 64 signals at 1,000 turbines would take 2.3 GB for two hours. Steps of 10 s and 5 minutes take five bytes for each signal, and a recording has the detail. |
| What a mean holds | All values; or only the good ones | Only the good ones, with the last other quality beside it. One jump to the end of the scale would otherwise pass for a temperature. |
| A change of type | A row knows a signal by position; or by name | A row names the list of names and units that it had, so a signal keeps its past when another is added before it. |
| `/metrics` | The quality as a label of the value; or a second metric | A second metric that is present only while a signal is not good. A label would end one series and begin another at each change. |
| OPC UA | In the live stream; or a call once in each period | A call. The stream goes to every console ten times a second, and none of those needs these. |

The options that lost were reckoned, and not built. `bench/declared_signals.py` times the three ways of reading. With 12 inputs at each of 1,000 turbines, five reads of `/metrics` took 12 to 41 ms,
of `/api/v1/signals` 4 to 21 ms, and of one turbine's history 2 to 11 ms (one run, on a busy machine). The OPC UA bridge was not timed at that size.
