# Devices that are silent, or refuse the safe state

## A silent unit behind a shared gateway

A gateway to a serial line serves one request at a time. With one unit dead, Tidal's retries took 94% of its time, and the unit beside it went stale ([SHORE-5](bugs/shore-5.md)). When the mock waited
only once a second, the neighbour ran on. These options were reasoned, and the last of each was built.

**When to pause.** After any failure: one lost reply would then stop a turbine that is waiting to be driven again. Whenever the turbine has stopped: a refused connection costs nobody anything, and a pause would only
delay its recovery. So a call is spared only if no demands come, it has failed for as long as it takes to latch a stop, and its last failure took 20 ms or more. The pause is twelve times that, and at most 2 s.

**Several silent units.** With a pause each, two tries sometimes follow each other, and the neighbour waits 160 ms. One queue for the whole plant would take a minute to find a hundred devices after a switch
had failed. So the queue is for each address and port, with turns half a second apart. Tidal cannot know what an owner's drivers share, so those only pause.

We had also missed that exceptions 10 and 11 are silence. A poll went on to ask for each of its blocks, and the safe state for each of its points, at 80 ms apiece.

**That was not enough.** The dead unit's share of the gateway fell from 94% to 16%, and a restart now helped, but the neighbour still stopped. We had guessed that it would outlast the 200 ms in which the other turbine stops.
Its poll and its demand are three requests, and each waited 80 ms. So when a gateway itself says that it cannot reach a unit, the pauses begin after the second silent request, though demands still come.

**What is left.** A gateway that waits much longer than 80 ms, or two units that die at one moment,
can therefore still stop a neighbour once. A restart then helps, if the gateway's timeout is short enough.

## A refused safe state

The safe state was written point by point, so that it left torque and brake alone. A PLC that takes only whole blocks refused it for ever, and the alarm then barred the demands that could have ended it ([SHORE-6](bugs/shore-6.md)).

Writing the whole block needs values for torque and brake. The last demand may be old, and there is none after a restart, so the driver reads the block and changes only the safe points. It uses the last demand only if the block
cannot be read. That cures Modbus. For any driver, a rotor at rest now also gets its demand if failed writes are the only alarm. We did not allow that for every alarm, since with a doubtful speed the demand would set the brake.

## Drivers without safe values

They are refused ([FEATHER-1](bugs/feather-1.md)). We meant to raise the header's version, but the last release refuses any version but 1, so no driver could have been deployed ahead of the upgrade.
`tidal init` may run where a driver's own libraries are absent, so it looks for the function's name in the file, and loads nothing.

`FilesDriver.ThatCannotWriteSafeValuesIsRefusedEverywhere` replaces `ThatCannotWriteSafeValuesServesOnlyAMapThatGivesNone` and the open case of FEATHER-1. The open case of [KEEL-5](bugs/keel-5.md) now runs with a runtime folder, as a service does.
