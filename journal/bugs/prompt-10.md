# PROMPT-10: An order that every gateway declines is reported as unanswered

**State:** fixed

**Found by:** an independent test of recent fixes to the gateways and clients, as a lead.

**Showed:** The last gateway of three refused a start with 503, and said why. `tidal set` said "unknown: no gateway gave an answer".

**Cause:** The command line passed over every 503, since it could be a proxy's.

**Fix:** If each gateway that may have read the order has itself answered 503, the order is refused, in that gateway's words.

**Test:** `test_an_order_that_every_gateway_declines_is_refused_in_their_words` in `tests/cli/command_line_test.py`.

**Cost:** none
