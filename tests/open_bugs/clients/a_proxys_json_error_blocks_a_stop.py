"""The first gateway is behind a proxy, and dead. The proxy says so at once in JSON, as RFC 9457 has
it. The second gateway is well. CHANGELOG.md: "A proxy's error ... no longer keeps an order from
another gateway". With --control the proxy gives the same statuses in plain text."""
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from _array import farm, run


def proxy(status, control):
    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            why = "cannot connect to the upstream server"
            body = (
                why
                if control
                else json.dumps({"type": "about:blank", "status": status, "detail": why})
            )
            self.send_response(status)
            self.send_header(
                "Content-Type", "text/plain" if control else "application/problem+json"
            )
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body.encode())

        do_POST = do_GET

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def case(control):
    with farm() as it:
        blocked = []
        for turbine, status in enumerate([500, 504]):
            where = [
                "--gateway",
                proxy(status, control),
                "--gateway",
                it.urls[1],
                "--token-file",
                it.array.run / "gateway.token",
            ]
            done = it.tidal("set", "--turbine", turbine, "--stop", where=where)
            print(f"{status}: exit {done.returncode}: {(done.stdout + done.stderr).strip()}")
            if it.rows(1)[turbine]["run"]:
                blocked.append(status)
        return (
            blocked,
            f"the proxy's errors that kept a stop from the sound gateway: {blocked or 'none'}",
        )


run(case)
