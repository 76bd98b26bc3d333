# FIELD-10: A map with an IPv6 device passes its checks, but the packaged service cannot reach it

**State:** open, not reached

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** `tidal-turbine check` and `tidal init` take the map. Under the systemd unit's rules the turbine latches `bad_sensor`. That breaks R8.

**Cause:** The Modbus driver accepts IPv6, and `RestrictAddressFamilies` in deploy/systemd forbids it.

**Fix:** None yet. To try: allow `AF_INET6` to plants and gateways, or refuse the address.

**Test:** `tests/open_bugs/field/ipv6_device_under_the_unit.py`.

**Cost:** none
