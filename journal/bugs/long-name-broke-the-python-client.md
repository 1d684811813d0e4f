# A name of 70,000 bytes raised `JSONDecodeError` in the Python client

- Class: promise
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `test_a_name_that_no_url_can_hold_is_a_bad_name` in `clients/python/tests/test_peer.py`

**Cause.** The HTTP server refuses such a URL before the API sees it, with no body.

**Fix.** The client refuses a name that no URL can hold as `bad-name`, and so one with a lone surrogate. Any other answer that is no JSON is a `NoAnswer`.
