// The nodes that clients browse, made from the tables in tags.js, and their values.
//
// A value comes only from the live stream, never from a write, so what a client reads is what the
// unit has decided. A node's id has the turbine's number and not its name, which can be changed.
import { AttributeIds, DataType, Range, StatusCodes, VariantArrayType } from "node-opcua";
import { DeclaredSignals } from "./signals.js";
import { farmMethods, farmTags, turbineMethods, turbineTags } from "./tags.js";

export const namespace_uri = "urn:tidal:farm";

const frame_period_ms = 100;

// More than two gateways' clocks should differ by.
const largest_slip_ms = 5000;

// The ranges of OPC 10000-4, 6.6.2.4.2.
const service_levels = { no_data: 1, least_degraded: 2, most_degraded: 199, healthy: 255 };

function statusOfTotal({ measured }, { summary, turbines }) {
  if (summary.stale === summary.turbines) return StatusCodes.BadNoCommunication;
  const isUnknown = (power_w, turbine) => power_w === null && turbines.state[turbine] !== "retired";
  const isPartial = summary.stale > 0 || (measured && turbines.power_w.some(isUnknown));
  return isPartial ? StatusCodes.UncertainSubNormal : StatusCodes.Good;
}

function rangeOf(tag, summary, turbine) {
  const [low, high] = tag.range(summary, turbine).map((end) => end / tag.unit.per);
  return { low, high };
}

/** All that the ranges depend on. */
const sizeOf = ({ turbines, ratings, rated_w, types }) =>
  JSON.stringify([turbines, ratings, rated_w, types]);

class Variable {
  #value;
  #status;

  constructor(node, tag, turbine) {
    Object.assign(this, { node, tag, turbine });
  }

