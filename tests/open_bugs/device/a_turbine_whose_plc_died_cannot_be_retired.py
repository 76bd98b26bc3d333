"""A generating turbine's PLC stops answering for good, and stops the rotor by itself. The turbine
is written off, so `tidal retire` must take it out, as it does a silent one, or say how to.

--control: the PLC answers.
"""

import subprocess

from _rig import CONTROL, Plc, judge, rig_of


def case():
    plcs = [Plc(), Plc()]
    with rig_of(plcs, [plc.map() for plc in plcs]) as rig:
        rig.commission()
        rig.need("full power", lambda: plcs[1].now()["power"] > 490, 60)
        if not CONTROL:
            plcs[1].set(mute=True)
            rig.need("a rotor at rest", lambda: plcs[1].now()["rotor_speed"] == 0)
        command = rig.command(
            "retire", "--turbine", 1, "--timeout", "20s", "--reload", rig.reload_command
        )
        for _ in range(2):  # it says to run it again
            done = subprocess.run(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            )
            print(done.stdout)
            last = " ".join(done.stdout.splitlines()[-1].split())
            if done.returncode == 0 or " --" in last:
                return False, f"retire exits {done.returncode}: {last}"
        return (
            True,
            f'retire exits {done.returncode} twice, with "{last}"; the rotor is at '
            f"{plcs[1].now()['rotor_speed']} rad/s",
        )


judge(case)
