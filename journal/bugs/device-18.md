# DEVICE-18: A slow torque or power meter gets a healthy sensor called stuck

**State:** open, not reached

**Found by:** a measurement of false stops, in virtual time.

**Showed:** With only the torque measured once a second, 27 of 36 healthy runs latched "power is stuck". With only the power so, 2 of 36 latched "rotor_speed is stuck". That breaks R4. See [the runs](../readings-and-stops.md).

**Cause:** Not traced. The rules compare inputs as if each showed a change at the same time. Whether 3bddfc9d has the second case is not known.

**Fix:** None yet. To try: give each comparison the slower input's `update_ms`.

**Test:** None yet. It has not been shown on real processes.

**Cost:** none
