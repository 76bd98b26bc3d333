# LISTED-31: A port that is taken on one network keeps the whole host out

**State:** fixed

**Found by:** a review of the project's own record ([communication-controller](../communication-controller.md)). It has been reproduced, as far as its test goes.

**Showed:** By N1 either network may fail. The config also accepts multicast and broadcast addresses, which is confirmed in the code.

**Cause:** src/os/sockets.cpp gives up if either bind fails, and src/config/config.cpp does not check the kind of an address.

**Fix:** A machine with two networks starts if one port is free, warns of the other, and tries that again every 100 ms. The config refuses multicast addresses and 255.255.255.255. It has no netmasks, so it cannot know a subnet's broadcast address.

**Test:** `Port.OpensWhileItsPortIsTakenOnOneNetworkButNotOnBoth` and `UdpSocket.TakesItsAddressOnceThatIsFree`.

**Cost:** none
