# LISTED-24: Behind a proxy or the OPC UA bridge, anyone can lock operators out

**State:** open, tried

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md), [docs/opcua.md](../../docs/opcua.md)). It has been reproduced, as far as its test goes.

**Showed:** All callers there share one allowance of wrong passwords. A flood also occupies a gateway. That breaks C9 and C12.

**Cause:** src/gateway/http/rate_limiter.hpp counts by the peer's address.

**Fix:** Two rules need no setting, and a third does. See [the design](../logins-behind-a-proxy.md).

- The client that a proxy names last in `X-Forwarded-For` gets only a part of the proxy's tries, so one guesser leaves some for everybody else. A forged name gains none. The bridge sends that header.
- A login returns `known_client`, which the console, `tidal` and the bridge give with later ones. Those count against an allowance of the account's own, so no number of guessers keeps out a client that has logged in before.
- Each client of a proxy or bridge in the gateway's `trusted_proxies` counts as an address of its own. That ends the bug at a site that lists them.

What remains: guessers at several addresses behind a proxy that is not listed, or one behind a proxy that names no client, keep out a client that has never logged in with the present password. No default can mend that. Until its password is checked, that login is byte for byte one more guess from that address, and C9 demands that those are limited. A gateway that believed the header from anyone would give any guesser endless tries.

**Test:** `tests/open_bugs/cluster/wrong_passwords_behind_a_proxy_lock_an_operator_out.py` shows what remains. `AccountsBehindAProxy.ThatIsTrustedGivesEachClientItsOwnTriesAndAForgerNoMore`, `AccountsBehindAProxy.OneGuesserLeavesTriesForTheOthersWhateverItForges`, `AccountsBehindAProxy.ManyGuessersKeepOutNoClientThatHasLoggedInBefore` and `test_a_login_outlasts_strangers_wrong_passwords_from_its_address` guard the rest.

**Cost:** Behind a proxy that is not listed, a new client has 3 tries at a name and then one a minute. Whoever has once known a password has twice the tries until it changes. The last release refuses a config with `trusted_proxies`.
