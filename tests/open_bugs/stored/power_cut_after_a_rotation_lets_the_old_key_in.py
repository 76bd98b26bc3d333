"""The keys are rotated in three steps. Each machine's keyring is replaced by a rename, as Ansible's
copy does, and deploy/reload confirms each step. The first two have reached the disk when the third
begins, and the power fails just after it. A host that still sends with the dropped key
must then stay out. In the control the disks are synced before the power fails.

Needs: six loop devices.
"""
import os
import subprocess

from _ext4 import cut_power, site_on_ext4, switch_on, sync
from _site import CONTROL, main, need, wait_until


def take_step(it):
    it.must("keys", "rotate")
    reloads = []
    for machine, address in it.addresses.items():
        home = it.home(machine)
        (home / "draft").write_bytes((it.site / "machines" / address / "keyring").read_bytes())
        (home / "draft").chmod(0o600)
        (home / "draft").replace(home / "keyring")
        unit = {
            "CONFIGURATION_DIRECTORY": str(home),
            "RUNTIME_DIRECTORY": str(home / "runtime"),
            "MAINPID": str(it.services[machine].pid),
        }
        reloads.append(subprocess.Popen(["deploy/reload"], env=os.environ | unit))
    need([each.wait() for each in reloads] == [0] * len(reloads), "a reload failed")


def case():
    with site_on_ext4() as it:
        it.start()
        it.await_service()
        host = it.hosts[2]
        take_step(it)
        old_keyring = (it.home(host) / "keyring").read_bytes()  # it still sends with the old key
        for _ in range(2):
            sync(it)
            take_step(it)
        in_force = {one: (it.home(one) / "keyring").read_bytes() for one in it.addresses}
        if CONTROL:
            sync(it)
        cut_power(it)
        gone_back = sum(
            (it.home(one) / "keyring").read_bytes() != in_force[one] for one in in_force
        )

        (it.home(host) / "keyring").write_bytes(in_force[host])
        switch_on(it)
        it.await_service()
        it.terminate(host)

        def whole():
            return [row["whole_replicas"] for row in it.rows()]

        need(wait_until(lambda: whole() == [2] * 3, 10, 0.1), "the host did not leave")
        (it.home(host) / "keyring").write_bytes(old_keyring)
        it.launch(host)
        has_joined = wait_until(lambda: 3 in whole(), 10, 0.1)
        return has_joined, (
            f"{gone_back} of {len(in_force)} keyrings went back; with a host that sends with the "
            f"dropped key, the units have {whole()} whole replicas"
        )


main(case)
