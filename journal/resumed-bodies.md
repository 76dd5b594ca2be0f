# Resuming a broken body

A Go viewer on a link of 1.1 times the bitrate needed 6.43 s for a segment whose server paused before the last byte: 1.8 s for the body, 2.9 s of silence,
and 1.8 s for the whole body again. A number has one content, so any server can send only the rest.

| Option | Result |
|---|---|
| `Range` with `If-Range` | The server chooses the segment, so the condition needs an entity tag on every response. Status 206 is new to both checkers and to every client |
| The streamed responses of `parts=1&offset=` | They bypass the choice of a segment, and have a shorter timeout and no `Bitlark-Body-Timeout` |
| **`offset` alone, on an ordinary 200** | Chosen. The choice sees a smaller segment, so every rule for deadlines and markers applies unchanged |

The first attempt kept the bytes when the read failed, and still took 6.43 s. The viewer starts its second attempt while the first is open, so the
offset must follow each read. Links of 0.4 to 2 s for a segment now stay within 6 s, in virtual time.

The viewer keeps bytes only if its link needs 0.5 to 2.4 s for the segment. A faster one repeats it in time. A slower one would report the time of
a small remainder, which hides that it is slow.

Both checkers join the broken body and the remainder, and verify the digest of the whole. Neither has a new excuse.
