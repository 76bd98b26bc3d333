# The webhook

Every gateway has every alarm. One of them should send it, and another if that one dies. But two gateways have no
majority, so they cannot elect a sender.

| Option | When the sender dies | What is wrong with it |
|---|---|---|
| every gateway sends, and the receiver drops repeats | no delay | chat services drop nothing, and two gateways group a flood differently |
| the lowest connected gateway sends | about 1 s | it may be of a build with no webhook, or the one that cannot reach the receiver; a pause of a second makes two senders |
| **turns, timed from the newest entry in the ledger** | 15 s, once | that delay |

We began with the second, and the rolling upgrade ruled it out: an older gateway is connected and sends nothing. Turns
need no view of who is alive. The 15 s cover saving a message (2 s), one attempt (10 s) and telling the others (1 s).

## What has been sent

A time up to which all is sent would lose alarms, because a gateway that was cut off brings old ones. The id of an alarm
will not do either: a flood's id changes as it grows. So the ledger lists each raise that is in a message, about 25
bytes each, for two weeks. The message is saved before it is sent, so that a gateway which takes over sends the same
bytes under the same id.

## A flood

The alarm table joins alarms of one kind within 2 s. One fault raises several kinds, with on-delays from 0 to 5 s, so the
webhook waits for 5 s without a new one. Every message is that much later, even for a single high alarm.

## What a real array showed

With 120 turbines we stopped two hosts, let the receiver hang, and paused the sender in mid-send. The 24 stops and two lost
hosts made one message, 7 s after the fault, and the other gateway delivered it 15 s later. But on waking, the first gateway
recorded its timeout as the newest attempt, and the webhook showed as failing with nothing left to retry. A failure now
counts only while its message is undelivered.
