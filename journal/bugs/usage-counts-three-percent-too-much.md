# A site's `usage` was 3.2% over what its link had carried

- Class: promise
- State: open
- Found by: the story `silent_site`, seed 177125220, at b400a554
- Test: none, since it was not reproduced

**How it showed.** As L3, which allows 3%. A ship of two laptops gave 120,624 bytes, and the story's relay had carried 116,886 by a moment later.

At 799f2bb8, seed 300035787 gave 88,640 against 84,902, which is 4.4% over.

**Cause.** Not traced. We first blamed a relay that answered before it had read its packets. It now reads those first, and **both runs are over by exactly 3,738 bytes**. So it is some fixed exchange, perhaps a handshake, and not a share.
In eight fleets with no typing the two counts were equal to the byte, also in the four where the first laptop heard late of the second.

**Tried at dc5297b0.** L3 held in one run of each of the two seeds.
