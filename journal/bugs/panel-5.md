# PANEL-5: Shelving one alarm lists closed ones as shelved

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** Earlier stops of the turbine, long since restarted and acknowledged, were listed as shelved with the new one's reason.

**Cause:** As [PANEL-1](panel-1.md): a shelving covered every occurrence of its point, earlier ones too.

**Fix:** It covers the occurrence that it names, and those that end after it was made.

**Test:** `AlarmTable.AShelvingCoversNoAlarmThatHadEndedBeforeIt` and `console/test/truth.test.ts`.

**Cost:** none
