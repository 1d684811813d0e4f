# A bill that people control

**The problem.** Nothing could count, cap or pause a site's bytes. The transport had a meter, but for one process since its start. A site has several laptops, any of which may be the gateway, and the bill is the site's.

## Where the counts and the rules live

| Option | Why not |
|---|---|
| In a hidden document, as names are | It would go to every site. Counting bytes would cost bytes, for ever, and a silent site could not be left out. |
| In the ledger | A site that is out of budget, or out of contact, must still be able to change its rules. |
| In `config.toml` | It is one laptop's, and is read only at a start. |
| **In the node, passed between a site's peers on their own network** | Chosen. |

Each peer's count for a day only grows, so copies merge by the greater, and each rule by its date. The packets go beside the protocol's, with a first byte of their own. So the protocol needs only two switches, and the simulator no calendar.

The counts change with every packet. A sync for each second of them would stall a hub's one thread, so the last two days go to a file that is not synced, and all of it to another every ten minutes.

## How the fleet comes to send a silent site nothing

A silent site cannot answer "stop calling". Before this, a parent probed a lost child twice a minute for ever, and the fleet's search for absent members called it about 2,300 times a day if it was the only one (reasoned from the backoffs). On real peers a call is a handshake of 1,250 bytes.

| Option | Why not |
|---|---|
| Record each silence in the roster | Two changes a day for each of 750 sites would cost every site some 200 kB a day. |
| Spread the silent set as news of the tree | It is lost when a hub restarts, and then the calls begin again. |
| **Never call a metered site, and have any rule make a site metered** | Chosen. It is one change to the roster, when the first rule is made. |

The price is that `pause` on an unmetered site waits for the council, for at most 20 s. Only the gateway makes that change, since a laptop that is shut could not take its own word back.

Links end at a silence, with a goodbye, but QUIC's connections stay. To keep sessions too would save a subscription at each window, and need a third state of liveness. That was not built.

## Near the budget

One contact a day keeps the site a member, and spares the keepalives' 0.65 MB. The first design stayed open until it had caught up. But a camp whose terminal is off would then spend its last tenth on calls into nothing, so it tries for a minute in every fifteen.

## What checks it

`crates/daemon/tests/processes/bill.rs` puts two real laptops behind a relay that counts. `usage` must be within 3% of that after both were killed, and no byte may pass either way while the site is paused, out of budget or off its schedule.
The fuzzer silences sites at random, and fails any packet that a silent peer sends to another site.
