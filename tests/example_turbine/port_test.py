"""The example turbine's socket, while frames for a machine without power fill its buffer."""

import socket
import unittest
from unittest import mock

from port import Port


class FullSocketTest(unittest.TestCase):
    def test_a_frame_neither_waits_nor_is_lost(self):
        replica = self.enterContext(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        replica.bind(("127.0.0.1", 0))
        replica.settimeout(10)
        port = mock.Mock()
        port.socket.getsockname.return_value = ("127.0.0.1", 22000)
        port.socket.sendto.side_effect = BlockingIOError
        Port._send_datagram(port, b"sample", replica.getsockname())
        self.assertIn(socket.MSG_DONTWAIT, port.socket.sendto.call_args.args)
        self.assertEqual(replica.recv(100), b"sample")


if __name__ == "__main__":
    unittest.main()
