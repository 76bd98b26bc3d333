"""After four stages, four turbines run on three hosts. `tidal grow` cannot add a fourth host: it
makes an unbalanced plan, and refuses that as an "unsound schedule". The seed is fixed, so no repeat
helps.

The control has four turbines on three hosts too, but no earlier stage."""
import sys

from _site import main

STAGES = """
[[stage]]
retire_hosts = [3]

[[stage]]
[[stage.host]]
address = "127.0.2.1"
first_port = 20000
[[stage.host]]
address = "127.0.2.2"
first_port = 20000
spare = true

[[stage]]
retire_hosts = [4]

[[stage]]
retire_hosts = [1]
"""  # as `tidal retire` and `tidal grow` leave them


def case(farm, control):
    config = farm.site / "array.toml"
    config.write_text(config.read_text() + STAGES * (not control))
    farm.edit_config()
    if farm.run("grow", "--hosts", "127.0.2.3", "--check") != 0:
        return True, f"a host cannot be added: {farm.output}"
    return False, "a host can be added"


main(case, turbines=4, hosts=3 if "--control" in sys.argv else 5, spares=1, turbines_per_station=3)
