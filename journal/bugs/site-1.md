# SITE-1: One disk from another site overrides two good ones

**State:** fixed

**Found by:** the audit.

**Showed:** A test rig's disk outvoted a unit's own two in a cold start, so a stopped and a locked
turbine ran. In a running site its assignment put a sound replica out. A disk from before a site was
rebuilt was never admitted.

**Cause:** A store did not say whose it was, and members adopted any later assignment.

**Fix:** `tidal init` and `tidal up` draw an id for the site. A replica marks its store with that
and its turbine, and takes any other store for empty. For the assignment see [CORE-14](core-14.md).

**Test:** `AReplicasStore.CountsAsEmptyAndIsKeptIfItIsAnotherSitesOrTurbines`.

**Cost:** A new key in the config, `site_id`, which the older build refuses. An existing site must
add it, and a store is marked only from its first save in format 11.

**Attacked:** A gateway was given the disk of another site's gateway. That site's engineer could log
in, and its lock stopped a turbine. A gateway's folder now holds the site's id too, and another
site's is renamed: `AGatewaysFolder.IsSetAsideIfItIsAnotherSites`. A wrong `site_id` on all hosts
blocked the units and lost nothing. Two sites with one `site_id`, as from a copied config, cannot be
told apart.
