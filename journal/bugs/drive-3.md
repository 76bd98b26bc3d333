# DRIVE-3: An uprating silently does nothing

**State:** fixed

**Found by:** a trial of commissioning.

**Showed:** After `power_w` went from 450 to 525 kW, turbines stayed at their old limit, and `tidal init` said nothing. After a derating, the status showed "limit 500" on a turbine of 450 kW.

**Cause:** A turbine that was never limited has the rating saved as its limit. Only the shipped laws bounded a saved limit by the ratings.

**Fix:** Every law and every screen now gets the limits as the ratings bound them. `tidal init` says that an uprating lifts no limit, and how to lift them. We did not lift them unasked, because no store tells a limit that was never given from one that was set to the old rating, and stores of format 2 do not say which revision set a value.

**Test:** The trial `a_changed_rating_holds_or_says_why_not`.

**Cost:** none
