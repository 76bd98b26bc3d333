# CONNECT-13: A gateway apart lists a new lock with a removed lock's reason and date

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** With the gateways' link cut, one saw a turbine unlocked. It then listed the divers' new lock as "oil change", with the old date and no caveat. That breaks B10.

**Cause:** `LockTable::text_of` took the holder's newest open text, whatever the unit had reported since.

**Fix:** A gateway sets a text aside once the unit shows a later revision without its lock. If it has only seen the locks change while another gateway is out of touch, it adds `may_be_outdated`.

**Test:** `ALocksReason.IsNotThatOfALockWhichAGatewayApartHasSeenRemoved` and `ALocksReason.IsInDoubtAtAGatewayApartOnceTheLocksHaveChangedWithoutIt`.

**Cost:** none
