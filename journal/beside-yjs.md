# Measuring against Yjs

The first comparison set real Yjs against simulated Driftline. It gave Yjs y-websocket, which needs a connection for each peer and document, over a TCP of our own that had no window and no backoff.

| At 0d7b917 or before | Yjs, real | Driftline, simulated |
|---|--:|--:|
| `peak-short`, open documents only: `delay_p99`; bytes an edit | 12.6 s; 10.0 | 2.7 s; 2.8 |
| 50 peers with every document: the same | 102 s; 255 | 2.1 s; 6.3 |

## Options

| For | Options | Taken, and why |
|---|---|---|
| Yjs's links | Our ideal TCP. The kernel's `netem`. The kernel's TCP through our link model. | The last. The first is not what users get, and the second is another model than Driftline's, which our kernel also lacks. |
| Sharing them | One link for both, or a copy each. | A copy each. Yjs nearly fills a link, so Driftline's figures would measure Yjs. |
| Its server | y-websocket, or Hocuspocus. | Hocuspocus. It carries many documents on one socket and can merge updates, which is what someone with this job would choose. |
| Its peers | Many in a process, or one each. | One each, so that memory is the kernel's count for both. So the fleet is 50 peers, and `peak-short` was not repeated. |

## Runs

Each is `benches/yjs/fleet.toml`, with all three fleets at once, on a machine with more work than cores. Each cell has `delay_p99`, the median delay and bytes an edit.

| Product | Server's batches | Driftline | Yjs, every document | Yjs, open documents |
|---|--:|--:|--:|--:|
| 5cb7949c, starved | 200 ms | 7.8 s, 1.12 s, 9.0 | 99 s, 2.57 s, 181 | 34 s, 1.05 s, 75: **failed** |
| f29053ab | 200 ms | 2.2 s, 1.04 s, 8.6 | 30 s, 1.88 s, 230 | 12.5 s, 0.80 s, 98 |
| f29053ab | 1 s | 2.0 s, 1.06 s, 8.5 | 28 s, 1.69 s, 141 | 8.6 s, 0.87 s, 92 |

The batches concern only the middle fleet, so the last column shows how much two runs differ. The docs give the run that is best for Yjs.

In the first run one author's text never reached the server. We take that for our driver's fault, and did not prove it: it can reopen a document just after closing it, and the server's answer to the close then shuts the new one.
The driver now authenticates again after any close, and both later runs passed.

**Wrong guess:** that a second's batching would cost Yjs delay. It lowered even the median, since the link had been full.

Not tried: longer batches, CUBIC, and WebSocket compression.
