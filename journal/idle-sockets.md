# A socket that keeps nothing

**The problem.** 200 tabs on a document of 20 MB took 4 GB. tungstenite, which axum's sockets use, copies each message into a buffer that never shrinks, in both directions.

| Option | |
|---|---|
| Send long messages in fragments | axum cannot. With tungstenite itself it mends only one direction: a tab that has pasted a text still keeps it. |
| Build the socket anew after a long message | Loses whatever it has read ahead. |
| **soketto** | Chosen. It writes from the caller's bytes, and reads into the caller's vector. A socket has 20 KiB of fixed buffers. |

`idle_sockets_keep_nothing_of_what_they_have_carried` has 30 tabs each read and send a megabyte, and allows the heap to grow by four in all.
