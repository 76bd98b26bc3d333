"""Checks of the notes that ../probes.py takes on an array without load."""

HOUR_MS = 3_600_000
LIFETIMES_MS = {"session": 12 * HOUR_MS, "token": 365 * 24 * HOUR_MS}
SLACK_MS = 1000  # for rounding, and for the 400 ms that a report stays fresh


def saved_results(notes):
    return [result for result in notes["order"]["results"] if result["outcome"] == "saved"]


def credentials_have_their_lifetimes(notes):
    login = notes["login"]
    for kind, lifetime_ms in LIFETIMES_MS.items():
        made = login[kind]["expires_utc_ms"] - lifetime_ms
        if not login["asked"] - SLACK_MS <= made <= login["got"] + SLACK_MS:
            yield f"a {kind} expires {(made - login['asked']) / 1000:+.0f} s from when it should"


def a_partly_saved_order_is_partial(notes):
    saved = ",".join(str(result["turbine"]) for result in saved_results(notes))
    for entry in notes["order"]["entries"]:
        if entry["outcome"] != "partial" or f"[{saved}]" not in entry["detail"]:
            yield f"an order that only turbines {saved} saved has the entry {entry}"


def an_early_expiry_is_no_early_start(notes):
    named = notes["order"]["body"]["start_cycle"]
    for result in saved_results(notes):
        if result["start_cycle"] < named:
            yield f"cycle {named} was named, but the answer has {result}"


def no_earlier_order_undoes_a_stop(notes):
    for race in notes["races"]:
        earlier, stop = race["earlier"], race["stop"]
        if earlier["outcome"] == "saved" and earlier["revision"] > stop["revision"]:
            yield f"the stop {stop} was undone by {earlier}, which was sent before it"


def a_later_order_lifts_a_stop(notes):
    for race in notes["races"]:
        if race["later"].get("reason") == "stopped_since":
            yield f"an order to run that followed a stop's answer got {race['later']}"


def a_gateway_answers_before_it_ends(notes):
    if (
        notes["last_answer"]["status"] not in (200, 409, 504)
        or notes["last_answer"]["modbus"] is None
    ):
        yield f"after SIGTERM, an order that had been taken got {notes['last_answer']}"


def history_has_the_setpoints(notes):
    limit_w = notes["order"]["body"]["power_limit_w"]
    for result in saved_results(notes):
        expected = result["revision"], result["start_cycle"], limit_w
        events = notes["histories"][result["turbine"]]["events"]
        changes = (one for one in events if one["kind"] == "setpoint")
        if expected not in ((it["revision"], it["cycle"], it["power_limit_w"]) for it in changes):
            yield f"history lacks {result}"


def history_shows_its_gaps(notes):
    history, (held, released) = notes["histories"][notes["recording"]["turbine"]], notes["frozen"]
    for begin, flow in zip(history["utc_ms"], history["flow_mm_s"]):
        was_frozen = held + SLACK_MS <= begin <= released - history["step_ms"] - SLACK_MS / 4
        if was_frozen and flow is not None:
            yield f"history has a flow at {begin}, when no replica of that turbine was running"


def a_recording_is_true(notes):
    commanded = set(notes["commanded"])
    for entry in notes["recording"]["cycles"]:
        if (entry["outcome"] in ("commanded", "deputy")) != (entry["cycle"] in commanded):
            yield f"the actuator's log contradicts {entry}"


def alarm_counts_wait_for_the_alarms(notes):
    for counts in notes["counts"]:
        before, after = counts["statuses"]
        if before == after and counts["shown"] != [before == 200] * 2:
            yield f"the alarms get {before}, and [stream, metrics] count them: {counts['shown']}"


def only_trust_ends_the_wait(notes):
    if notes["sessions"] != [503, 200]:
        yield f"at a gateway alone, a session gets {notes['sessions']} before and after trust"
