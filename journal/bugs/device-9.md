# DEVICE-9: Two maps could write one device's outputs

**State:** fixed

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** Two maps that differed only in `heartbeat_address` were accepted, and half of the writes to a locked turbine told it to run.

**Cause:** Only the heartbeats' addresses were compared.

**Fix:** At one host, port and unit, a plant's maps may share only the scan counter, the flow, faults and the owner's inputs. Unit ids 0 and 255 are one device, as are two spellings of an address.

**Test:** `TurbineMap.MayShareAPlcButNoOutputOrRotorSensor`.

**Cost:** Such maps now keep their plant from starting.
