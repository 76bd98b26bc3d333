#!/usr/bin/env python3
"""A turbine that a Tidal unit controls. It prints what it does, as one JSON object to a line."""

import argparse
import json
import signal
from pathlib import Path

import frames
from assignment import LEARNER_SEAT
from clock import Clock, oscillator_ns
from fence import WATCHDOG_CYCLES, Fence
from disk import NOTHING, Disk, Saved
from port import Port
from proof import Run
from rotor import Rotor
from sample_log import SampleLog
from stop import OVERSPEED, Stop

SECOND_NS = 1_000_000_000
LONGEST_ALONE_NS = 600 * SECOND_NS  # which the replicas' disks have reserved

# How a turbine keeps from using a cycle twice, though it saves only once a second.
LONGEST_UNSAVED_NS = 1.25 * SECOND_NS
SKIPPED_AT_RESTART_NS = 1.5 * SECOND_NS
CEILING_AHEAD_NS = 3600 * SECOND_NS
# How it goes on when its disk does not save.
OVERDUE_WAKES = 4
LONGEST_SAVE_NS = 1.5 * SECOND_NS
LONGEST_UNSAVED_STEP_NS = 60 * SECOND_NS


def log(event, **details):
    print(json.dumps({"event": event, **details}), flush=True)


class Turbine:
    def __init__(self, config, disk):
        self.cycle_ns, self.phase_ns = config["cycle_ns"], config["phase_ns"]
        self.slot_ns = config["slot_ns"]
        self.disk = disk
        saved = disk.on_disk
        self.last_opened = saved.cycle
        self.opened_at_ns = self.woke_at_ns = oscillator_ns()
        self.waiting_wakes, self.waiting_since = 0, saved.cycle  # for a save of a later cycle
        self.restarting = saved is not NOTHING
        self.earlier_lead_ns = saved.lead_ns  # until it has opened a cycle
        self.reserved_until_ns = 0
        self.sampled_on_time = False
        self.clock = Clock(config, self.start_of(saved.ceiling + 1) - oscillator_ns())
        self.port = Port(config, self.clock, saved.assignment)
        self.links = self.port.links
        stop = Stop(log, config, saved.latch)
        run = Run(saved.proven_runs, saved.law_may_hold_stop)
        self.fence = Fence(log, config, stop, run, tuple(saved.durable), saved.locks)
        ride_through_cycles = config["ride_through_ns"] // self.cycle_ns
        saved_by = saved.proven_runs[-1] if saved.proven_runs else 0
        tag = int(config["type"], 16)
        self.samples = SampleLog(ride_through_cycles, self.port.incarnation, saved_by, tag)
        self.rotor = Rotor()
        self.is_shutting_down = False

    def start_of(self, cycle):
        return self.phase_ns + cycle * self.cycle_ns

    def cycle_at(self, oscillator_ns):
        return (self.clock.unit_time_at(oscillator_ns) - self.phase_ns) // self.cycle_ns

    def shut_down(self, *_signal):
        self.is_shutting_down = True

    def run(self):
        if self.restarting:  # The last shutdown's record must not outlast this start.
            self.disk.save_and_wait(self.disk.on_disk._replace(proven_runs=None))
        while not self.is_shutting_down:
            self.recall_lead()
            cycle = self.cycle_at(oscillator_ns())
            self.begin(cycle)
            # Steering in mid-cycle cannot carry the clock back over the start of this one.
            self.listen_until(self.start_of(cycle) + self.cycle_ns // 2)
            self.clock.steer(oscillator_ns(), self.start_of(self.last_opened) - self.lead_to_save())
            self.listen_until(self.start_of(cycle + 1))
            self.close()
        last = self.state(max(self.last_opened, self.disk.asked.cycle))
        run = self.fence.run
        self.disk.save_and_wait(
            last._replace(proven_runs=run.proven, law_may_hold_stop=run.law_may_hold_stop)
        )

    def begin(self, cycle):
        self.links.has_pairs = cycle - self.fence.last_pair <= WATCHDOG_CYCLES
        self.port.send_challenges()
        if self.may_open(cycle) and self.is_covered_by_disk(cycle):
            self.open(cycle)
            return
        self.fence.pass_unopened(self.last_opened + 1)
        if self.rotor.is_overspeeding():
            self.fence.stop.trip(self.last_opened + 1, OVERSPEED)
        for link in self.links.seats():
            self.port.send(link, frames.TIME_ONLY)

    def listen_until(self, unit_ns):
        # Stepping back from the ceiling puts the cycle's end as much as an hour away.
        deadline_ns = min(unit_ns - self.clock.unit_time_at(0), oscillator_ns() + self.cycle_ns)
        for delivery in self.port.receive_until(deadline_ns):
            self.receive(*delivery)

    def receive(self, header, row, seat, arrived_ns, ahead):
        if row.lead_ns % self.cycle_ns:
            return
        if row.kind == frames.VOTE:
            incarnation = frames.incarnation_of(header.incarnation, header.to_unit, row.life)
            self.samples.hear(seat, row.content, incarnation, ahead)
        if seat == LEARNER_SEAT:
            return
        self.raise_lead(row.lead_ns)
        if header.state != frames.COLD and not row.is_unreserved:
            reserved_ns = header.time_ns + row.lead_ns + LONGEST_ALONE_NS
            self.reserved_until_ns = max(self.reserved_until_ns, reserved_ns)
        arrived_in = self.cycle_at(arrived_ns)
        if row.kind == frames.LEAP:
            self.leap(*row.content, arrived_in)
        elif arrived_in == self.fence.cycle:
            self.offer(row.kind, row.content, seat)

    def leap(self, origin, goal, now):
        if origin - 1 <= now <= origin + 4 and now < goal:
            self.raise_lead(self.clock.lead_ns + (goal - origin) * self.cycle_ns)

    def raise_lead(self, lead_ns):
        """No replica can move the time of a running unit."""
        if self.samples.base is None:
            self.clock.lead_ns = max(self.clock.lead_ns, lead_ns)

    def recall_lead(self):
        """If all clocks have restarted, they are beyond the used cycles, and need no lead."""
        behind_ns = self.start_of(self.last_opened) - self.clock.unit_time_at(oscillator_ns())
        if self.clock.state != frames.COLD and behind_ns > SECOND_NS:
            self.raise_lead(self.earlier_lead_ns)

    def lead_to_save(self):
        return max(self.clock.lead_ns, self.earlier_lead_ns)

    def offer(self, kind, content, sender):
        if kind == frames.VOTE and content.ballot and content.run == self.samples.run:
            self.fence.offer(content.ballot, sender)
        elif kind == frames.SAFE_STOP:
            self.fence.offer_safe_stop(content[0])

    def may_open(self, cycle):
        if self.clock.state == frames.COLD or cycle <= self.last_opened:
            return False
        if self.start_of(cycle) > self.reserved_until_ns:
            return False
        return (
            not self.restarting
            or (cycle - self.last_opened) * self.cycle_ns > SKIPPED_AT_RESTART_NS
        )

    def is_covered_by_disk(self, cycle):
        """If the cycle must be saved first, asks for that."""
        saved = self.disk.on_disk.cycle
        is_beyond = (cycle - saved) * self.cycle_ns > LONGEST_UNSAVED_NS
        waited = self.waiting_wakes if saved == self.waiting_since else 0
        self.waiting_wakes, self.waiting_since = (waited + 1 if is_beyond else 0), saved
        if not is_beyond or cycle <= self.last_opened + 4:
            return True
        self.save(cycle)
        by_oscillator = self.last_opened + (oscillator_ns() - self.opened_at_ns) // self.cycle_ns
        return (
            waited >= OVERDUE_WAKES
            and self.clock.state == frames.SYNCHRONIZED
            and (cycle - max(by_oscillator, saved)) * self.cycle_ns <= LONGEST_UNSAVED_STEP_NS
        )

    def open(self, cycle):
        if self.restarting:
            self.fence.epoch, self.restarting = 10 * cycle, False  # above every earlier epoch
        self.last_opened, self.opened_at_ns, self.earlier_lead_ns = cycle, oscillator_ns(), 0
        self.fence.open(cycle)
        if self.rotor.is_overspeeding():
            self.fence.stop.trip(cycle, OVERSPEED)
        self.sample(cycle)
        late_ns = self.clock.unit_time_at(oscillator_ns()) - self.start_of(cycle)
        self.sampled_on_time = late_ns <= 2 * self.slot_ns
        log(
            "opened",
            cycle=cycle,
            late_us=late_ns // 1000,
            synchronized=self.clock.state == frames.SYNCHRONIZED,
        )

    def sample(self, cycle):
        now_ns = oscillator_ns()
        hears = [link.heard_within(2 * self.cycle_ns, now_ns) for link in self.links.assigned()]
        measurements = self.rotor.measure()
        failing = self.waiting_wakes * self.cycle_ns > LONGEST_SAVE_NS
        entry = frames.pack_entry_start(cycle, measurements, self.fence)
        sample = frames.pack_sample_start(cycle, measurements, self.fence, hears, failing)
        self.samples.append(cycle, entry, self.fence.stop.latch.recoverable)
        if self.samples.base is None:
            self.links.learner = None
        for seat, link in enumerate(self.links.seats()):
            for kind, fields in self.samples.messages_for(seat, sample):
                self.port.send(link, kind, fields, self.samples.copies_for(seat))

    def close_poll(self):
        self.fence.close(self.sampled_on_time)
        pair = self.fence.pair
        self.samples.close(pair, self.fence.conduct())
        if pair:
            self.fence.durable = max(self.fence.durable, self.samples.saved_by_pair(pair.generation))
            if (seat := self.links.follow(pair)) is not None:
                self.samples.seat_learner(seat)

    def close(self):
        slept_ns = oscillator_ns() - self.woke_at_ns
        self.woke_at_ns += slept_ns
        is_one_cycle = self.fence.cycle and slept_ns <= self.cycle_ns + self.clock.bound_ns
        self.fence.stop.pass_time(min(slept_ns, self.cycle_ns) if is_one_cycle else slept_ns)
        if self.fence.cycle:
            self.close_poll()
        if self.fence.obeys():
            self.rotor.obey(self.fence.command, self.cycle_ns / SECOND_NS)
        else:
            self.rotor.stop(self.cycle_ns / SECOND_NS)
        asked = self.disk.asked
        due = (self.last_opened - asked.cycle) * self.cycle_ns >= SECOND_NS
        if self.links.assignment.since != asked.assignment[0]:
            log("assigned", cycle=self.last_opened, hosts=self.links.assignment.hosts)
            due = True
        if self.fence.locks != asked.locks:
            log("locks", cycle=self.last_opened, holders=self.fence.locks.holders)
            due = True
        if due or (self.fence.stop.latch, self.lead_to_save()) != (tuple(asked.latch), asked.lead_ns):
            self.save(max(self.last_opened, asked.cycle))

    def save(self, cycle):
        self.disk.save(self.state(cycle))

    def state(self, cycle):
        ceiling = cycle + CEILING_AHEAD_NS // self.cycle_ns
        latch, durable, locks = self.fence.stop.latch, self.fence.durable, self.fence.locks
        return Saved(cycle, ceiling, latch, durable, self.links.assignment, locks, self.lead_to_save())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path, help="the output of `tidal keys turbine`")
    parser.add_argument("disk", type=Path, help="the file to keep across restarts")
    arguments = parser.parse_args()
    turbine = Turbine(json.loads(arguments.config.read_text()), Disk(arguments.disk))
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGPWR:
        signal.signal(number, turbine.shut_down)
    turbine.run()


if __name__ == "__main__":
    main()
