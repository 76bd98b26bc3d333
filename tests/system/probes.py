"""Leads a small array without load into states that random faults seldom reach, and notes what it
answers there. judge/probes.py checks the notes. No check depends on how soon anything happens."""

import json
import secrets
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from harness.client import (
    PASSWORD,
    POWER_LIMIT,
    Client,
    body_of,
    call,
    connection_to,
    modbus_write,
    open_stream,
    results_of,
)
from harness.launcher import LONG_WAIT_S, LocalArray, eventually, paused, send_signal
from judge import forgeries, verdict
from judge.history import csv_rows

TURBINES, HOSTS = 6, 5
FROZEN_TURBINE = 5
FROZEN_S = 3.5  # long enough to hold an entire step of history
# The lifetime of one order at each of its turbines: already over, short, and the usual.
LIFETIMES_CYCLES = [-5, 25, 40, 40, 40]
START_LEAD_CYCLES = 20


def utc_ms():
    return time.time() * 1000


class Prober:
    def __init__(self, array):
        self.array, self.client = array, Client(array, 0)
        self.get = self.client.get

    def post(self, path, body, **options):
        return self.client.ask(0, path, body, wait_s=LONG_WAIT_S, **options)

    def entries(self, query):
        return self.get(f"/audit?{query}")["entries"]

    def log_in(self):
        def settled(gateway):
            answer = self.get("/gateways", gateway)
            in_touch = all(other["in_touch"] for other in answer["gateways"])
            return in_touch and answer["ledger"] == "current"

        eventually(lambda: settled(0) and settled(1), "the gateways to meet")
        login, asked = {"name": "prober", "password": PASSWORD}, utc_ms()
        self.post("/accounts", login | {"role": "viewer"})
        session = body_of(self.post("/session", login))
        token = body_of(self.post("/tokens", {"name": "probe"}, token=session["token"]))
        return {"asked": asked, "got": utc_ms(), "session": session, "token": token}

    def order_with_mixed_expiries(self):
        """Returns nothing unless some turbines saved it and the rest refused."""
        cycle = max(self.get("/cycles")["cycles"])
        body = {
            "id": secrets.token_hex(8),
            "first_attempt": True,
            "turbines": list(range(len(LIFETIMES_CYCLES))),
            "power_limit_w": 123_456,
            "start_cycle": cycle + START_LEAD_CYCLES,
            "expires_cycle": [max(1, cycle + lifetime) for lifetime in LIFETIMES_CYCLES],
        }
        results = results_of(self.post("/setpoints", body))
        if {result["outcome"] for result in results} != {"saved", "refused"}:
            return None

        def concluded():
            return [it for it in self.entries(f"text={body['id']}") if it["outcome"] != "begun"]

        return {"body": body, "results": results, "entries": eventually(concluded, "an entry")}

    def race(self, turbine, fields=(), headers=(), pause=()):
        """An order to run is sent to gateway 0, and only then a stop to gateway 1. When both are
        answered, the turbine is stopped again and at once ordered to run."""
        access, run = self.array.access, {"turbines": [turbine], "run": True}
        headers = dict(headers) | {"Authorization": f"Bearer {access['token']}"}

        def order(gateway, body):
            return results_of(self.client.ask(gateway, "/setpoints", body, wait_s=LONG_WAIT_S))

        with closing(connection_to(access["gateways"][0], LONG_WAIT_S)) as link:
            with paused(pause):
                link.request("POST", "/api/v1/setpoints", json.dumps(run | dict(fields)), headers)
                stop = order(1, run | {"run": False})
            earlier = results_of({"text": link.getresponse().read()})
        again, later = order(1, run | {"run": False}), order(0, run)
        if not all(it and it[0]["outcome"] == "saved" for it in (stop, again)):
            return None
        return {"earlier": earlier[0], "stop": stop[0], "later": later[0]}

    def races(self):
        """The order to run waits for its key, for its start cycle, or in a paused gateway."""

        def start():
            return {"start_cycle": max(self.get("/cycles")["cycles"]) + START_LEAD_CYCLES}

        ways = [
            lambda: self.race(0, headers={"Idempotency-Key": secrets.token_hex(8)}),
            lambda: self.race(1, fields=start()),
            lambda: self.race(2, pause=self.array.pids([("gateway", 0)])),
        ]
        return [eventually(way, "saved stops") for way in ways]

    def end_a_gateway_during_an_order(self):
        """The unit is frozen, so two orders wait. Their audit entries show that they were
        accepted."""
        order = {"turbines": [FROZEN_TURBINE], "power_limit_w": 234_567}
        pids, port = self.array.pids([("gateway", 0)]), self.array.access["modbus_port"]
        with ThreadPoolExecutor() as pool:
            answer = pool.submit(self.post, "/setpoints", order)
            write = pool.submit(modbus_write, port, FROZEN_TURBINE, POWER_LIMIT, 2345)
            eventually(lambda: self.entries(f"turbine={FROZEN_TURBINE}")[1:], "the orders' entries")
            send_signal(pids, signal.SIGTERM)
        eventually(lambda: self.array.pids([("gateway", 0)]) != pids, "a gateway to end")
        return answer.result() | {"modbus": write.result()}

    def freeze_a_unit(self):
        pids = self.array.pids([("turbine", FROZEN_TURBINE, replica) for replica in range(3)])
        with paused(pids):
            held = utc_ms()
            last_answer = self.end_a_gateway_during_an_order()
            time.sleep(max(0, FROZEN_S - (utc_ms() - held) / 1000))
            return {"last_answer": last_answer, "frozen": [held, utc_ms()]}

    def recording(self):
        """The recording of the frozen turbine's stop, once that has cycles on both sides of the
        stop. It comes from gateway 1, which ran throughout."""
        for stop in self.get(f"/stops?turbine={FROZEN_TURBINE}", 1)["stops"]:
            recording = self.get(f"/stops/{stop['id']}", 1)
            offsets = [entry["cycle"] - stop["since"] for entry in recording["cycles"]]
            if len(offsets) > 100 and min(offsets) < 0 < max(offsets):
                return recording
        return None

    def alarm_counts(self):
        """Whether the stream and the metrics count alarms, between two requests for the alarms."""
        url, token = self.array.access["gateways"][0], self.array.access["token"]
        before = self.client.ask(0, "/alarms")["status"]
        if before not in (200, 503):
            return None
        with open_stream(url, token) as stream:
            frame = json.loads(next(line for line in stream if line.startswith(b"data:"))[5:])
        metrics = call(url, token, "/metrics", wait_s=LONG_WAIT_S)[1]
        shown = [frame["alarms"] is not None, "\ntidal_alarms" in metrics]
        return {"statuses": [before, self.client.ask(0, "/alarms")["status"]], "shown": shown}

    def start_a_gateway_alone(self, session):
        one, other = self.array.pids([("gateway", 0), ("gateway", 1)])
        with paused([other]):
            send_signal([one], signal.SIGKILL)
            eventually(lambda: self.array.pids([("gateway", 0)]) != [one], "a new gateway")
            counts = [eventually(self.alarm_counts, "a new gateway's answer")]
            untrusted = self.post("/session", None, token=session)["status"]
            eventually(lambda: self.post("/trust", b"")["status"] == 200, "trust")
            self.get("/alarms")
            counts.append(eventually(self.alarm_counts, "a trusted gateway's answer"))
            trusted = self.post("/session", None, token=session)["status"]
            return {"counts": counts, "sessions": [untrusted, trusted]}

    def notes(self):
        def begun():
            rows = self.get("/status", 1)["turbines"]
            return all(row["condition"] in ("commanded", "stopped") for row in rows)

        notes = {"login": self.log_in()}
        eventually(begun, "the first commands")
        notes["order"] = eventually(self.order_with_mixed_expiries, "a partly saved order")
        notes |= self.freeze_a_unit()
        notes["recording"] = eventually(self.recording, "the recording of a stop")
        notes["histories"] = [self.get(f"/turbines/{n}/history", 1) for n in range(TURBINES)]
        notes["races"] = self.races()
        return notes | self.start_a_gateway_alone(notes["login"]["session"]["token"])


def probe(tidal, folder):
    """Returns the findings."""
    folder.mkdir()
    array, boot = LocalArray(tidal, folder, TURBINES, HOSTS), folder / "boot-1"
    try:
        array.start("--modbus-writes-as", "scada")
        notes = Prober(array).notes()
    except TimeoutError as error:
        return [str(error)]
    finally:
        array.stop()
    verdict.export(tidal, [boot])
    rows = csv_rows(boot / "commands.csv", [FROZEN_TURBINE])
    notes["commanded"] = [int(row[1]) for row in rows if row[5:7] == ["control", "1"]]
    (folder / "notes.json").write_text(json.dumps(notes))
    breaches = verdict.breaches(notes, forgeries.checks_of(forgeries.PROBES))
    return [*map(": ".join, breaches), *forgeries.unnoticed_in_record(notes, forgeries.PROBES)]
