# Fuzzing the decoders

The tests damaged real encodings at random, which seldom gets past a second length field, and never past a checksum.
`rigs/decoders` gives every decoder to libFuzzer. `make fuzz-decoders` runs it all.

## Choices

- **A library in the workspace, and a shell outside it.** Targets that only a fuzzer builds rot at the first rename. So
  they are an ordinary crate, whose one test has each target accept its own seeds. Only the 25 lines that need libFuzzer
  lie outside the default build.
- **Packets and messages go to a whole peer**, replaying one side of a real meeting. Decoding them alone would test
  little but postcard. It costs speed: 600 to 1,100 inputs a second, against 38,000 for journals.
- **Checksums are put right after the fuzzer has changed the bytes.** A net change's covers the resulting text, and so
  cannot be. A fuzzer's build skips that one.
- **Slots behind a right checksum are read, but no peer is started on them.** A peer believes what it wrote itself.
- **Memory is counted by our own allocator**, and 256 MiB fails an input. The stable compiler has no sanitizer, so
  faults of memory inside zstd would go unseen. Overflow checks and assertions are on.

## Runs

One core each on a busy machine, ten minutes unless a find ended it. Each later run began from the earlier one's corpus.
The last column is at 352bd0c, after the coders were merged and the library was split. Edges are those of the last run.

| Target | Edges | Inputs, first run | Second | Third |
|---|--:|--:|--:|--:|
| `packets` | 15,152 | 584,143 | 645,857 | 658,135 |
| `messages` | 15,185 | **find 1**, at 119 s | 407,097 | 377,545 |
| `batches` | 1,941 | 495,863 | | 359,201 |
| `journals` | 697 | 22,939,830 | | |
| `versions` | 914 | 2,405,250 | | |
| `snapshots` | 5,350 | 4,162,920 | | 3,991,855 |
| `net-changes` | 4,320 | 1,107,371 | | 1,339,761 |
| `ledger-updates` | 2,534 | 16,425,423 | | |
| `store` | 5,357 | **find 2**, at 2 s | 2,015,896 | |
| `data-files` | 7,032 | 22,283 | **find 3**, at 428 s | 27,773 |
| `small-files` | 4,689 | 834,575 | | |

1. **A delete of an absurd length overflowed a journal's count of markers.** The count saturated, and its users then added
   to it. It now stops at 2^40. A release build would have wrapped, and compacted at the wrong time.
2. **A head with the last generation overflowed at the next.** Reading on from there showed four siblings: the layer's
   number, a slot with no pieces, a piece of 4 GiB, and 2^40 sheets to delete. Counters now wrap, and such a head counts
   as damaged.
3. **[Since mended](bugs/damaged-pointer-asked-for-four-gib.md): redb can allocate 4 GiB for one page.** A pointer in its tree gives a page's size, and redb fills that much
   memory before it asks our file for the bytes. It takes a table whose parity is lost, and damage to the top byte of a
   pointer. With that much memory free, the read fails and the start goes on. Without, the start may be killed, each time.
   The third run passed only because it did not come upon this again.
   - redb can verify a file before it follows any pointer. But a table that fails that is then salvaged, unverified.
   - We could check the pointers in each branch as it is read. That copies redb's format into our code, and misses the
     roots of its tables. The cure is one comparison with the file's length inside redb, whose 5.0.1 is the newest.

Our first `store` target also crashed by its own fault: it gave the disk in memory a copy longer than its log.

## The protobuf that raft brings

raft 0.7, the newest, needs protobuf 2 even with its prost codec. RUSTSEC-2024-0437 says that protobuf overflows the stack
when it parses deeply nested unknown fields. To be rid of it we would have to fork raft, or write our own.

It cannot matter here. raft parses protobuf in two places, both in a leader's handling of `MsgPropose`, and only for entries
of the two types that change the configuration.

- No packet can become a `MsgPropose`. Ours are postcard, and `council/consensus.rs` builds raft's messages from an enum
  that has only appends, heartbeats, votes and their replies.
- No entry has such a type. The type is never sent or stored, and `council/log.rs` makes every entry with the default.
  A change of voters is an ordinary entry, which we apply by a call.

`cargo deny check licenses bans sources` passes. Its check of advisories could not fetch its database where we worked, so
**it has not been run**, and there may be others. The workflow runs all four.
