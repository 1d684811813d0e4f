# When a real run ends in mid-catch-up, the checker calls the lagging peers' texts wrong

- Class: wrong
- State: open
- Found by: `scenarios/starved-return.toml`, in both runs that did not come to rest, of which one had the protocol of 29b24160
- Cases: `a_lagging_peer_is_said_to_lack_an_anchor`
- Test: the case `a_lagging_peer_is_said_to_lack_an_anchor`, which is expected to fail

**How it showed.** Beside the failures to settle, as "holds the insert, but not its anchor", and as texts with another hash than the replica's. Only peers that were still behind had them. Two such peers often showed the very same text, where the checker expected two different ones.

**Cause.** Not traced. We suspect the lab: it builds the right text from `GET /v1/holdings`, which may leave out the ids of a base that is ahead of the peer's checkpoint. It asks for each document's own ids only beside a preview.

**At dc5297b0** `flood-quick.toml` showed both forms when it was given three minutes to settle. One run of `starved-return.toml` with one minute showed neither, though it did not come to rest.
