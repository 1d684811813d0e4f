# Figures that the manual once gave

The manual gives figures only for the present version. These were measured on earlier code, and nobody has repeated them all. They are as the manual had them.

## A steep failover

Edits waited behind an open document's own catch-up for up to 100 s from 20 Mbit/s to 88 kbit/s, and ten minutes from 352 to 2 (simulated). Behind any other catch-up they took
under a minute in simulation, and a document that was not open waited eight minutes.

## The council, alone

In [its harness](../docs/council.md#how-it-is-checked) (simulated: 9 peers at 3 sites, round trips of 1.4 to 2 s, 2% of messages lost outright, 200 seeds):

| Seconds from | Median | Worst |
|---|--:|--:|
| founding to the first leader | 12.6 | 35.8 |
| the last edit to all of it being stable everywhere | 35.9 | 65.7 |
| losing the leader to a new one, if the tree notices at once | 6.9 | 9.2 |
| the same, if it never notices | 21.3 | 49.2 |
| a voter's restart to the next leader | 9.5 | 26.7 |
| asking for a lost voter's removal to its agreement | 6.1 | 23.2 |

## Real networks

From `make test-networks`.

| Real, on 352 kbit/s and 700 ms unless it says otherwise; one run | |
|---|--:|
| Joining: by UDP, inside WireGuard without ICMP | 3.8 s, 4.5 s |
| Joining: by port 443 alone, through tinyproxy | 14 s, 16 s |
| UDP is blocked: to the next edit by TCP; and back once it passes | 26 s; 4 s |
| 100 kB pasted, and a short edit, through the proxy | 3.6 s, 0.9 s |
| The link falls to 2 kbit/s during an import: the slowest of eight edits to an open document | 26 s |
| An edit after a restart, among 16 ships with the default settings | 7.2 s |
| The same behind 30 s of mail, on 22 kbit/s | 114 s |
| An edit after an outage through which the modem held the dials | 14 s |
| Shipmates that start at new addresses; that lose IPv4 while they run | 0.1 s; 17 s |
| An edit reaches an idle laptop that has just moved | 5.4 s |
| After an hour alone, with four hubs to try: a day's traffic, on IPv4, from ten minutes of it | 1.8 MB; 1.9 if it started alone |
| Then, from the link's return to an edit ashore | 1.5 s; 4.6 if it started alone |
