#!/usr/bin/env python3
"""The webhook's receiver hangs with a message. An engineer turns the webhook off, and sets it to a sound receiver. Nothing waits and
nothing is sent there, so it must not be shown as failing, nor raise `webhook_failing`. With --control the engineer does the same, but only
once the attempt has timed out."""
import socket
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from rig import Array, main, wait_for

posts = []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        posts.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def case():
    sound = HTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=sound.serve_forever, daemon=True).start()
    with Array() as array, socket.create_server(("127.0.0.1", 0)) as hung:
        array.must("POST", "/webhook", {"url": f"http://127.0.0.1:{hung.getsockname()[1]}/", "priority": "high"})
        array.must("POST", "/demo/faults", {"fault": "lose_two_replicas", "turbine": 0, "for_ms": 1000})
        hung.settimeout(45)
        attempt, _ = hung.accept()
        if "--control" in sys.argv:
            wait_for("the attempt to fail", lambda: array.must("GET", "/webhook")["state"] == "failing")
        array.must("DELETE", "/webhook")
        array.must("POST", "/webhook", {"url": f"http://127.0.0.1:{sound.server_port}/", "priority": "high"})
        time.sleep(50)
        hook = array.must("GET", "/webhook")
        alarms = [one["message"] for one in array.must("GET", "/alarms")["alarms"] if one["kind"] == "webhook_failing" and one["active"]]
        attempt.close()
    shows = hook["state"] != "on" or bool(alarms)
    return shows, f"50 s after it was set anew the webhook is {hook}, its receiver has had {len(posts)} messages, and the alarms of it are {alarms}"


main(case)
