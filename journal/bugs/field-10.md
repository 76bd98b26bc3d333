# FIELD-10: A map with an IPv6 device passes its checks, but the packaged service cannot reach it

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** `tidal-turbine check` and `tidal init` take the map. Under the systemd unit's rules the turbine latches `bad_sensor`. That breaks R8.

**Cause:** The Modbus driver accepts IPv6, and `RestrictAddressFamilies` in deploy/systemd forbids it.

**Fix:** `tidal-turbine@.service` may use `AF_INET6`.

**Test:** `deploy/check`.

**Cost:** none
