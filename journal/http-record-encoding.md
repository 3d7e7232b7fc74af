# The encoding of records over HTTP

## Problem

In a trial of release 0.2.0, a record of 267 B cost the brokers 2.8 to 4.5 µs over HTTP, against 0.7 µs with the Java client. A Python reader got about 100,000 records/s.
The targets were 1.5 µs and 400,000 records/s. A JSON value also had to be escaped, and then parsed twice.

## Options

| Option | Result |
|---|---|
| Copy JSON values into the response unchecked | A stored value could end the array and forge the cursor. |
| Check each value, and copy it if it is JSON | Built as `valueJson`, for convenience. The check costs more than the escaping that it saves. |
| Arrays of lengths, followed by the bytes | Each client would need a decoder, which Python would run once per record. |
| CBOR, through Jackson | Not built. Jackson's generator buffers what it is given, and the broker would need another library. |
| MessagePack | Chosen. The broker only copies keys and values, and every language has a decoder. It uses nine type bytes, so `MessagePackEncoder` writes them itself. |

`valueJson` also refuses valid JSON that would make a strict parser reject the whole response, and with it every later record: deep nesting, infinite numbers and unpaired surrogates.
`JsonValueFuzzTest` ran 1.2 M inputs in one minute without a failure.

## What each change gained

`docs/develop/http.md` has all runs and their conditions. These are the last two of three, on a busy machine.

| Step | Broker µs per record | Of that, in the handler |
|---|---|---|
| JSON in responses of 256 KiB | 5.1, 5.3 | 1.6, 1.5 |
| Responses of 2 MiB (`maxBytes`) | 2.8, 2.6 | 1.0, 1.0 |
| MessagePack | 1.8, 1.4 | 0.37, 0.31 |

The guess that encoding was the main cost was wrong. With 256 KiB, MessagePack saved only a quarter, because each poll also wakes several threads and asks the topic's coordinator about its cursor.
The target of 1.5 µs is met only in the last run. The rest is spread evenly: the HTTP thread (0.3 µs), and the disk read, the delivery, the gateway's client and the coordinator (0.2 µs each).
Encoding into pooled direct buffers would save one copy, and was not tried.

In Python, a list of 8,000 named tuples cost 1.2 µs per record, and 0.25 µs with the garbage collector off. `RecordList` creates each at its access, which raised one reader from 270,000 to 340,000 records/s.
Polling ahead on a second thread gained nothing. httpx takes 0.7 µs per record, and `http.client` 0.2 µs, but it has no connection pool. The target of 400,000 records/s was not reached on that machine.

The TypeScript client read 292,000, 377,000 and 358,000 records/s of that size, and sent 59,000/s, at a load average of 50 to 100.
A third of its sending time was garbage collection of queued lines. Writing each line into the batch's buffer, with strings as JSON instead of Base64, cut its CPU time per sent record from 8 to 10 µs to 5.5 to 7.3 µs.

Plain JSON in responses of 256 KiB seemed to cost more than in the trial. Four alternating reads on one busy machine showed the opposite: 13.3, 9.1, 7.7 and 7.6 µs on 0.2.0, and 7.1, 5.7, 5.8 and 5.7 µs at 374ddc5b, idle use included.
Over a third is the control thread, which confirms the topic's name for each poll.

## Compression

Netty's `HttpContentCompressor` would run on the server's only event loop, and keep a deflater for each open stream. `GzipEncoder` runs on the handler's thread, with a new deflater for each chunk.

The Python and TypeScript clients accept gzip by default, as the Java client accepts zstd, because a large fleet runs out of network first. HTTP stays with gzip, since Python 3.12 and older versions of Node.js would need a native package for zstd.
A topic's setting binds the gateway too, which looks it up at most every 5 s. A stream that has begun with gzip cannot change its encoding, so it continues with stored blocks.

## Overlapping the client and the broker

Three brokers without TLS and one client shared six reserved cores of a busy 32-core AMD EPYC machine. Each figure is one pass over 1 M records of about 250 B, in 48 ranges, with no added fsync delay.

| Change | Before | After |
|---|---|---|
| Node.js: `waitForSpace` yields to the event loop every 256 sends. A sending loop had kept the next request from being written until the queue was full. | 92, 95 and 113 k/s sent | 98, 118 and 126 k/s |
| The same on another cluster; the old client sent half as many records | 103, 122 and 97 k/s | 106, 114 and 128 k/s |
| Python: four calls fewer per send. CPU time with a stub transport: | 3.9, 3.7 and 3.3 µs | 3.1, 2.9 and 3.1 µs |
| The gateway encodes records while it confirms the topic, and sizes the JSON buffer in advance (`36679174`) | Not measured apart | |

The new Node.js client ran first both times, on colder brokers. The machine's noise exceeds all of these gains: half an hour earlier, the old client and gateway sent 52 to 66 k/s and read 288 to 341 k/s in Node.js.

| With all changes | Records/s | Broker µs per record |
|---|---|---|
| Python sends | 121 k (one pass) | 10.5 |
| Python reads MessagePack | 470, 444 and 378 k | 1.50, 1.32 and 1.69 |
| Node.js reads MessagePack | 406, 480 and 430 k | Not measured |
| JSON in responses of 2 MiB | | 1.86, 1.87 and 1.70 |
| JSON in responses of 256 KiB, the default | | 4.9, 5.8 and 4.7 |

Node.js read only 336 to 394 k/s while its benchmark still held the sent events, which the garbage collector had to mark.

**Default JSON misses the target.** A poll costs about 2.5 ms whatever its size, and nearly half of that is the Raft round that confirms the topic. Skipping that round for a while would let elapsed time stand in for a reply.
A larger default would multiply the memory of every HTTP consumer. Neither was built.
