# Lost packets: send again, or send more

## The problem

Between two ordinary sites a packet crosses two lossy links, and sending it again takes a round trip of 800 ms on top of
the 200 ms until the next packet shows the gap. Each loss also holds up the four packets behind it. So well over one edit in
a hundred meets a loss, and `steady_p99` (goal 2 s) is simply the cost of one. The goal for `bytes_per_edit` is 4.

## Options

- **Resend** only (commit 03d5b35).
- **Repeat**: a packet with at most 64 bytes of data is also carried by the next. That covers a ship's own typing, where the
  headers are most of the packet anyway.
- **Parity**: repeat, and after every few larger packets, one that can stand in for any of them.
- **Everything twice**: repeat with no limit.

The last three are commit 4352a6b with other values of `REPEATED_BYTES` and `GROUP_SPAN`. All figures are simulated, one
run each.

One hop, from a hub to a ship with 1% loss: five messages a second, of 600 bytes down and 12 up (`delay_of_a_stream`, on a
first version that counted packets to a parity instead of time).

| | p99 down | p99 up | bytes a second |
|---|--:|--:|--:|
| Resend | 1.44 s | 1.41 s | 4,084 |
| Repeat | 1.43 s | 0.60 s | 4,128 |
| Parity for 5 packets | 0.84 s | 0.60 s | 4,810 |
| Parity for 3 | 0.63 s | 0.60 s | 5,267 |
| Parity for 2 | 0.44 s | 0.60 s | 5,841 |
| Everything twice | 0.63 s | 0.60 s | 7,096 |

Whole peers. "Small peak" is all 40 minutes of `peak.toml` with 40 sites of one peer and 400 documents, without the kill and
the pause; with fewer sites, each pays for more of its own typing. The first `peak-short` row is from a slightly older commit.

| | Scenario | `delay_p99` | `steady_p99` | `bytes_per_edit` |
|---|---|--:|--:|--:|
| Resend | peak-short | 2.9 s | 2.4 s | 2.77 |
| Repeat | | 2.84 s | 2.35 s | 2.79 |
| Parity for 3 batches | | 2.74 s | 2.11 s | 3.52 |
| Parity for 2 | | 2.82 s | 2.11 s | 3.84 |
| Resend | small peak | 3.14 s | 2.14 s | 3.62 |
| Repeat | | 3.39 s | 2.02 s | 3.66 |
| Parity for 5 batches | | 3.03 s | 1.68 s | 4.22 |
| Parity for 3 | | 3.19 s | 1.56 s | 4.51 |
| Resend | peak, first 23 min | 3.9 s | 2.2 s | 2.91 |
| Repeat | | 3.8 s | 2.1 s | 2.92 |

## The choice

Repeat, and a parity for five batches. Repeating is nearly free but does not reach the goal alone, because the way down
carries everyone's edits. The widest parity that we tried does, for the fewest bytes: 0.56 more an edit on small peak,
where the full fleet has 1.08 to spare. It is spent only where it helps: on
links with a round trip over 400 ms that have lost one of their last 2,000 packets, never on a lone packet, and never in a
transfer that has filled the link for a round trip.

It is a real cost on a metered link, and it does nothing for the main number. `GROUP_SPAN` in `session/parity.rs` is the one
value to change.

## Even packets

A parity is as wide as the widest packet of its group. In a surge each batch was a full packet and a short one, so every parity was full, and a group of eight
packets ended after four batches. Now a batch of two or three packets fills them evenly, and a group has up to twelve. Simulated `peak-short` with one peer a site, one run each:
parities and repeats fell from 20.2 to 16.4 MB, and `bytes_per_edit` from 3.66 to 3.56. `steady_p99` went from 1.70 to 1.75 s.

At first every guarded packet was cut so. At the start of a transfer that only made more packets, and after a fall from 352 to 2 kbit/s the longest wait
rose from 617 s to between 687 and 717, which failed a test. So nothing is cut evenly behind a backlog.

## Wrong guesses

- We expected loss to show in `delay_p99`. It does not: that tail is catching up after outages, and the differences above
  are noise.
- We expected a shorter group to keep paying. On peak-short, two batches were no better than three.
- Treating a gap as a loss at once cost a fifth of the link under 100 ms of jitter (248 kbit/s of 320). The receiver now says
  when it has seen reordering, and the sender then lets a quarter of a round trip pass: 319 kbit/s.
