# Charge a body for the bytes that it points at

**The real machine.** Charge a body for the bytes that it points at, and stop decoding when its request is dropped.

An Arrow body of 7.8 MB held 200,000 string views, all pointing at one number padded to 4 MiB with zeros. Decoding it
meant reading 840 GB of digits. That went on after the client had left, and kept the process alive through SIGTERM.

We had foreseen that rows could share their text, and had bounded the *output* at 96 MiB. But a long number decodes to
eight bytes. We had bounded the wrong thing.

## Options

These were weighed, not measured.

| Option | Why not |
|---|---|
| Refuse numbers of over 20 digits | It cures one case. Floats, and a job that hashes a string, are just as open. |
| Refuse string views | Polars writes them by default. |
| Allow no more text than the body has | A table that repeats an id shares it honestly. |
| A deadline | It assumes a speed, and would refuse good batches on a busy machine. |
| **Allow 32 bytes of text for each byte of the body, up to 96 MiB** | Chosen. A view takes 16 bytes, so every field may repeat a string of 512. |

## The same flaw elsewhere

- **Arrow's metadata is made of offsets too.** The library's verifier follows up to 2 GiB of them for each message, and
  a body can hold thousands of messages. It is now allowed eight times the message's size. We saw it accept 1,000 fields
  that shared one name, but did not time a full attack.
- **CSV bounded lines, not rows.** A quoted line break every 1,000 commas made one row of 33 million fields. A row may
  now have 1 MiB, however many lines it spans.
- **A parser's turn was given back when its client left,** while its work went on, so the bound of eight did not hold.
  This was found by reading. The turn now goes with the work.
- Dictionaries and compression were refused already.

Decoding also stops at the next row once its request is dropped. That one mechanism covers a client that hangs up and a
node that stops. A client that has sent further requests on the same connection may not be noticed leaving, and then
only the bound on work applies.

## Measured

One node, a test build, on a busy machine, once each.

| Body | Before | After |
|---|---|---|
| 7.8 MB of views | No answer in 10 s | `400` in 0.16 s |
| 33 MB of CSV in one row | `400` in 3.1 s, with a peak of 1,380 MiB | `400` in 0.04 s, with a peak of 140 MiB |

## What it taught us

Random damage to 100,000 bodies on every test run looked for panics, and could never have built this. For each format,
ask where one byte can be reached twice.
