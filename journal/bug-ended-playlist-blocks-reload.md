# A blocking reload waited for a playlist that had ended

Found by an independent, model-run probe of 074a7c2, in which a request with `_HLS_msn` took 2.5 s on an ended broadcast.

The server held every such request for the hold time, also when the playlist already had `EXT-X-ENDLIST` and could get no further segment. It now answers that one at once.
While the playlist of an ended broadcast is still open, the request waits as before, because the broadcaster may return and the player would otherwise poll without a pause.

`TestReloadOfAnEndedPlaylistDoesNotBlock` shows it.
