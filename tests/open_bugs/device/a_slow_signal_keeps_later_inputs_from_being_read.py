"""The example map gets two faults at the discrete inputs 0 and 5. The PLC leaves the requests for
its oil temperature unanswered for 1.5 s, and answers all others at once. That value may be 3 s old,
so the turbine must go on (docs/turbine-interface.md).

--control: the faults are at holding registers, which are read before the oil temperature.
"""

import contextlib
import socket
import threading
import time

from _rig import CONTROL, Plc, judge, rig_of, wait_until

READ_INPUT_REGISTERS = 4
FAULTS = "".join(
    f'[[fault]]\nname = "{name}"\n'
    + (f"address = {200 + address}\n" if CONTROL else f'table = "discrete"\naddress = {address}\n')
    for name, address in [("emergency_stop", 0), ("overspeed_switch", 5)]
)
is_busy = threading.Event()


def relay(client, port):
    with contextlib.suppress(OSError), client, socket.create_connection(("127.0.0.1", port)) as plc:
        while request := client.recv(300):
            if request[7] != READ_INPUT_REGISTERS or not is_busy.is_set():
                plc.sendall(request)
                client.sendall(plc.recv(300))


def accept(listener, port):
    while True:
        threading.Thread(target=relay, args=[listener.accept()[0], port], daemon=True).start()


def case():
    plc, listener = Plc(), socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=accept, args=[listener, plc.port], daemon=True).start()
    plc.port = listener.getsockname()[1]
    with rig_of([plc], [plc.map(more=FAULTS)]) as rig:
        rig.commission()
        rig.need("full power", lambda: plc.now()["power"] > 490)
        is_busy.set()
        time.sleep(1.5)
        is_busy.clear()
        if wait_until(rig.stop_of, 3, 0.5):
            return True, f"the turbine latched: {rig.stop_of().get('reason')}"
        return False, "the turbine went on"


judge(case)
