# Renaming a hub cut off the ships that reached it by `[addresses]` and TCP

- Class: promise
- State: mended
- Found by: an independent tester of the fixes for crews and addresses
- Test: `a_ship_that_tunnels_to_an_address_in_its_settings_goes_on_when_the_hub_is_renamed` in `crates/daemon/tests/processes/paths.rs`

**How it showed.** As [for UDP](renamed-hub-is-not-dialled.md), and after that fix: a ship with no UDP dialled only the advertised address, and its saved edits never left. A new site in place of a new name did no harm.

**Cause.** Only an answer over UDP is remembered as reached, and a tunnel goes only to the address in the settings or the advertised one.

**Fix.** `contacts.json` records who had each name in `[addresses]`, and the entry follows that key, host name and all. It lapses if the renamed peer advertises another address, which may be the right one, or if another takes the name.

**Cost.** One more field in `contacts.json`. A ship with no UDP still needs its entry changed if the hub takes both a new name and a new address that does not work.

**Independent reading.** On real peers with no UDP, the entry held through two renames, an older `data/`, a lost one, a whole folder from before the rename and a damaged `contacts.json`. It gave way to a new name with a new address that works.
After two peers had swapped names, a ship with UDP got through, and one without did not: its entry then means the other peer, as the guide says, and has to be changed. [A new local address was hidden](former-name-hid-a-new-address.md), which is mended.
