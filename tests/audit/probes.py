"""Leads a second, small array into states that random faults seldom reach, and writes down what
it says there. No check rests on how soon anything happens."""

import json
import secrets
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import bookkeeping
from books import results_of
from clerks import PASSWORD, body_of
from clients import PATIENCE_S, Clients, call, connection_to
from evidence import csv_rows
from farm import Farm, send_signal, wait_until
from feeds import POWER_LIMIT, modbus_write, open_stream
from probe_checks import CHECKS

TURBINES, HOSTS = 6, 5
FROZEN_TURBINE = 5
FROZEN_S = 3.5  # long enough to hold a whole step of history
# Of each turbine in one order: already over, early, and the usual.
LIFETIMES_CYCLES = [-5, 25, 40, 40, 40]
START_LEAD_CYCLES = 20


def utc_ms():
    return time.time() * 1000


def eventually(attempt, what):
    """The first result of `attempt` that is not empty."""
    results = []
    if not wait_until(lambda: results.append(attempt()) or results[-1], PATIENCE_S):
        raise TimeoutError(f"waited {PATIENCE_S} s in vain for {what}")
    return results[-1]


class Prober:
    def __init__(self, farm):
        self.farm, self.clients = farm, Clients(farm, 0)

    def get(self, path, gateway=0):
        return eventually(lambda: self.clients.read(path, gateway), path)

    def post(self, path, body, **options):
        return self.clients.ask(0, path, body, wait_s=PATIENCE_S, **options)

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
            "expires_cycle": [max(1, cycle + life) for life in LIFETIMES_CYCLES],
        }
        results = results_of(self.post("/setpoints", body))
        if {result["outcome"] for result in results} != {"saved", "refused"}:
            return None

        def concluded():
            return [it for it in self.entries(f"text={body['id']}") if it["outcome"] != "begun"]

        return {"body": body, "results": results, "entries": eventually(concluded, "an entry")}

    def race(self, turbine, fields=(), headers=(), paused=()):
        """An order to run is sent to gateway 0, and only then a stop to gateway 1. When both are
        answered, the turbine is stopped again and at once ordered to run."""
        access, run = self.farm.access, {"turbines": [turbine], "run": True}
        headers = dict(headers) | {"Authorization": f"Bearer {access['token']}"}

        def order(gateway, body):
            return results_of(self.clients.ask(gateway, "/setpoints", body, wait_s=PATIENCE_S))

        with closing(connection_to(access["gateways"][0], PATIENCE_S)) as link:
            try:
                send_signal(paused, signal.SIGSTOP)
                link.request("POST", "/api/v1/setpoints", json.dumps(run | dict(fields)), headers)
                stop = order(1, run | {"run": False})
            finally:
                send_signal(paused, signal.SIGCONT)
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
            lambda: self.race(2, paused=self.farm.pids([("gateway", 0)])),
        ]
        return [eventually(way, "saved stops") for way in ways]

    def end_a_gateway_during_an_order(self):
        """The unit is frozen, so two orders wait. Their entries show that they were taken."""
        order = {"turbines": [FROZEN_TURBINE], "power_limit_w": 234_567}
        pids, port = self.farm.pids([("gateway", 0)]), self.farm.access["modbus_port"]
        with ThreadPoolExecutor() as pool:
            answer = pool.submit(self.post, "/setpoints", order)
            write = pool.submit(modbus_write, port, FROZEN_TURBINE, POWER_LIMIT, 2345)
            eventually(lambda: self.entries(f"turbine={FROZEN_TURBINE}")[1:], "the orders' entries")
            send_signal(pids, signal.SIGTERM)
        eventually(lambda: self.farm.pids([("gateway", 0)]) != pids, "a gateway to end")
        return answer.result() | {"modbus": write.result()}

    def freeze_a_unit(self):
        pids = self.farm.pids([("turbine", FROZEN_TURBINE, seat) for seat in range(3)])
        try:
            send_signal(pids, signal.SIGSTOP)
            held = utc_ms()
            farewell = self.end_a_gateway_during_an_order()
            time.sleep(max(0, FROZEN_S - (utc_ms() - held) / 1000))
            return {"farewell": farewell, "frozen": [held, utc_ms()]}
        finally:
            send_signal(pids, signal.SIGCONT)

    def recording(self):
        """From the gateway that ran throughout, once it has cycles on both sides of the stop."""
        for stop in self.get(f"/stops?turbine={FROZEN_TURBINE}", 1)["stops"]:
            recording = self.get(f"/stops/{stop['id']}", 1)
            offsets = [moment["cycle"] - stop["since"] for moment in recording["cycles"]]
            if len(offsets) > 100 and min(offsets) < 0 < max(offsets):
                return recording
        return None

    def alarm_counts(self):
        """What the stream and the metrics say, between two answers for the alarms themselves."""
        url, token = self.farm.access["gateways"][0], self.farm.access["token"]
        before = self.clients.ask(0, "/alarms")["status"]
        if before not in (200, 503):
            return None
        with open_stream(url, token) as stream:
            frame = json.loads(next(line for line in stream if line.startswith(b"data:"))[5:])
        metrics = call(url, token, "/metrics", wait_s=PATIENCE_S)[1]
        shown = [frame["alarms"] is not None, "\ntidal_alarms" in metrics]
        return {"statuses": [before, self.clients.ask(0, "/alarms")["status"]], "shown": shown}

    def start_a_gateway_alone(self, session):
        one, other = self.farm.pids([("gateway", 0), ("gateway", 1)])
        try:
            send_signal([other], signal.SIGSTOP)
            send_signal([one], signal.SIGKILL)
            eventually(lambda: self.farm.pids([("gateway", 0)]) != [one], "a new gateway")
            counts = [eventually(self.alarm_counts, "a new gateway's answer")]
            untrusted = self.post("/session", None, token=session)["status"]
            eventually(lambda: self.post("/trust", b"")["status"] == 200, "trust")
            self.get("/alarms")
            counts.append(eventually(self.alarm_counts, "a trusted gateway's answer"))
            trusted = self.post("/session", None, token=session)["status"]
            return {"counts": counts, "sessions": [untrusted, trusted]}
        finally:
            send_signal([other], signal.SIGCONT)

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


def commanded_cycles(tidal, life):
    subprocess.run([tidal, "export", life], check=True, capture_output=True)
    rows = csv_rows(life / "commands.csv", [FROZEN_TURBINE])
    return [int(row[1]) for row in rows if row[5:7] == ["control", "1"]]


def probe(tidal, folder):
    """Returns the findings."""
    folder.mkdir()
    farm = Farm(tidal, folder, TURBINES, HOSTS)
    try:
        farm.start("--modbus-writes-as", "scada")
        notes = Prober(farm).notes()
    except TimeoutError as error:
        return [("probes", str(error))]
    finally:
        farm.stop()
    notes["commanded"] = commanded_cycles(tidal, folder / "life-1")
    (folder / "notes.json").write_text(json.dumps(notes))
    return list(bookkeeping.findings(CHECKS, notes))
