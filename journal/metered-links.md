# Metered links

**The problem.** At a human rate of typing a hut moved 12.6 MB a day for 0.13 MB of edits, and a site of `quiet` 34 MB. Small satellite plans hold 20 to 250 MB a month.
In 20 minutes of `quiet`, 45% of all bytes were the headers of packets with data, 37% acknowledgements and pings, 10% the tree, 4% parities, and 5% payload.
A packet costs 93 bytes before it says anything, and a keystroke two. So the bill is the number of packets.

**The floor.** A NAT needs a packet each way every 25 s, which is 0.65 MB a day. Whatever rides on those two is nearly free.

## Options

| Option | Result |
|---|---|
| Send one batch every 5 or 20 s, whatever it holds | A prototype gave 3.5 and 1.9 MB on `quiet`, with `delay_p99` at 9.9 and 39 s. It delays open documents and the rest alike, so it is dear or slow. |
| Let documents that nobody has open become *owed*, and pay them every few minutes | Not built. Each payment reads journals at the hub, and needs `Owed` messages. It saves no packet, since the keepalive goes anyway. |
| Skip checkpoints on such a link | Not built. No change may pass before its receiver has read the ledger as far as its sender, and that is a safety rule. Checkpoints, rows and votes are 6 to 8 bytes a second, and skipping could save about half. |
| **Give each message a time until which it can wait, and send all that waits with any packet** | Chosen. |

The last is one small mechanism in the session (`hold.rs`). Every message is urgent unless its sender says otherwise, so catching up, joining and the council are as fast as before.

| Simulated, MB a day at the median site | Before | After | Dearest metered site | `delay_p99` | `all_p99` |
|---|--:|--:|--:|--:|--:|
| `huts`, all 24 hours | 12.6 | 1.57 | 2.07 | 7.5 s | 28 s |
| `quiet`, its first 20 minutes | 38.4 | 2.09 | 2.29 | 6.5 s | 27 s |
| `mean`, its first 3 minutes | about 166 | 61.5 | 66.2 | 6.1 s | 6.1 s |

The parts were built together, so what each gains alone is reasoned, and not measured:

- **An acknowledgement that carries held messages is not acknowledged itself.** Otherwise each keepalive would be three packets, and 0.3 MB a day more. Nothing times such a packet, so a probe that fails to acknowledge it has it sent again.
- **The wait runs from the first change, and not from the last batch.** A run of typing lasts 3.8 s, so it goes in one packet, where a pace would send its first key alone.
- **Urgent packets are still acknowledged within 400 ms.** To wait for the next keepalive would save a packet, but at 1% of loss each way the 99th percentile is a lost packet, and it would then take half a minute.

## What is fresh

A document whose edits may be held back is not `fresh`, and an edit to it is checked for conflicts as one made while behind. The parent cannot say *which* documents it holds back without sending a packet.
But any packet of its own empties what it holds, so for five seconds after one, all are as current as the open ones. A read of any other opens it for a minute, which fetches the rest.

## Who votes

"Only if no other can" taken literally would leave a fleet with one shore laptop a council of one. So metered sites fill up to three seats, and never a fourth.

## In the roster

A profile is signed, so its old bytes must stay. `found_kbit` was an `Option<u32>`, which has the bytes of an enum with two variants. `metered` is a third variant, and needed no conversion.
