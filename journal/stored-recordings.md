# Recordings that outlive their plant's process

A stop's recording lay only in the turbine's memory, so a restart before a gateway had heard it lost it ([LISTED-67](bugs/listed-67.md)).

| Option | Outcome |
|---|---|
| put it in the plant's store | not tried: its slots have a fixed size, and 12 kB or more for each turbine would slow every save of a lock |
| keep it in the retained memory | not tried: that lasts through a crash, but not through a restart of the service |
| copy the whole recording for the saving thread | not tried: with signals, the room for that is over 1 MB for each turbine |
| hand over 128 entries at a time, to a thread that keeps a file for each turbine | chosen, as `RecordingStore` |

A turbine cannot know that a gateway has a recording, so the file lasts for as long as the recording is repeated. Gateways ignore what they have already.
The last release ignores the files.
