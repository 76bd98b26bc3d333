"""Gateway 0 is reached through a proxy whose way on is stalled for changes: it answers 504, and
delivers them later. One turbine's unit is away. `tidal lock --all` locks the other, which is then
unlocked and started. The proxy's late copies must not lock it again (L2, T4).

--control: every unit is there.
"""

import json
import signal
import threading
import time
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from _site import CONTROL, launcher, main, need, site


def deliver(address, method, path, headers, body):
    connection = HTTPConnection(address, 8080, timeout=10)
    connection.request(method, path, body, dict(headers) | {"Host": f"{address}:8080"})
    reply = connection.getresponse()
    return reply.status, reply.getheader("Content-Type", "text/plain"), reply.read()


def start_proxy(address, held):
    class Handler(BaseHTTPRequestHandler):
        def answer(self, status, kind, body):
            self.send_response(status)
            self.send_header("Content-Type", kind)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            self.answer(*deliver(address, "GET", self.path, self.headers, None))

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            held.append(("POST", self.path, self.headers, body))
            self.answer(504, "text/html", b"Gateway Time-out")

        def log_message(self, *_):
            pass

    proxy = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{proxy.server_port}"


def case():
    with site(turbines=2) as it:
        it.start()
        it.await_service()
        held, address = [], it.addresses["gateway", 0]
        urls = [start_proxy(address, held), it.access["gateways"][1]]
        (it.site / "access.json").write_text(json.dumps(it.access | {"gateways": urls}))
        if not CONTROL:
            unit = it.pids([("turbine", 1, seat) for seat in range(3)])
            launcher.send_signal(unit, signal.SIGSTOP)
            time.sleep(1)
        status, text = it.run("lock", "--all", "--reason", "divers")
        print(status, text, [path for _, path, _, _ in held], sep="\n")
        need(it.get(1, "/turbines/0").get("locks"), "turbine 0 was not locked")
        (it.site / "access.json").write_text(json.dumps(it.access))
        it.must("unlock", "--turbine", 0)
        it.must("set", "--turbine", 0, "--run")
        time.sleep(6)  # until the last cycle that a copy names has passed
        for request in held:
            print(deliver(address, *request))
        time.sleep(1)
        row = it.get(1, "/turbines/0")
        verdict = f"turbine 0 was unlocked, and is {row['state']} with locks {row.get('locks')}"
        return bool(row.get("locks")), verdict


main(case)
