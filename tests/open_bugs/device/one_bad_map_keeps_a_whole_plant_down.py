"""A plant with two real turbines is restarted in order, with a typing error in turbine 1's map.
Turbine 0 must run again (R5, R7).

--control: both maps are sound.
"""

import time

from _rig import CONTROL, PLANT, Plc, judge, rig_of, wait_until


def case():
    plcs = [Plc(), Plc()]
    with rig_of(plcs, [plc.map() for plc in plcs]) as rig:
        rig.commission()
        rig.need("a driven turbine", lambda: plcs[0].now()["goal"] < 89)
        rig.terminate(PLANT)
        if not CONTROL:
            file = rig.home(PLANT) / "maps/1.toml"
            file.write_text(file.read_text().replace("port =", "prot =", 1))
        time.sleep(1)
        rig.launch(PLANT)
        runs = wait_until(lambda: rig.status(0).get("state") in ("starting", "generating"), 20, 0.2)
        return (
            not runs,
            f"turbine 0 is {rig.status(0).get('state')}; the plant's log ends with "
            f"{rig.log(PLANT).splitlines()[-1][-120:]!r}",
        )


judge(case)
