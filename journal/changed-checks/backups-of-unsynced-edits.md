# Changed check: what `fuzz --backups` takes a backup to hold

| Before | Now | Verdict |
|---|---|---|
| It credited a backup with every character that the rig had seen in its peer. The rig looks without a sync, and a backup has only what is synced. | Each peer syncs before its backup is taken, as it does for any client's question. The backup is credited with the same characters. | As strict, and the old check was wrong. |

In seed 4107000234 at 5d386a62, a peer had passed on an edit one second before its backup, and had shown it to no client. All five peers were then put back, the author to an earlier day. No disk had the edit, and the check called it lost from that backup.