  /** A change of quality never waits for the period. */
  update(frame, isDue) {
    const { tag, turbine } = this;
    const value = tag.read(frame, turbine) ?? null;
    if (value === null) {
      const isRetired = frame.turbines.state[turbine] === "retired";
      const status = isRetired ? StatusCodes.BadOutOfService : StatusCodes.BadNoCommunication;
      return this.setBad(status, frame.utc_ms);
    }
    const status = tag.isTotal ? statusOfTotal(tag, frame) : StatusCodes.Good;
    if (status.isBad()) return this.setBad(status, frame.utc_ms);
    if (status === this.#status && (value === this.#value || (tag.measured && !isDue))) return;
    this.#value = value;
    this.#status = status;
    const age_ms = (tag.measured && frame.turbines.age_ms[turbine]) || 0;
    this.node.setValueFromSource(
      { dataType: tag.type, value: tag.unit ? value / tag.unit.per : value },
      status,
      new Date(frame.utc_ms - age_ms),
    );
  }

  fitRange(summary) {
    const property = this.tag.unit && this.node.getPropertyByName("EURange");
    if (!property) return;
    const [shown, range] = [
      property.readValue().value.value,
      rangeOf(this.tag, summary, this.turbine),
    ];
    if (shown.low === range.low && shown.high === range.high) return;
    property.setValueFromSource({ dataType: DataType.ExtensionObject, value: new Range(range) });
  }

  setBad(status, utc_ms) {
    if (status === this.#status) return;
    this.#status = status;
    this.node.setValueFromSource({ dataType: DataType.Null }, status, new Date(utc_ms));
  }
}

export class Farm {
  #namespace;
  #give;
  #period_ms;
  #turbineType;
  #folder;
  #variables = new Map(); // by node id
  #turbineOf = new Map(); // by object; undefined for the farm
  #turbineCount = 0;
  #frame;
  #received_ms; // of that frame, by the steady clock
  #isStale = false;
  #due_ms = 0;

  /** `give(session, order)` answers with a status code. */
  constructor(addressSpace, frame, { period_ms, give }) {
    this.#namespace = addressSpace.registerNamespace(namespace_uri);
    this.signals = new DeclaredSignals(this.#namespace);
    this.#give = give;
    this.#period_ms = period_ms;
    this.#frame = frame;
    this.#received_ms = performance.now();

    const farmType = this.#addType("FarmType", farmTags, farmMethods);
    this.#turbineType = this.#addType("TurbineType", turbineTags, turbineMethods);
    const farm = this.#namespace.addObject({
      nodeId: "s=Farm",
      browseName: "Farm",
      organizedBy: addressSpace.rootFolder.objects,
      typeDefinition: farmType,
    });
    this.#addMembers(farm, farmTags, farmMethods);
    this.#folder = this.#namespace.addFolder(addressSpace.rootFolder.objects, {
      nodeId: "s=Turbines",
      browseName: "Turbines",
    });
  }

  get turbineCount() {
    return this.#turbineCount;
  }

  addTurbine(name) {
    const turbine = this.#turbineCount++;
    const object = this.#namespace.addObject({
      nodeId: `s=Turbine/${turbine}`,
      browseName: name ?? `${turbine}`,
      description: `Turbine ${turbine}`,
      organizedBy: this.#folder,
      typeDefinition: this.#turbineType,
    });
    this.#addMembers(object, turbineTags, turbineMethods, turbine);
  }

  /** The folder finds its children by their names, so all that change leave it meanwhile. */
  rename(names) {
    const nameOf = (turbine) => names[turbine] ?? `${turbine}`;
    const renamed = [...this.#turbineOf].filter(
      ([object, turbine]) => turbine !== undefined && object.browseName.name !== nameOf(turbine),
    );
    const inFolder = { referenceType: "Organizes", isForward: false, nodeId: this.#folder.nodeId };
    for (const [object] of renamed) object.removeReference({ ...inFolder });
    for (const [object, turbine] of renamed) {
      object.browseName.name = nameOf(turbine);
      object.setDisplayName(nameOf(turbine));
      object.addReference({ ...inFolder });
    }
  }

  update(frame) {
    // Either this machine was suspended, or the gateway's clock was stepped. A historian must not
    // draw a line across that.
    if (Math.abs(frame.utc_ms - this.#gatewayTime_ms) > largest_slip_ms) this.markStale();
    if (sizeOf(frame.summary) !== sizeOf(this.#frame.summary)) {
      for (const variable of this.#variables.values()) variable.fitRange(frame.summary);
    }
    const now_ms = performance.now();
    this.#frame = frame;
    this.#received_ms = now_ms;
    this.#isStale = false;
    const isDue = now_ms >= this.#due_ms;
    if (isDue) this.#due_ms = now_ms + this.#period_ms - frame_period_ms / 2;
    for (const variable of this.#variables.values()) variable.update(frame, isDue);
  }

  /** A gap is dated by the same clock as the values around it, which is not this machine's. */
  get #gatewayTime_ms() {
    return this.#frame.utc_ms + (performance.now() - this.#received_ms);
  }

  markStale() {
    this.#isStale = true;
    const utc_ms = this.#gatewayTime_ms;
    this.signals.markStale(utc_ms);
    for (const variable of this.#variables.values())
      variable.setBad(StatusCodes.BadNoCommunication, utc_ms);
  }

  /** Of two bridges that lack turbines, the one that lacks fewer has the higher level. */
  get serviceLevel() {
    const { no_data, least_degraded, most_degraded, healthy } = service_levels;
    const { stale, turbines } = this.#frame.summary;
    if (this.#isStale || stale === turbines) return no_data;
    if (stale === 0) return healthy;
    return Math.max(least_degraded, Math.floor(most_degraded * (1 - stale / turbines)));
  }

  /** Takes the place of the stack's Write, which would show a value that no unit has taken. */
  async write(session, { nodeId, attributeId, indexRange, value: written }) {
    const { tag, turbine } = this.#variables.get(nodeId.toString()) ?? {};
    if (!this.#namespace.addressSpace.findNode(nodeId)) return StatusCodes.BadNodeIdUnknown;
    if (!tag?.write || attributeId !== AttributeIds.Value) return StatusCodes.BadNotWritable;
    if (indexRange?.isDefined() || !written.statusCode.isGood()) {
      return StatusCodes.BadWriteNotSupported;
    }
    const { dataType, arrayType, value } = written.value;
    if (dataType !== tag.type || arrayType !== VariantArrayType.Scalar) {
      return StatusCodes.BadTypeMismatch;
    }
    const inGatewayUnits = tag.unit ? Math.round(value * tag.unit.per) : value;
    return this.#give(session, tag.write(inGatewayUnits, this.#addressed(turbine)));
  }

  #addressed(turbine) {
    if (turbine !== undefined) return [turbine];
    return this.#frame.turbines.state.flatMap((state, id) => (state === "retired" ? [] : [id]));
  }

  #addType(name, tags, methods) {
    const type = this.#namespace.addObjectType({ nodeId: `s=${name}`, browseName: name });
    const rule = { modellingRule: "Mandatory" };
    for (const [name, tag] of Object.entries(tags)) this.#addVariable(type, name, tag, rule);
    for (const [name, method] of Object.entries(methods)) this.#addMethod(type, name, method, rule);
    return type;
  }

  #addMembers(object, tags, methods, turbine) {
    for (const [name, tag] of Object.entries(tags)) {
      const node = this.#addVariable(object, name, tag, {}, turbine);
      this.#variables.set(node.nodeId.toString(), new Variable(node, tag, turbine));
    }
    for (const [name, method] of Object.entries(methods)) this.#addMethod(object, name, method);
    this.#turbineOf.set(object, turbine);
  }

  #addVariable(parent, name, tag, more, turbine) {
    const accessLevel = tag.write ? "CurrentRead | CurrentWrite" : "CurrentRead";
    const options = {
      ...memberOf(parent, name, tag.about),
      ...more,
      componentOf: parent,
      dataType: tag.type,
      accessLevel,
      userAccessLevel: accessLevel,
      minimumSamplingInterval: 0,
    };
    if (!tag.unit) return this.#namespace.addVariable(options);
    return this.#namespace.addAnalogDataItem({
      ...options,
      engineeringUnits: tag.unit.information,
      engineeringUnitsRange: rangeOf(tag, this.#frame.summary, turbine),
      acceptValueOutOfRange: true,
    });
  }

  #addMethod(parent, name, { about, takes = [], call }, more = {}) {
    const method = this.#namespace.addMethod(parent, {
      ...memberOf(parent, name, about),
      ...more,
      inputArguments: takes.map(({ name, type, about }) => ({
        name,
        dataType: type,
        description: about,
      })),
    });
    // A client names an object, and its method or its type's. The stack lets it name any other too.
    method.bindMethod(async (inputs, { object, session }) => {
      if (!this.#turbineOf.has(object) || ![object, object.typeDefinitionObj].includes(parent)) {
        return { statusCode: StatusCodes.BadMethodInvalid };
      }
      const turbine = this.#turbineOf.get(object);
      const order = call(this.#addressed(turbine), ...inputs.map(({ value }) => value));
      const isForAll = turbine === undefined && order.body.turbines;
      if (isForAll) order.farmSize = this.#frame.turbines.state.length;
      return { statusCode: await this.#give(session, order) };
    });
  }
}

const memberOf = (parent, name, description) => ({
  nodeId: `s=${parent.nodeId.value}/${name}`,
  browseName: name,
  description,
});
