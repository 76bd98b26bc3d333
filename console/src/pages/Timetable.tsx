// The static schedule: who sends what in each slot of a cycle, and when each unit's cycle begins.
import type { Schema } from "../api/types";
import { number, words } from "../format";
import { Panel } from "../parts/Panel";
import { linkTo } from "../route";
import { upTo } from "../up_to";
import type { Host } from "./Host";

type Schedule = Schema<"Schedule">;

/** A row for each sender, or more than one where its slots overlap. */
function rowsOf(slots: Schedule["slots"]) {
  const rows: { sender: string; slots: Schedule["slots"] }[] = [];
  for (const slot of slots) {
    const row = rows.find(
      (one) => one.sender === slot.sender && one.slots.at(-1)!.to_us <= slot.from_us,
    );
    if (row) row.slots.push(slot);
    else rows.push({ sender: slot.sender, slots: [slot] });
  }
  const senders = rows.map((row) => row.sender);
  return rows.sort((a, b) => senders.indexOf(a.sender) - senders.indexOf(b.sender));
}

export function Timetable({ schedule, host }: { schedule: Schedule; host: Host }) {
  const { cycle_us, slot_us, units } = schedule;
  const starts_us = upTo(Math.round(cycle_us / slot_us)).map((slot) => slot * slot_us);
  const column = (at_us: number) => 2 + Math.floor(at_us / slot_us);
  const rows = rowsOf(schedule.slots);
  const beginning = (at_us: number) =>
    units.filter((unit) => column(unit.phase_us) === column(at_us));
  return (
    <Panel
      title="Schedule"
      class="schedule"
      tools={`One cycle of ${number(cycle_us, 0, 1000)} ms. Dashed: used only while it is undecided`}
    >
      <div class="timetable" style={{ "--slots": starts_us.length }}>
        <div class="times">
          <h3>From its sample</h3>
          {starts_us.map((at_us) => (
            <span>{at_us / 1000} ms</span>
          ))}
        </div>
        {rows.map(({ sender, slots }, index) => (
          <div>
            <h3>{rows[index - 1]?.sender !== sender && words(sender)}</h3>
            {slots.map(({ message, task, receivers, from_us, to_us }) => (
              <span
                class={`slot ${message.includes("takeover") ? "spare" : ""}`}
                style={{ gridColumn: `${column(from_us)} / ${column(to_us)}` }}
                title={`${words(task)}; to ${receivers}`}
              >
                {message.replace(/^\w+ report/, "report").replace("repeated command", "repeat")}
              </span>
            ))}
          </div>
        ))}
        <div class="phases">
          <h3>Units by phase</h3>
          {starts_us.map((at_us) => (
            <span>{beginning(at_us).length}</span>
          ))}
        </div>
        <div>
          <h3>Those on host {host.host}</h3>
          {starts_us.map((at_us) => (
            <span class="units">
              {beginning(at_us)
                .filter((unit) => host.turbines.includes(unit.turbine))
                .map(({ turbine }) => (
                  <a href={linkTo("turbine", turbine)}>{turbine}</a>
                ))}
            </span>
          ))}
        </div>
      </div>
    </Panel>
  );
}
