"""One machine's clocks and disk, through machine.c."""

import fcntl
import shutil
import struct
import subprocess
from pathlib import Path

CONTROLS = "wall", "monotonic", "sync"
HEAD = struct.Struct("qqq")


def dynamic_programs(build):
    """A folder of the same programs, with the controller linked again: a static one takes no preloaded library."""
    folder = build / "dynamic"
    folder.mkdir(exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for name in "tidal", "tidal-gateway", "tidal-plant", "tidal-controller":
            if not (folder / name).exists() or (folder / name).stat().st_mtime < (build / name).stat().st_mtime:
                (folder / name).unlink(missing_ok=True)
                if name == "tidal-controller":
                    link = subprocess.check_output(["ninja", "-C", build, "-t", "commands", name], text=True).splitlines()[-1]
                    subprocess.run(link.replace("-static-pie", "-pie").replace(f"-o {name}", f"-o dynamic/{name}"), shell=True, cwd=build, check=True)
                else:
                    shutil.copy(build / name, folder)
    return folder


def unsynced_writes(log):
    """(offset, the file's size before, the bytes before), oldest first"""
    content, place, synced, writes = log.read_bytes(), 0, 0, []
    while place + HEAD.size <= len(content):
        offset, size, count = HEAD.unpack_from(content, place)
        if offset < 0:
            synced = max(synced, size)
        elif place + HEAD.size + count <= len(content):
            writes.append((place, offset, size, count))
        place += HEAD.size + count
    return [(offset, size, content[at + HEAD.size : at + HEAD.size + count]) for at, offset, size, count in writes if at >= synced]


class Machine:
    def __init__(self, folder, data):
        self.folder, self.data, self.seconds = folder, data, dict.fromkeys(CONTROLS, 0)
        folder.mkdir(parents=True)
        (folder / "controls").write_bytes(bytes(8 * len(CONTROLS)))
        library = folder.parent / "machine.so"
        if not library.exists():
            subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True)
        self.environment = {"LD_PRELOAD": str(library), "MACHINE_FOLDER": str(folder)}

    def set(self, control, seconds):
        """How far the "wall" or "monotonic" clock is ahead, or how long a "sync" takes."""
        self.seconds[control] = seconds
        with open(self.folder / "controls", "r+b") as file:
            file.seek(8 * CONTROLS.index(control))
            file.write(struct.pack("q", int(seconds * 1e9)))

    def forget_writes(self, node_folder):
        for log in self.folder.glob(f"undo-{node_folder}+*"):
            log.unlink()

    def lose_unsynced_writes(self, draw):
        """With its processes dead. Each file loses all of them, or by the draw only the newest. Returns how many were lost."""
        lost = 0
        for log in sorted(self.folder.glob("undo-*")):
            path, writes = self.data / log.name.removeprefix("undo-").replace("+", "/"), unsynced_writes(log)
            log.unlink()
            if writes and path.is_file():
                with open(path, "r+b") as file:
                    for offset, size, old in reversed(writes[draw.choice([0, 0, draw.randrange(len(writes))]) if draw else 0 :]):
                        file.seek(offset)
                        file.write(old)
                        file.truncate(size)
                        lost += 1
        return lost
