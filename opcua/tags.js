// What a client sees of a turbine and of the farm: one line for each variable and each method.
//
// `read` takes a value from a frame of the live stream, and gives null if there is none. `write`
// and `call` give an order for `Orders`. A value that is `measured` changes in every frame, and is
// passed on only once in each period.
import { DataType, makeEUInformation } from "node-opcua";

const { Boolean, Double, Int32, String } = DataType;

// The codes are those of UNECE Recommendation 20. `per` is how many of the gateways' units make one.
const unit = (code, symbol, name, per) => ({
  information: makeEUInformation(code, symbol, name),
  per,
});
const kilowatt = unit("KWT", "kW", "kilowatt", 1e3);
const megawatt = unit("MAW", "MW", "megawatt", 1e6);
const metrePerSecond = unit("MTS", "m/s", "metre per second", 1e3);
const radianPerSecond = unit("2A", "rad/s", "radian per second", 1e6);
const degree = unit("DD", "°", "degree", 1e3);

const analog = (unit, range) => ({ type: Double, unit, range });

const typeOf = ({ types = [] }, turbine) =>
  types.find((type) =>
    type.turbines.some(({ first, last }) => first <= turbine && turbine <= last),
  );
const ratingsOf = (summary, turbine) => typeOf(summary, turbine)?.ratings ?? summary.ratings;
const ratedPowerOf = ({ rated_w, ratings, turbines }) => rated_w ?? ratings.power_w * turbines;

const byRatings = (unit, range) =>
  analog(unit, (summary, turbine) => range(ratingsOf(summary, turbine)));
const powerOfOne = byRatings(kilowatt, (ratings) => [0, ratings.power_w]);
const powerOfAll = analog(megawatt, (summary) => [0, ratedPowerOf(summary)]);

/** The farm's range covers that of every type. */
const flow = analog(metrePerSecond, (summary, turbine) => {
  const type = typeOf(summary, turbine);
  const cutOuts_m_s = (type ? [type] : (summary.types ?? [])).map((one) => one.ratings.cut_out_m_s);
  const most_mm_s = Math.max(6000, 1500 * Math.max(0, ...cutOuts_m_s));
  return [-most_mm_s, most_mm_s];
});

const column = (name) => (frame, turbine) => frame.turbines[name][turbine];

/** A frame's lists prove nothing of a turbine that its gateway does not hear, or does not have. */
const ifHeard = (read) => (frame, turbine) =>
  (frame.turbines.condition[turbine] ?? "stale") === "stale" ? null : read(frame, turbine);

/** A frame lists stops only of turbines whose samples arrive. */
const ifMeasured = (read) => (frame, turbine) =>
  frame.turbines.condition[turbine] === "silent" ? null : ifHeard(read)(frame, turbine);

const indexes = new WeakMap(); // by the list of a frame

/** Each turbine asks each list, and a whole farm may be in it. */
function entryIn(list, turbine) {
  if (!indexes.has(list)) {
    indexes.set(list, new Map(list.map((entry) => [entry.turbine ?? entry, entry])));
  }
  return indexes.get(list).get(turbine);
}

const isIn = (list, turbine) => !!list && entryIn(list, turbine) !== undefined;

/** One replica that is cut off may miss a lock, and so may a unit that has just cold-started. */
function isLocked(frame, turbine) {
  if (frame.turbines.run[turbine] === null) return null;
  if (isIn(frame.locked, turbine)) return true;
  return !frame.locked || isIn(frame.awaiting_locks, turbine) ? null : false;
}

const setpoint = (name) => ({
  read: column(name),
  write: (value, turbines) => ({
    path: "/setpoints",
    body: { turbines, [name]: value },
    expires: true,
    isStop: value === false,
  }),
});

const restart = (turbines) => ({ path: "/restart", body: { turbines }, expires: true });

const unlock = (turbines, holder, reason) => ({
  path: "/unlock",
  body: { turbines, holder, reason },
  isUnlock: true,
});

