#!/usr/bin/env python3
"""Two Modbus masters, and never more than two connections of the 32. One keeps its connection. The other connects for each poll, as `mbpoll -1` does,
and polls 40 times. The first then writes a stop, which must be saved. With --control the other keeps one connection for its 40 polls."""
import socket
import struct
import sys
import time

from rig import Array, SetupError, main


def ask(link, function, address, value):
    """The answer's function, or None if the connection has ended."""
    try:
        link.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, function, address, value))
        answer = link.recv(300)
    except ConnectionError:
        return None
    return answer[7] if answer else None


def case():
    with Array(flags=["--modbus-writes-as", "scada"]) as array:
        def connect():
            return socket.create_connection(("127.0.0.1", array.access["modbus_port"]), timeout=5)

        scada, poller = connect(), None
        if ask(scada, 3, 100, 25) != 3:
            raise SetupError("the first read failed")
        for _ in range(40):
            poller = poller or connect()
            if ask(poller, 3, 100, 25) != 3:
                raise SetupError("a poll failed")
            if "--control" not in sys.argv:
                poller.close()
                poller = None
            time.sleep(0.02)
        answer = ask(scada, 6, 117, 0)
        time.sleep(0.5)
        runs = array.must("GET", "/turbines/0")["run"]
    said = "found its connection closed" if answer is None else f"was answered with function {answer}"
    return answer != 6 or runs, f"the stop {said}, and run is {runs}"


main(case)
