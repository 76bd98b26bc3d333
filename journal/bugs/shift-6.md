# SHIFT-6: History gives the mean of an earlier span than was asked for

**State:** fixed

**Found by:** an independent test of plain use by operators and their programs.

**Showed:** A program asked for one mean of 20 s, by `from_utc_ms` and `to_utc_ms`, in all of which a turbine's limit was 100 kW. It got 320 kW, from a step that began 13 s before the span, and nothing for the span's last 13 s. Only `utc_ms` shows that. spec/openapi.json says that those parameters give the span (T8). It showed in 2 runs of 2, and with a point for each second the mean was right. By the same code, `tidal history --last 1d` leaves out up to the newest 75 minutes.

**Cause:** `read_trend` in src/gateway/monitoring/trends.cpp rounds the span's end down to a multiple of the whole step, and counts the steps back from there. To round it to the stored tier's step would do.

**Fix:** A span's end is rounded only to the stored step, and a coarse tier is used only if the span has a hundred of its steps.

**Test:** `TheHistory.GivesTheMeanOfTheVerySpanThatWasAskedFor`.

**Cost:** none