export const turbineTags = {
  State: { type: String, about: "What it is doing, as on every screen", read: column("state") },
  Power: { ...powerOfOne, about: "Electrical power", measured: true, read: column("power_w") },
  Flow: { ...flow, about: "The water's speed", measured: true, read: column("flow_mm_s") },
  RotorSpeed: {
    ...byRatings(radianPerSecond, (ratings) => [0, ratings.speed_urad_s]),
    about: "The rotor's speed",
    measured: true,
    read: column("speed_urad_s"),
  },
  Pitch: {
    ...analog(degree, () => [0, 90_000]),
    about: "The blades' angle",
    measured: true,
    read: column("pitch_mdeg"),
  },
  PowerLimit: { ...powerOfOne, about: "Setpoint: its own derate", ...setpoint("power_limit_w") },
  SpeedLimit: {
    ...byRatings(radianPerSecond, (ratings) => [ratings.lowest_speed_urad_s, ratings.speed_urad_s]),
    about: "Setpoint: the highest speed of the rotor",
    ...setpoint("speed_limit_urad_s"),
  },
  Run: { type: Boolean, about: "Setpoint: false stops it", ...setpoint("run") },
  Revision: { type: Int32, about: "Counts the changes of its setpoints", read: column("revision") },
  StopCause: {
    type: String,
    about: "Why it needs a restart, or `none`",
    read: ifMeasured((frame, turbine) => entryIn(frame.stops, turbine)?.cause ?? "none"),
  },
  Locked: {
    type: Boolean,
    about: "It has a maintenance lock",
    read: ifHeard(isLocked),
  },
  Replicas: {
    type: Int32,
    about: "How many of its three replicas are reintegrated",
    read: ifHeard(column("whole_replicas")),
  },
};

const reason = { name: "Reason", type: String, about: "Why, for the audit trail" };

export const turbineMethods = {
  Restart: { about: "Releases a latched safe stop", call: restart },
  Lock: {
    about: "Stops it, and keeps it from starting. This is no physical isolation",
    takes: [reason],
    call: (turbines, reason) => ({ path: "/lock", body: { turbines, reason }, isStop: true }),
  },
  Unlock: {
    about: "Removes the caller's lock, and starts nothing",
    call: unlock,
  },
  RemoveLock: {
    about: "Removes another's lock. For engineers",
    takes: [{ name: "Holder", type: String, about: "Whose" }, reason],
    call: unlock,
  },
};

const count = (about, read) => ({ type: Int32, about, read });

const exportLimit = (body) => ({ path: "/export-limit", body, namesPrevious: true });

/** Without a limit, the rated power is all that limits the farm. */
function exportLimitOf({ export_limit: limit, summary }) {
  if (!limit || limit.state === "unknown") return null;
  return limit.limit_w ?? ratedPowerOf(summary);
}

/** A total leaves out the turbines that are stale, so it is Uncertain while any is. */
export const farmTags = {
  Power: {
    ...powerOfAll,
    about: "The sum over the turbines",
    measured: true,
    isTotal: true,
    read: (frame) => frame.summary.power_w,
  },
  Flow: {
    ...flow,
    about: "The mean",
    measured: true,
    isTotal: true,
    read: (frame) => frame.flow_mm_s,
  },
  Generating: {
    ...count("Turbines that generate", (frame) => frame.summary.states.generating ?? 0),
    isTotal: true,
  },
  Stopped: {
    ...count("Turbines that need a restart", (frame) => frame.summary.stopped),
    isTotal: true,
  },
  ExportLimit: {
    ...powerOfAll,
    about: "Setpoint: the most that the farm may export. Its rated power, if there is no limit",
    read: exportLimitOf,
    write: (limit_w) => exportLimit({ limit_w }),
  },
  ExportState: {
    type: String,
    about: "off, ramping, limited or unknown",
    read: (frame) => frame.export_limit?.state,
  },
  InService: count("Turbines that are not retired", (frame) => frame.summary.turbines),
  Stale: count("Turbines without current measurements", (frame) => frame.summary.stale),
  HighAlarms: count("Current alarms of high priority", (frame) => frame.alarms?.high),
  UnacknowledgedAlarms: count("Of any priority", (frame) => frame.alarms?.unacknowledged),
};

export const farmMethods = {
  Restart: { about: "Releases every latched safe stop", call: restart },
  SetExportLimit: {
    about: "Sets the export limit, and how fast to go there",
    takes: [
      { name: "Limit", type: Double, about: "MW" },
      { name: "Ramp", type: Double, about: "MW a minute" },
    ],
    call: (_, limit_mw, ramp_mw_min) =>
      exportLimit({
        limit_w: Math.round(limit_mw * 1e6),
        ramp_w_s: Math.round((ramp_mw_min * 1e6) / 60),
      }),
  },
  LiftExportLimit: {
    about: "Removes the export limit",
    call: () => exportLimit({ limit_w: null }),
  },
  Stop: {
    about: "Stops every turbine",
    call: (turbines) => turbineTags.Run.write(false, turbines),
  },
};
