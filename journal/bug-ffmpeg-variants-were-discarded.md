# Variants were discarded while ffmpeg reported success

**Found by** a model-run review of the manual, which listed three cases, and an independent, model-run test of input, which found the fourth.

| Input | Cause | Fix |
|---|---|---|
| A variant named `index` | `index.m3u8` counted as proof of a single variant | Its first file declares it in the write that selects it, so any later variant finds it |
| Names that differ only outside ASCII | Both gave one rendition name | The later one gets a checksum of its playlist's name. A server without etcd can derive that from the names alone |
| `-hls_playlist_type vod` | Playlists come only at the end, and only they named variants | First files with the same timestamps, different bytes and the same final number are variants |
| A file name in Latin-1 | JSON replaced the byte in the stored pattern, so no file matched it and nothing was saved | Bytes that are not UTF-8 are read as Latin-1. Percent signs would add digits to the file's number |

**A failed first attempt** added `index` to the record when the second variant arrived. It had no declaration then, so viewers got two discontinuities, and at another server it stayed a run of its own.

**Tests.** Six cases of `TestVariantsBecomeRenditions`, `TestFileNameThatIsNotUTF8IsSaved`, `TestFirstFilesShowTheirVariants`, `FuzzFirstFiles`, and with ffmpeg two cases of `TestEncodersSupplyRenditions`.
The fake etcd of those tests now encodes its records as JSON.

**Changed test.** Two cases of `TestSeparateAudioAndVideoRefuseTheirRun` have a complete variant beside audio, without playlists. They expected a refusal or a discarded variant, and now expect both renditions.

**Cost.** The first file of `index.m3u8` still waits for nothing. If that variant comes first, the others join with one discontinuity.

**Still open.** ffmpeg numbers the sections of fMP4 variants by their position, and names their files by `name:`. Without a playlist, only the order of the requests connects the two.
Those can overtake each other, and a wrong section makes a rendition undecodable, so such files get 400 with the option that helps.
