# ANSWERS-4: An OPC UA session that is opened as its gateway is cut off cannot stop a turbine

**State:** fixed

**Found by:** an independent test of the fixes to the gateway and its clients.

**Showed:** An operator opened a session just after the bridge's gateway lost the control network. Her stop got `BadTimeout`, and the turbine ran on beside a sound gateway. The bridge then ended her session, "because the account was removed, or has a new password". A session that was opened 4 s later worked. By M5 stops try each gateway. It showed in 4 of 4 runs, and not with the other gateway cut off. No fix caused it: that of [CLIENTS-2](clients-2.md) left out the bridge's logins.

**Cause:** `Users.#renew` in opcua/users.js takes the first gateway's answer, even a login that only that gateway has, or a 401 for an account that it lacks. On another gateway's 401 neither `#checkLogin` nor `Orders.#sendStop` logs in there, though the password is kept.

**Fix:** If a login is not saved, the bridge logs its user in at any other gateway that refuses it. A refused login is tried at the others, and taken from one that hears turbines.

**Test:** `opcua/test/orders.test.js`.

**Cost:** A wrong password counts at every gateway.
