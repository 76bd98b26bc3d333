"""A client registers the nodes that it uses often (OPC 10000-4, RegisterNodes), and uses the ids
that the bridge gave it. Read and Write take them. So must Call, here Farm/Stop, and
CreateMonitoredItems. With --control it uses the plain ids."""

import time

from _array import farm, run
from _bridge import bridge

FIND = "let ids = ['Turbine/0/Run', 'Farm', 'Farm/Stop'].map((path) => session.id(path));"
REGISTER = "ids = await session.registerNodes(ids);"
USE = """
const item = { nodeId: ids[0], attributeId: 13 };
const call = { objectId: ids[1], methodId: ids[2], inputArguments: [] };
const options = { requestedPublishingInterval: 100, publishingEnabled: true };
const subscription = await session.createSubscription2(options);
return {
  read: (await session.read(item)).statusCode.name,
  monitor: (await subscription.monitor(item, { queueSize: 1 }, 2)).statusCode.name,
  stop: (await session.call(call)).statusCode.name,
};"""


def case(control):
    with farm(2) as it:
        it.log_in("scada", "operator")
        with bridge(it.folder, ["--dir", it.array.run], "scada") as client:
            got = client("run", FIND + REGISTER * (not control) + USE)
            time.sleep(0.3)
            return {got[each] for each in ("read", "monitor", "stop")} != {
                "Good"
            }, f"{got}; run: {[row['run'] for row in it.rows()]}"


run(case)
