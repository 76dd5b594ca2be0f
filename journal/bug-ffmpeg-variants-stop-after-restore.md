# After a restore and a crash of servers, fMP4 variants saved nothing more

**Found by** an independent, model-run test of publishers, in a random fault run.

**How it showed.** etcd was restored, and 6 s later three of four servers crashed for 3 s. Six of 16 runs then got "the initialization section has not arrived" until they ended.

**Causes.** A restore omits the run's record, and nothing stored it again. A server without it reads the window, but took a failed listing for an empty one, and stored the variants as those of a new run.
Their declaration then looked for the section without the rendition's name, and so never in the window.

**Fix.** A failed listing repeats the attempt, and counts as an outage, so the file is held. The declaration passes the name. The next file after a restore stores the cached record again, in the background.

**Result.** None of 16 runs stopped. **Cost:** one write to etcd for each run after a restore.

**Tests.** `TestVariantsContinueAfterTheLossOfTheirRecordAndAFailedListing`, `TestRunningEncoderStoresItsRecordAgainAfterARestore`.

## Runs without playlists, and runs from 03ac1ae5

A later independent, model-run test restored etcd while one server restarted. Up to 5 of 20 runs with variants and `-hls_playlist_type vod` saved nothing more, and so did 5 of 16 runs with a date in their names that 03ac1ae5 had begun.

**Cause.** Only a file with a playlist took the renditions from the window, and only the pattern without times was compared with it. Any other file stored its own pattern as the run's variant, which the owner then refused.
A server also took its own first files for those of the run. Without any restore, `out_010.ts` and `out_110.ts` at a new server therefore declared two more renditions.

| Option | Why not |
|---|---|
| Put the records in the backup | It is older than the run |
| Write them back in a fence | The only server with a copy has restarted |
| Store the record on the holders' disks | A new format and a new peer message for what the window already shows |

**Fix.** Each file that finds no variant calls `recoverRecord`, which compares both patterns. A file without a playlist belongs to the recovered rendition whose name follows from its prefix, if its number is at most 1,000 above the newest index.
While the window is unavailable, a variant is stored only after the owner has accepted it. First files that match known renditions declare nothing.

**Result.** On real processes, 0 of 20 and 0 of 16 runs lost a file, in one run of each script. Of the [122 namings](bug-ffmpeg-file-names.md), only one that already failed has changed.
**Cost:** one more read of etcd and of the window for a server's first files, unless their number is 0.

**Open.** With `-start_number 10` after a name that ends in a digit, only the record shows where the number begins: `TestStartNumberOutlastsARestore`.
By reading, the window also cannot identify a single variant whose names contain a time that no pattern omits.

**Tests.** `TestVariantsWithoutPlaylistsContinueAtAnotherServer`, `TestSeparatedVariantsWithoutPlaylistsOutlastARestore`, `TestRunWithADateThatAnEarlierReleaseHasStartedOutlastsARestore`, `TestTimeInAnUnlistedNameIsNoIndexOfARecoveredRendition`.
