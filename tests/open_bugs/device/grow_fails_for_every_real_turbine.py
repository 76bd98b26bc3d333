"""A site of two real turbines grows by a third, whose map is written first, as
docs/turbine-interface.md says. `tidal grow` must finish, or else name `tidal restart` as the
remedy.

--control: somebody who knows gives `tidal restart` while the command waits.
"""

import subprocess
import time

from _rig import CONTROL, Plc, judge, rig_of


def case():
    plcs = [Plc() for _ in range(3)]
    with rig_of(plcs, [plc.map() for plc in plcs[:2]]) as rig:
        rig.commission()
        rig.need("a start", lambda: plcs[0].now()["pitch"] < 80)
        (rig.site / "maps/2.toml").write_text(plcs[2].map())
        command = rig.command(
            "grow", "--turbines", 3, "--timeout", "20s", "--reload", rig.reload_command
        )
        for _ in range(2):  # it says to run it again
            with subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            ) as growing:
                while CONTROL and growing.poll() is None:
                    rig.exit_status_of("restart", "--turbine", 2)
                    time.sleep(1)
                said = growing.stdout.read()
            print(said)
            if growing.returncode == 0 or "restart" in said:
                return (
                    False,
                    f"grow exits {growing.returncode}: {' '.join(said.splitlines()[-1].split())}",
                )
        return True, (
            f"grow exits {growing.returncode} twice, with "
            f"\"{' '.join(said.splitlines()[-1].split())}\"; the turbine has "
            f"{rig.status(2).get('whole_replicas')} whole replicas and the stop "
            f"{rig.stop_of(2).get('cause')}"
        )


judge(case)
