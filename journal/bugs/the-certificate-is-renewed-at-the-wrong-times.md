# A wrong clock destroyed the tablets' certificate, and a running peer let it expire

- Class: promise
- State: mended
- Found by: an independent test with ordinary photographs, mails and tablets
- Cases: `ordinary.py start_with_a_wrong_clock_destroys_the_certificate`, `ordinary.py certificate_expires_while_the_peer_runs`
- Test: `the_certificate_outlasts_a_wrong_clock_and_is_renewed_while_the_peer_runs`

**How it showed.** After one start with the clock years back, every device had to install a new certificate. A peer that ran past day 800 served an expired one.

**Cause.** Only a start and `lan on` looked at its dates, and they wrote over it whenever the clock was outside them.

**Fix.** The peer looks every two seconds while it serves the site. A clock that is behind changes nothing, and `lan` says so. One that is past the end brings a new certificate, but the last eight are kept,
and an earlier one is served again as soon as the clock fits it and not the new one.

**Cost.** While the clock is years ahead, devices see a certificate that they do not know. Nothing on the laptop can tell that from a true expiry.
