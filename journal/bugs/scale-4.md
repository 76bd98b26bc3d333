# SCALE-4: Orders fail on a path that silently drops large datagrams

**State:** open, tried

**Found by:** independent drills and audits at full size, on a 32-core VM.

**Showed:** With an MTU of 576 at the hosts and the plant, and 1500 at the gateway, twelve `tidal set --all` at once left 22 and 30 of 72 orders unknown or expired. With one MTU everywhere all were saved, as they were under format 11. By O12 a unit takes about 1,000 changes a second.

**Cause:** A gateway packs a burst of requests into datagrams of 1472 bytes. A machine on the same link with a smaller MTU drops those, and no ICMP says so.

**Fix:** In part. A gateway now packs to 576 bytes, which every IPv4 host takes. The case then saved all 216 orders, where it had saved 198. The other direction remains: if it is the gateway whose MTU is too small, it gets no reports, and refuses orders from its first second. A report is one frame of over 576 bytes, so no packing helps. That takes probes of the path and fragments of Tidal's own, which are a new capability and a new format. No promise covers a link whose ends disagree on its MTU.

**Test:** `tests/open_bugs/stress/orders_fail_on_a_path_that_drops_large_reports.py` shows what remains. `test_a_burst_of_orders_needs_no_long_datagram` in tests/system/networks_test.py guards the rest.

**Cost:** An order for many turbines takes up to three times as many datagrams.
