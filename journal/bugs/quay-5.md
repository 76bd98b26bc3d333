# QUAY-5: After three steps of a rotation without a reload, the manual's remedy fails

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and stored data.

**Showed:** docs/operations.md says to "run `tidal keys rotate --dir site` and reload every machine, three times over". The command was run three times, each with exit 0, and the machines were reloaded only then. Every machine said that its keyring skips a step, for which the manual's remedy is to put `site.key.earlier` back, write the keys and reload. All six machines refused that too, and a host that was restarted did not rejoin. The turbines ran on, but no documented step makes the site's folder fit them again, so each restart costs a replica until the whole array is restarted. That breaks G7, and the manual's remedy does not work as written. It showed in two runs of two, and in one from the middle of a rotation. After two steps the remedy works. [NEW-288](new-288.md) names this limit as a cost of its fix, but the known issues do not, and the manual gives its remedy for this very message.

**Cause:** `write_keys` in src/apps/cli/site.cpp keeps only the last state as `site.key.earlier`, and takes a step whether or not any machine has the previous one. That state is two steps ahead of the machines, and they refuse it. It still holds their key as its alternate, but no command goes back to that.

**Fix:** None yet.

**Test:** `tests/open_bugs/moves/three_rotations_without_a_reload_cannot_be_taken_back.py`
