#!/usr/bin/env python3
"""`tidal upgrade` goes to a build that differs only in the supervisor, and must restart every host and gateway. OTHER_TIDAL names that
build's `tidal`: change a message in src/site/supervisor, and build again."""
import os
from site_rig import *


def case():
    other = Path(need(os.environ.get("OTHER_TIDAL"), "needs OTHER_TIDAL"))
    site = Site(turbines=3, hosts=3)
    site.start()
    order, restarted = site.folder / "order", set()
    restart = f"echo $TIDAL_ROLE $TIDAL_INDEX >{order}.new && mv {order}.new {order} && while test -e {order}; do sleep 0.1; done"
    upgrade = subprocess.Popen(site.command("upgrade", "--config", site.site / "array.toml", "--restart", restart, tidal=other), env=site.environment())
    while wait_until(lambda: order.exists() or upgrade.poll() is not None, 90) and order.exists():
        kind, number = order.read_text().split()
        site.restart((kind, int(number)), tidal=other)
        restarted.add((kind, number))
        order.unlink()
    need(upgrade.wait(1) == 0, "the upgrade failed")
    return len(restarted) < 5, f"the upgrade has succeeded, and restarted {len(restarted)} of 5 machines"


run(case)
