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

## Compression

Netty's `HttpContentCompressor` would run on the server's only event loop, and keep a deflater for each open stream. `GzipEncoder` runs on the handler's thread, with a new deflater for each chunk.
