# A tablet could be given the wrong address, or the wrong advice

- Class: promise
- State: mended
- Found by: an independent test with ordinary photographs, mails and tablets
- Cases: `ordinary.py qr_code_names_the_vpn`, `ordinary.py tablet_without_sockets_is_told_of_a_proxy`, `ordinary.py address_without_https_loses_its_path`
- Test: `tablets_are_sent_to_the_sites_network_before_any_tunnel`, `the_site_is_served_by_https_across_restarts_until_that_is_turned_off`, `a tablet whose browser refuses sockets is told to install the certificate`

**How it showed.** The QR code and the certificate could name a VPN's address. A browser that refused sockets for want of the certificate was told that a proxy was at fault. An address with `http:` led to `/`.
`lan` did not print the fingerprint that a device shows on installing, and a 413 asked the proxy for 32 MiB though a file can have 2 GiB.

**Cause.** The address was the guess that is made for other sites, which takes the first interface. The page knew one reason for failing sockets, and the redirection left the path out.

**Fix.** Tunnels come last for the site, and a new certificate names all the laptop's addresses. The site's port marks its answers, so the page knows that there is no proxy. The path is kept, and both fingerprints are shown.

**Cost.** None. Safari itself was not tried.
