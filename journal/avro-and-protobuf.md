# Avro and Protobuf become JSON

**Problem.** `consume` read only JSON, and most Kafka topics hold Avro or Protobuf. The aim was the same counts and sums, at half the speed or better.

**Decision.** Each message is decoded by the usual library and encoded as JSON, right after the poll. Mapping, cleaning, the gate for missing keys and the rejects then
work as they did, so the formats can't drift apart. Made ids still hash the message's own bytes, so they don't depend on how its JSON is spelled.

## Speed

CPU time for one message of ten fields, on a machine with a load of about 40 on 32 cores:

| Step | µs |
|---|---|
| Protobuf: parsing alone | 0.9 |
| Protobuf: `json_format.MessageToDict`, without encoding | 13 to 14 |
| Protobuf to JSON, by `ListFields` | 5.8 to 8.1 |
| Protobuf to JSON, by one `attrgetter` and a dict | 3.7 to 4.2 |
| Protobuf to JSON, by one `attrgetter` and a msgspec struct (chosen) | 2.9 |
| Avro to JSON, by fastavro for each message (chosen) | 7.6 to 8.0 |
| Avro to JSON, a thousand messages as one array | 8.9 |

The whole command, in events per CPU-second. The three formats ran side by side, with `benchmarks/kafka.py` cut to three rounds of 80,000 events:

| Run | JSON | Protobuf | Avro |
|---|---|---|---|
| With dicts | 213,000 | 90,000 (0.42) | 72,000 (0.34) |
| With structs | 170,000 | 104,000 (0.61) | 82,000 (0.48) |
| With structs | 232,000 | 110,000 (0.48) | 86,000 (0.37) |

**Protobuf is at about half of JSON's speed, and Avro misses that.** I had guessed that most of fastavro's time was the cost of a call, and that one call for a whole poll
would save it. It saves nothing: the time goes to each field.

A second look, at a load near 100, took the best of twelve turns over 5,000 messages. To reach half of JSON's speed, Avro may add about 4.5 µs.

| From Avro to JSON | µs | |
|---|---|---|
| fastavro, as `consume` calls it | 6.2 | Kept |
| fastavro's call alone, with no check and no JSON | 6.5 | So there is nothing to gain around it. |
| fastavro, a hundred messages as one array | 5.8 | One damaged message could shift its neighbours. |
| cavro 1.0.0 | 4.5 | Its last release was in 2023. |
| pyruhvro 0.4.0, through Arrow | 3.0 | It would meet the aim. But it is young, and unions, decimals and damaged messages would need new handling. |

So the aim stays missed. These bytes become invoices, and 82,000 events/s for each core can be multiplied by more consumers.

### Many messages in one call

An array of messages was refused above, since a damaged one could shift its neighbours. A *map* can't hide that: each message follows a secret key, so if all keys come back, each has ended
where the next begins. If not, those 200 are read one by one. It took a message from 6.7 µs to about 5 by itself, and I expected that to reach half. The whole command gained only 4%.
The three formats and the earlier Avro ran side by side on eight cores of a Xeon, in events per CPU-second:

| Run | JSON | Protobuf | Avro | Avro, one at a time |
|---|---|---|---|---|
| 1 | 150,000 | 87,700 (0.58) | 66,400 (0.44) | 63,200 |
| 2 | 157,900 | 96,800 (0.61) | 71,900 (0.46) | 69,000 |
| 3 | 189,900 | 90,600 (0.48) | 70,600 (0.37) | 67,900 |

**What stands in the way is fastavro itself.** Its one call is 55% of the command's time in a profile, so the command would stay under half of JSON's speed even if all else around that call were free.
It calls a Python method for each byte of a number, and for each text. These gained nothing there, at 4.4 to 5.1 µs against 4.4: a stream whose `read` is already bound, a buffered stream,
interned names in the schema, and types spelled as objects. Only another decoder would meet the aim.

### Other decoders

