# The tablets' certificate does not always come back after a slow clock

- Class: promise
- State: mended
- Found by: an independent test of the fixes
- Cases: none
- Test: `a_certificate_that_lan_on_makes_under_a_slow_clock_goes_with_the_right_time`, `a_slow_clock_brings_no_old_address_back`, `one_that_a_wrong_clock_has_made_goes_with_the_right_time`

**How it shows.** The manual says that if a wrong clock was the reason for a new certificate, the old one comes back with the right time. In two cases a client that had installed it is refused after the clock is right, and `lan` names no problem.

| The steps | Its control, which holds | What mends it |
|---|---|---|
| The first certificate is 100 days old. The laptop gets a new address, and `lan on` makes a second, which the tablets install. One start has the clock 60 days back. The first is then served, with the old address, and stays. | That start has the right time. | `lan on` |
| One start has the clock a year back, and someone runs `lan on`, despite the advice to check the clock first. The certificate that this makes stays. | Nobody runs `lan on`. | Not `lan on`. Every device must install the new one. |

**Cause.** `look` in `http/lan/mod.rs` keeps any certificate whose dates fit, and goes back to an earlier one whatever its names. Both of these fit the right time too.
A clock that was years ahead or behind, with no other certificate to fit it, did no harm. See [the fix](the-certificate-is-renewed-at-the-wrong-times.md).

**Fix.** A certificate that makes way for its dates alone is marked in `lan.json`, and comes back as soon as the clock fits it, even if its stand-in fits too. A clock that is behind goes back to no certificate that lacks the present address.

**Limit.** The laptop cannot tell which of two clocks was wrong. A first certificate from the future must not take over when its day comes, so the mark goes once the stand-in has been served for a week.
A clock that stays behind for longer, with `lan on` run under it, keeps its certificate.
