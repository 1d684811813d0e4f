# A start under `sudo` took the folder if `key` was lost, and left a token readable

- Class: security
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `key` is deleted; a copy has opened `metrics-token` and `data.damaged-*` to all
- Test: `a_lost_key_is_put_back_as_its_owners_whoever_starts_the_peer`, which shows it only as root, and `a_start_makes_the_token_for_metrics_and_damaged_data_private_again`

**Cause.** The owner was read from `key` alone. The list of secrets lacked the newer ones.

**Fix.** Without `key`, its spare names the owner. The list has the other tokens, the orders and the damaged data.
