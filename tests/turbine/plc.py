"""A Modbus TCP server for the tests, written from the specification and without libmodbus.

It prints its port, and then answers each line of its input with one line:

    set TABLE ADDRESS VALUE...    makes those addresses exist
    remove TABLE ADDRESS
    get TABLE ADDRESS COUNT
    count [ADDRESS]               adds 1 to that holding register, or to none, at each request
    delay MS                      before every reply
    blocks                        from now on, refuses to write a single register
    write_only                    from now on, refuses to read the registers from 100 on
    silent UNIT...                as a gateway that serves one request at a time, waits 80 ms for
                                  each request to these units, and then answers with exception 11
    accept MS                     before a connection is served
    next MISBEHAVIOUR...          for the next requests, one each: an exception's code, or see
                                  Plc.misbehave
    pending                       how many of those are left
    requests                      each request since the last time, in hex, from its unit id on
    connections                   how many there have been

With --down it holds its port, but refuses every connection.
It ends when its input does. A request that breaks the specification ends it too.
"""

import os
import socket
import struct
import sys
import threading
import time

TABLES = {1: "coil", 2: "discrete", 3: "holding", 4: "input", 15: "coil", 16: "holding"}
MOST = {1: 2000, 2: 2000, 3: 125, 4: 125, 15: 1968, 16: 123}


def require(holds, what):
    if not holds:
        print("The client broke the specification:", what, file=sys.stderr, flush=True)
        os._exit(1)


def framed(transaction, unit, pdu):
    return struct.pack(">HHHB", transaction, 0, len(pdu) + 1, unit) + pdu


class Plc:
    def __init__(self):
        self.tables = {name: {} for name in TABLES.values()}
        self.lock = threading.Lock()
        self.delay_s = 0
        self.accept_s = 0
        self.counters = []
        self.habits: set[str] = set()
        self.silent_units: list[int] = []
        self.misbehaviours = []
        self.requests = []
        self.connections = 0
        self.listener = socket.socket()
        self.listener.bind(("127.0.0.1", 0))

    def execute(self, pdu):
        function, address, count = struct.unpack(">BHH", pdu[:5])
        require(function in TABLES, "function")
        require(1 <= count <= MOST[function] and address + count <= 65536, "quantity")
        table, places = self.tables[TABLES[function]], range(address, address + count)
        are_bits = function in (1, 2, 15)
        size = (count + 7) // 8 if are_bits else 2 * count
        require(len(pdu) == 5 if function < 15 else len(pdu) == 6 + size == 6 + pdu[5], "length")
        is_refused = "blocks" in self.habits and function == 16 and count == 1
        is_refused |= "write_only" in self.habits and function == 3 and address >= 100
        if is_refused or any(place not in table for place in places):
            return bytes([function | 0x80, 2])
        if function >= 15:
            bits = (int.from_bytes(pdu[6:], "little") >> i & 1 for i in range(count))
            table.update(zip(places, bits if are_bits else struct.unpack(f">{count}H", pdu[6:])))
            return pdu[:5]
        values = [table[place] for place in places]
        if are_bits:
            data = sum(bit << i for i, bit in enumerate(values)).to_bytes(size, "little")
        else:
            data = struct.pack(f">{count}H", *values)
        return bytes([function, size]) + data

    @staticmethod
    def misbehave(how, client, transaction, unit, pdu):
        """Sends the reply in that way, and returns whether the connection goes on."""
        reply = framed(transaction, unit, pdu)
        if how == "cut":
            client.sendall(reply[:-1])
        elif how == "late":  # after the client has given up, or has asked again
            client.recv(1, socket.MSG_PEEK)
            client.sendall(reply)
        elif how in ("pieces", "trickle"):
            for byte in reply:
                time.sleep(0.001 if how == "pieces" else 0.1)
                client.sendall(bytes([byte]))
        elif how == "wrong_id":
            client.sendall(framed(transaction ^ 1, unit, pdu))
        elif how.startswith("flip_"):  # the lowest bit of the byte with that number
            spoilt = bytearray(reply)
            spoilt[int(how[5:])] ^= 1
            client.sendall(spoilt)
        elif how == "wrong_function":
            client.sendall(framed(transaction, unit, bytes([pdu[0] ^ 7]) + pdu[1:]))
        elif how == "too_few":
            client.sendall(framed(transaction, unit, bytes([pdu[0], pdu[1] - 2]) + pdu[2:-2]))
        elif how == "too_many":
            client.sendall(framed(transaction, unit, bytes([pdu[0], 255]) + bytes(255)))
        elif how not in ("drop", "lost"):
            client.sendall(reply)
        return how not in ("cut", "drop")

    def answer(self, client):
        header = client.recv(7, socket.MSG_WAITALL)
        if len(header) < 7:
            return False
        transaction, protocol, length, unit = struct.unpack(">HHHB", header)
        require(protocol == 0 and 2 <= length <= 254, "header")
        pdu = client.recv(length - 1, socket.MSG_WAITALL)
        if len(pdu) < length - 1:
            return False
        with self.lock:
            self.requests.append(f"{unit:02x}{pdu.hex()}")
            for address in self.counters:
                self.tables["holding"][address] = (self.tables["holding"][address] + 1) & 0xFFFF
            how = self.misbehaviours.pop(0) if self.misbehaviours else "well"
            if unit in self.silent_units:
                time.sleep(0.08)
                how = "11"
            reply = bytes([pdu[0] | 0x80, int(how)]) if how.isdigit() else self.execute(pdu)
        time.sleep(self.delay_s)
        return self.misbehave(how, client, transaction, unit, reply)

    def serve(self, client):
        with client:
            try:
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                time.sleep(self.accept_s)
                while self.answer(client):
                    pass
            except OSError:
                pass

    def accept(self):
        while True:
            client, _ = self.listener.accept()
            self.connections += 1
            threading.Thread(target=self.serve, args=[client], daemon=True).start()

    def obey(self, command, *words):
        if command in ("set", "get", "remove"):
            table, (address, *rest) = self.tables[words[0]], [int(w, 0) for w in words[1:]]
            if command == "get":
                return [table[address + i] for i in range(rest[0])]
            table.update((address + i, value & 0xFFFF) for i, value in enumerate(rest))
            if command == "remove":
                del table[address]
        elif command == "count":
            self.counters = [*map(int, words)]
        elif command in ("blocks", "write_only"):
            self.habits.add(command)
        elif command == "silent":
            self.silent_units = [*map(int, words)]
        elif command == "delay":
            self.delay_s = int(words[0]) / 1000
        elif command == "accept":
            self.accept_s = int(words[0]) / 1000
        elif command == "next":
            self.misbehaviours += words
        elif command == "requests":
            requests, self.requests = self.requests, []
            return requests
        else:
            return [{"connections": self.connections, "pending": len(self.misbehaviours)}[command]]
        return []


def talk(plc: Plc) -> None:
    if "--down" not in sys.argv:
        plc.listener.listen()
        threading.Thread(target=plc.accept, daemon=True).start()
    print(plc.listener.getsockname()[1], flush=True)
    for line in sys.stdin:
        with plc.lock:
            print(*plc.obey(*line.split()), flush=True)
    os._exit(0)


if __name__ == "__main__":
    talk(Plc())