Where the whole command's time goes, in µs for an event. The first two rows are from a sampled profile, the whole was timed, and the third row is the remainder:

| | JSON | Protobuf | Avro |
|---|---|---|---|
| The library's decoding, and its objects | | 2.6 | 6.5 |
| Encoding them as JSON | | 0.7 | 0.7 |
| Polling, checking, sending, and all else | 5.1 | 6.1 | 6.1 |
| The whole | 5.1 | 9.4 | 13.3 |

So fastavro alone takes longer than all that is done for JSON. Each other decoder turned the same messages into JSON, in turn, 15 times. Each also read 1,500 messages that were cut, lengthened or changed.

| Decoder | µs: best; median | Why it was not taken |
|---|---|---|
| fastavro 1.17 (kept) | 5.0; 5.5 | |
| cavro 1.0.0 | 3.8; 4.7 | It gains too little, and has had no release since 2023. |
| pyruhvro 0.4.0 | 1.9; 2.5 | It panics on a `decimal`, which is how prices are written. |
| Polars 2.2, `read_avro` | 1.4; 1.8 | It panics on a map, and on 447 of 500 cut messages. It refuses a union of text and number, calls this function unstable, and takes 176 MB. |

None of the three notices bytes after a message's end, though a secret last field could show those.

I also wrote 60 lines of C that follow a plan made from the schema (`experiments/avro_in_c.patch`). They spell texts, whole numbers, enums, unions and nested records.
Any other value goes to fastavro, and so does a whole message with a map or array that is not empty. It agreed with fastavro on 120,000 sound and damaged messages of 3,000 drawn schemas, under sanitizers.
The whole command, in six rounds of 200,000 events, with the formats in turn on eight cores of a busy Xeon:

| | Events per CPU-second | Against JSON, in each round |
|---|---|---|
| JSON | 194,000 | |
| Protobuf | 104,000 | 0.52, 0.58, 0.51, 0.50, 0.59, 0.55 |
| Avro | 73,000 | 0.39, 0.41, 0.38, 0.36, 0.35, 0.38 |
| Avro, with that C | 141,000 | 0.75, 0.70, 0.71, 0.70, 0.77, 0.73 |

That looked like the aim met, until I changed the benchmark's schema. From Avro to JSON, in µs, in two runs:

| Schema | fastavro | With that C |
|---|---|---|
| The benchmark's: nine texts and a number | 5.8, 5.8 | 1.5, 1.3 |
| With a `double` and a time in microseconds, which all differ | 8.0, 7.3 | 7.7, 7.2 |
| With a map of one entry | 6.8, 6.9 | 8.4, 8.3 |

To gain on such topics it would have to become a whole second decoder, with numbers and times spelled exactly as the libraries spell them. So it stays out, and **Avro stays under half of JSON's speed.**
Protobuf is at half, with little to spare. Reading its messages by list, which saves three Python calls for each, gained nothing: 1.85 µs against 1.82.

## What would have changed a sum

- **A `float` of 0.1 is 0.100000001 at nine places.** Both readers give the shortest decimal with the same 32 bits.
- **`ListFields` and `MessageToDict` leave out a field that has its default.** An enum whose first name is `IMPRESSION` would have lost its type, and a price of 0 would have
  counted as `missing`. So a field that can't be unset always has its value.

## Smaller choices

- `.proto` text is compiled by the `protoc` of grpcio-tools, in a process of its own, whose errors name the line. The registry is asked with aiohttp, which Kestrel already has.
- A damaged message is rejected, as broken JSON is, with its bytes in Base64. A schema that can't be had stops the command, since later it may be readable.
- The indexes of a nested type count the hidden types of maps, as the descriptor does. A producer that counts them otherwise would have its messages read as a neighbouring type.
  No real registry or serializer was at hand to check this.

## Checked by another

A model that had not written the batches mixed Avro of four schemas, Protobuf and JSON in 1,400 stretches of up to 401 messages. It cut, lengthened or changed up to two messages in each.
Every message was read, or refused, exactly as it was alone.
