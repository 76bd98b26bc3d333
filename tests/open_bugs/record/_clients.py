"""The command line and a Modbus client at an AsyncSite, and a cut that leaves clients their way."""

import asyncio
import socket
import struct


def all_links(site, gateway):
    """Rules for `site.cut`: this gateway's frames, and the other gateways' calls to it. Operators
    still reach it, and on loopback its own calls to the others pass."""
    own = site.gateways[gateway]
    rest = [machine for machine in site.addresses if machine != own]
    address = site.addresses[own]
    return [
        site.udp([own], rest),
        site.udp(rest, [own]),
        *(f"ip {a}addr {address} tcp {p}port 19000" for a in "sd" for p in "sd"),
    ]


async def tidal(site, *words):
    process = await asyncio.create_subprocess_exec(*site.command(*words), stdout=-1, stderr=-2)
    text = (await process.communicate())[0].decode()
    return process.returncode, text.strip()


class Modbus:
    def __init__(self, site, gateway=0):
        self.socket = socket.create_connection((site.addresses["gateway", gateway], 15020), 4)

    def ask(self, pdu):
        """The reply's PDU, or None if the connection is closed."""
        try:
            self.socket.sendall(struct.pack(">HHHB", 1, 0, len(pdu) + 1, 1) + pdu)
            return self.socket.recv(300)[7:] or None
        except ConnectionError:
            return None

    def block(self, turbine):
        reply = self.ask(struct.pack(">BHH", 3, 100 + 25 * turbine, 25))
        return reply and struct.unpack(">25H", reply[2:])

    def write(self, turbine, offset, value):
        return self.ask(struct.pack(">BHH", 6, 100 + 25 * turbine + offset, value))
