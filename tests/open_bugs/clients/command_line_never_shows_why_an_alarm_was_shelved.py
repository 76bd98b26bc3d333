"""`tidal alarms shelve --reason` is "For the next shift to read", and docs/shift.md has that shift
take over with `tidal alarms --show all`. That, or `--show shelved`, must print the reason. With
--control it asks for --json."""
from _array import farm, latch, need, run

REASON = "divers at the rotor until 14:00"


def case(control):
    with farm() as it:
        latch(it, 3)
        alarm = next(one for one in it.call("/alarms")[1]["alarms"] if one["kind"] == "safe_stop")
        need(
            it.tidal("alarms", "shelve", alarm["id"], "--for", "2h", "--reason", REASON).returncode
            == 0,
            "not shelved",
        )
        pages = [
            it.tidal("alarms", "--show", show, *["--json"] * control).stdout
            for show in ("all", "shelved")
        ]
        print(pages[0])
        is_shown = any(REASON in page for page in pages)
        return (
            not is_shown,
            f"the reason for the shelving is {'shown' if is_shown else 'on neither page'}",
        )


run(case)
