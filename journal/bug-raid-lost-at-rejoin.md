# The watch page lost a raid when it had to join again

If the source had ended meanwhile, `index.m3u8` answered 404, and the page gave up its token and the raid.

| Option | Result |
|---|---|
| Remember the raid, and follow it at a 404 | A takedown gives the same 404, and a cancellation is invisible. The page would follow both |
| Raid headers on that 404 | Directory nodes send it too, and know no viewer's raid |
| **Resume on `rewind.m3u8`, which admits a viewer of an ended broadcast** | Chosen. The server's playlist decides, and the viewer can also play the rest of the broadcast |

"Waiting for the broadcaster" for a hung server did not reproduce while segments arrived. It needs a last playlist without a new segment, from which the page
drew that conclusion for as long as no other came. A failed request now withdraws it.
