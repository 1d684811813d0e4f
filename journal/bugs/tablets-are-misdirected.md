# A tablet can be given the wrong address, or the wrong advice

- Class: promise
- State: open
- Found by: an independent test with ordinary photographs, mails and tablets
- Cases: `ordinary.py qr_code_names_the_vpn`, `ordinary.py tablet_without_sockets_is_told_of_a_proxy`, `ordinary.py address_without_https_loses_its_path`

**How it shows.** The QR code and the certificate can name a VPN's address. A browser that refuses sockets for want of the certificate is told that a proxy is at fault. An address with `http:` leads to `/`.
Also, `lan` does not print the fingerprint that a device shows on installing, and a 413 asks the proxy for 32 MiB though a file can have 2 GiB.

**Cause,** by reading. Three small ones: `guess_address` takes the first interface, even a tunnel; `proxy.ts` has one explanation; and `to_https` leaves the path out.
