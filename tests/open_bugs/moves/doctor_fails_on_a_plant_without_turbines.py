"""All of a plant's turbines are retired. The plant stays in the inventory, and cannot be removed,
but `tidal doctor` there now exits with 2 and asks for the keyring that it has. So doctor.yml always
fails.

The control retires only one of its two turbines."""
import subprocess

from _site import PLANT, TIDAL, main


def case(farm, control):
    address = farm.addresses[PLANT] + "0"
    config = farm.site / "array.toml"
    config.write_text(
        config.read_text()
        + f"""
[[stage]]
turbines = 4
[[stage.plant]]
address = "{address}"
first_port = 22000

[[stage]]
retire_turbines = {[2] if control else [2, 3]}
"""
    )  # as `tidal grow --plants` and `tidal retire` leave it
    farm.edit_config()
    if address not in (farm.site / "inventory.yml").read_text():
        return False, "the plant has left the inventory"
    copy = farm.site / "machines" / address / "array.toml"
    done = subprocess.run(
        [TIDAL, "doctor", "--config", copy, "--for", "1s"], text=True, capture_output=True
    )
    print(done.stderr)
    if done.returncode == 2:
        return True, "the doctor calls a sound plant's files unusable"
    return False, "the doctor examines the plant"


main(case, turbines=2, hosts=3)
