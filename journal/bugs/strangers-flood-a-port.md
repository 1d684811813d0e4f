# A stranger's flood can fill a thin uplink or keep a caller out, and its greeting shows in status

- Class: security
- State: partly mended
- Found by: a reading of the code
- Cases: none
- Test: `a_flood_of_echoes_fills_no_uplink_and_shuts_no_member_out`, `a_flood_of_handshakes_fills_no_uplink_and_shuts_no_member_out`, `a_newcomer_that_can_prove_nothing_says_why_it_waits_and_the_ship_names_no_stranger`, and on real peers `a_flood_of_echoes_and_handshakes_draws_few_answers` and `a_stranger_is_not_listed_among_the_links`

**How it showed.** In the code. Each echo, handshake and solicitation was answered, and there are 256 places for handshakes. A greeting that
claims a longer ledger is listed as an unknown neighbour. All of it ends when the stranger leaves.

**Cause.** Nothing in a first packet tells a member from a stranger, nor in a greeting a newcomer from a liar.

**Fix.** Replies to echoes have 16 rations for listed addresses and 16 for other hosts, of one a second each. One stranger gets 0.3 kbit/s,
and any number 4.6. Links of untrusted keys are [rationed](departed-strangers-are-probed.md).

Handshakes have one ration for all unproven addresses, and 16 for hosts that have answered QUIC's retry. Each allows 16 at once and then one in 30 s, and is refunded when the key turns out to be known or invited.
A listed address that has answered a retry is always let in. Retries and resets are rationed as echoes are. `status` names no key that has proved nothing, among its waits or its links.

**Cost.** Under a flood, or when over 16 members call at once, a handshake takes one more round trip. A member whose admission a ship cannot check is no longer named in that ship's `status`, only in its own.
A member that calls from an unlisted address shares a flooding host's ration one time in 16, and always under a flood from many.
It is then found only by its handshakes, which back off to 20 minutes apart in a long outage.

**What is left.** A flood from many addresses, real or forged, can keep out a caller at an unlisted address while it lasts, and one that forges a member's address can keep that member from calling. Links that are up go on.
A stranger that has finished a handshake still draws [a few bytes for each that it sends](../../docs/network.md#bounds).
Each host may open 128 tunnels at once and then one in five seconds, refunded for a known key: `a_flood_of_tunnels_from_one_host_draws_few_answers`. Many hosts are not rationed together, since that would keep callers out, and the system still answers each TCP handshake.

**Tried.** Only on paper. A secret of the fleet in the first packet would tell members from strangers, but tickets that are already out have none, and any stolen laptop gives it away.
