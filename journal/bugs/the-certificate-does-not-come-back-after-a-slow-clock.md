# The tablets' certificate does not always come back after a slow clock

- Class: promise
- State: open
- Found by: an independent test of the fixes
- Cases: none
- Test: none

**How it shows.** The manual says that if a wrong clock was the reason for a new certificate, the old one comes back with the right time. In two cases a client that had installed it is refused after the clock is right, and `lan` names no problem.

| The steps | Its control, which holds | What mends it |
|---|---|---|
| The first certificate is 100 days old. The laptop gets a new address, and `lan on` makes a second, which the tablets install. One start has the clock 60 days back. The first is then served, with the old address, and stays. | That start has the right time. | `lan on` |
| One start has the clock a year back, and someone runs `lan on`, despite the advice to check the clock first. The certificate that this makes stays. | Nobody runs `lan on`. | Not `lan on`. Every device must install the new one. |

**Cause.** `look` in `http/lan/mod.rs` keeps any certificate whose dates fit, and goes back to an earlier one whatever its names. Both of these fit the right time too.
A clock that was years ahead or behind, with no other certificate to fit it, did no harm. See [the fix](the-certificate-is-renewed-at-the-wrong-times.md).
