// The signals that turbines declare, as variables like Turbine/7/Signals/gear_oil. The live stream
// does not carry them, so they are fetched once in each period.
// @ts-check
import { setImmediate as nextTurn } from "node:timers/promises";
import { DataType, makeEUInformation, Range, StatusCodes } from "node-opcua";

/** @typedef {import("node-opcua").StatusCode} StatusCode */
/** @typedef {import("node-opcua").Namespace} Namespace */
/** @typedef {{ name: string, unit: string, min: number, max: number }} Declared */
/** @typedef {{ turbine: number, type: number, values?: (number | null)[], not_good?: Record<string, string> }} OfTurbine */
/** @typedef {{ utc_ms: number, types: Declared[][], turbines: OfTurbine[] }} Answer */

/** @type {Record<string, StatusCode>} */
const statuses = {
  good: StatusCodes.Good,
  stale: StatusCodes.UncertainNoCommunicationLastUsableValue,
  out_of_range: StatusCodes.UncertainEngineeringUnitsExceeded,
  jumped: StatusCodes.UncertainSensorNotAccurate,
  stuck: StatusCodes.UncertainSensorNotAccurate,
  invalid: StatusCodes.BadSensorFailure,
  missing: StatusCodes.BadWaitingForInitialData,
};

/**
 * A value that is too large for its scale comes as null, whatever its quality.
 * @param {number | null} value
 */
function statusOf(value, quality = "good") {
  const status = statuses[quality] ?? StatusCodes.Bad;
  return value === null && !status.isBad() ? StatusCodes.BadOutOfRange : status;
}

/** @param {string} text A unit is any text, so it has no standard code. */
const unitOf = (text) => Object.assign(makeEUInformation("", text, text), { unitId: -1 });

class SignalVariable {
  /** @type {number | null} */
  #value = null;
  /** @type {StatusCode | undefined} */
  #status;
  #declared = "";

  /** @param {Namespace} namespace @param {import("node-opcua").BaseNode} folder @param {string} name */
  constructor(namespace, folder, name) {
    this.node = namespace.addAnalogDataItem({
      nodeId: `s=${folder.nodeId.value}/${name}`,
      browseName: name,
      componentOf: folder,
      dataType: DataType.Double,
      accessLevel: "CurrentRead",
      userAccessLevel: "CurrentRead",
      minimumSamplingInterval: 0,
      engineeringUnits: unitOf(""),
      engineeringUnitsRange: { low: 0, high: 0 },
      acceptValueOutOfRange: true,
    });
  }

  /** @param {Declared} signal */
  declare({ unit, min, max }) {
    const declared = `${min} ${max} ${unit}`;
    if (declared === this.#declared) return;
    this.#declared = declared;
    /** @param {string} name @param {object} value */
    const set = (name, value) =>
      this.node
        .getPropertyByName(name)
        ?.setValueFromSource({ dataType: DataType.ExtensionObject, value });
    set("EngineeringUnits", unitOf(unit));
    set("EURange", new Range({ low: min, high: max }));
  }

  /** @param {number | null} value @param {StatusCode} status @param {number} utc_ms */
  set(value, status, utc_ms) {
    const shown = status.isBad() ? null : value;
    if (shown === this.#value && status === this.#status) return;
    [this.#value, this.#status] = [shown, status];
    const dataType = shown === null ? DataType.Null : DataType.Double;
    this.node.setValueFromSource({ dataType, value: shown }, status, new Date(utc_ms));
  }
}

export class DeclaredSignals {
  #namespace;
  /** @type {Map<number, Map<string, SignalVariable>>} */
  #variables = new Map(); // by turbine, and then by name

  /** @param {Namespace} namespace */
  constructor(namespace) {
    this.#namespace = namespace;
  }

  /**
   * Makes the nodes that an answer of /signals needs, which takes a while in a large farm.
   * @param {Answer} answer
   */
  async learn({ types, turbines }) {
    let hasAdded = false;
    for (const { turbine, type } of turbines) {
      const known = this.#variables.get(turbine) ?? new Map();
      const added = (types[type] ?? []).filter(({ name }) => !known.has(name));
      const folder = added.length > 0 && this.#folderOf(turbine);
      if (!folder) continue;
      for (const { name } of added) {
        const variable = new SignalVariable(this.#namespace, folder, name);
        known.set(name, variable);
        variable.set(null, StatusCodes.BadWaitingForInitialData, Date.now());
      }
      this.#variables.set(turbine, known);
      hasAdded = true;
      await nextTurn();
    }
    return hasAdded;
  }

  /**
   * A signal that is no longer declared keeps its node, since clients may be subscribed to it.
   * @param {Answer} answer
   */
  update({ utc_ms, types, turbines }) {
    const listed = new Map(turbines.map((one) => [one.turbine, one]));
    for (const [turbine, variables] of this.#variables) {
      const { type = -1, values, not_good = {} } = listed.get(turbine) ?? {};
      const left = new Set(variables.values());
      types[type]?.forEach((signal, index) => {
        const variable = variables.get(signal.name);
        if (!variable || !left.delete(variable)) return;
        variable.declare(signal);
        if (!values) return variable.set(null, StatusCodes.BadNoCommunication, utc_ms);
        const value = values[index] ?? null;
        variable.set(value, statusOf(value, not_good[index]), utc_ms);
      });
      for (const variable of left) variable.set(null, StatusCodes.BadOutOfService, utc_ms);
    }
  }

  /** @param {number} utc_ms */
  markStale(utc_ms) {
    for (const variables of this.#variables.values()) {
      for (const one of variables.values()) one.set(null, StatusCodes.BadNoCommunication, utc_ms);
    }
  }

  /**
   * Null while the turbine itself has no node yet.
   * @param {number} turbine
   */
  #folderOf(turbine) {
    /** @param {string} path */
    const find = (path) => this.#namespace.findNode(`s=${path}`);
    const parent = find(`Turbine/${turbine}`);
    const options = { nodeId: `s=Turbine/${turbine}/Signals`, browseName: "Signals" };
    return (
      parent &&
      (find(`Turbine/${turbine}/Signals`) ??
        this.#namespace.addObject({ ...options, componentOf: parent }))
    );
  }
}

/**
 * Calls of the result fetch the signals from the gateway of a frame, if they are due.
 * @param {DeclaredSignals} signals
 * @param {number} period_ms
 * @param {(url: string) => Promise<{ status: number, body: Answer }>} fetchAt
 * @returns {(frame: { utc_ms: number }, url: string) => Promise<void>}
 */
export function signalFollower(signals, period_ms, fetchAt) {
  let due_ms = 0;
  let isFetching = false;
  let failures = 0;
  return async (frame, url) => {
    if (isFetching || performance.now() < due_ms) return;
    isFetching = true;
    due_ms = performance.now() + period_ms;
    const { status, body } = await fetchAt(url);
    // The stream moves on from a gateway that has died, so one failure is tried again at once.
    failures = status === 200 ? 0 : failures + 1;
    if (failures > 1) signals.markStale(frame.utc_ms);
    // While nodes were being made, the values have grown old.
    if (failures === 1 || (status === 200 && (await signals.learn(body)))) due_ms = 0;
    else if (status === 200) signals.update(body);
    isFetching = false;
  };
}
