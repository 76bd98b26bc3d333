"""_as_unit.py UNIT COMMAND...: runs the command under the system-call rules that systemd derives
from deploy/systemd/UNIT: SystemCallFilter, RestrictAddressFamilies and MemoryDenyWriteExecute."""

import ctypes
import errno
import mmap
import os
import socket
import subprocess
import sys
from pathlib import Path

ALLOW, ERRNO, EQUAL, MASKED_EQUAL = 0x7FFF0000, 0x50000, 4, 7


class Condition(ctypes.Structure):
    _fields_ = [
        ("argument", ctypes.c_uint),
        ("test", ctypes.c_int),
        ("a", ctypes.c_uint64),
        ("b", ctypes.c_uint64),
    ]


seccomp = ctypes.CDLL("libseccomp.so.2")
seccomp.seccomp_init.restype = ctypes.c_void_p


def load(default, rules):
    context = ctypes.c_void_p(seccomp.seccomp_init(default))
    for action, call, *conditions in rules:
        number = seccomp.seccomp_syscall_resolve_name(call.encode())
        array = (Condition * len(conditions))(*conditions)
        seccomp.seccomp_rule_add_array(context, action, number, len(conditions), array)
    assert seccomp.seccomp_load(context) == 0


def calls_in(name):
    if not name.startswith("@"):
        return {name}
    lines = subprocess.check_output(
        ["systemd-analyze", "syscall-filter", name], text=True
    ).splitlines()[1:]
    return set().union(
        *(calls_in(line.strip()) for line in lines if line.strip()[:1] not in ("", "#"))
    )


unit, *command = sys.argv[1:]
unit = Path(unit)
drop_ins = [
    *unit.parent.glob("tidal-.service.d/*.conf"),
    *unit.parent.glob(f"{unit.name}.d/*.conf"),
]
lines = [
    line
    for file in [unit, *sorted(drop_ins, key=lambda each: each.name)]
    for line in file.read_text().splitlines()
]


def values(key):
    return [line.partition("=")[2] for line in lines if line.startswith(key + "=")]


allowed = set()
for value in values("SystemCallFilter"):
    named = set().union(*map(calls_in, value.lstrip("~").split()))
    allowed = allowed - named if value.startswith("~") else allowed | named
families = {getattr(socket, name) for name in " ".join(values("RestrictAddressFamilies")).split()}
rules = [
    (ERRNO | errno.EAFNOSUPPORT, "socket", Condition(0, EQUAL, family))
    for family in range(46)
    if families and family not in families
]
if values("MemoryDenyWriteExecute")[-1:] == ["yes"]:
    both = mmap.PROT_WRITE | mmap.PROT_EXEC
    rules += [
        (ERRNO | errno.EPERM, "mmap", Condition(2, MASKED_EQUAL, both, both)),
        (
            ERRNO | errno.EPERM,
            "mprotect",
            Condition(2, MASKED_EQUAL, mmap.PROT_EXEC, mmap.PROT_EXEC),
        ),
    ]
if values("RestrictNamespaces")[-1:] == ["yes"]:
    rules += [(ERRNO | errno.ENOSYS, "clone3")]
load(ALLOW, rules)
load(ERRNO | errno.EPERM, [(ALLOW, call) for call in allowed])
os.execvp(command[0], command)
