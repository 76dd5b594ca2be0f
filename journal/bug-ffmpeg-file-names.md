# ffmpeg's file names were taken for other variants, or for one

**Found by** an independent, model-run test of publishers, with ffmpeg 5.1 and 9 and no fault.

| How it showed | Cause | Fix |
|---|---|---|
| `%v.m3u8` with `-hls_playlist_type vod` mixed two variants, and the run was then refused | `00.ts` alone counted as a name without a prefix | That needs two names |
| `out_%v.m3u8` with `vod` and `-start_number 10` saved ten files | `out_01` counted as the prefix | Undone, see below. Shared digits with the length of a time are all the number |
| `v%v.m3u8` with `vod` and fMP4 saved one file | `init_0.mp4` matched only a whole word | None. The 400 names the option that avoids it (see below) |
| `file-%Y%m%d%H%M%S-%%04d.ts` saved one file | Each file had another pattern | A file in the variant's playlist is the variant's. Patterns omit dates, for files without a playlist |
| `%s.ts` with `vod` or `-hls_list_size 1` had false discontinuities | Only a playlist with both files showed that no file lay between | So do timestamps that continue those of the server's last file |

**Result.** With ffmpeg 9, 17 of 18 combinations of these options saved 13 of 13 files without a discontinuity. That was with the rule that is withdrawn below, without which `v%v.m3u8` with fMP4 fails too.

**Tests.** `TestFileNamesWithATimeAreSavedWithoutDiscontinuities`, `TestVariantsWithoutPlaylistsKeepAllFiles`, `TestFirstFilesShowTheirVariants`, `TestSectionsAreAssignedOnlyByTheirNames`.

## Regressions

A second independent test found three.

| How it showed | Cause | Fix |
|---|---|---|
| `name:cam01` and `name:cam11` with `vod` got a false discontinuity and 409 | Their first files look like those of `%v` with `-start_number 10` | That rule is removed, so the default start number wins again. The next section serves both |
| `name:2048x1024` and `name:2000x1000` with `vod` saved no file | Both counted as dates | A date needs a valid month and day, and no `x` |
| `%Y-%m-%d_%H-%M-%S.ts` got 409 with advice about run names at the next minute | The final number wraps | A later time without a higher index gets 400 that names `-strftime`, at the server of the last file. `TestOnlyAWrappedFinalNumberIsRefusedForStrftime` |

A time without seconds is still not omitted from a pattern, because a variant's name after a date, such as `_240` and `_140`, would then be taken for one.

## Several readings of one name

A third independent test found that variants named `2048_1024` and `2000_1010` saved no file with `vod`, because both counted as dates. A `-start_number` of 10, 20, 100 or 1000 still lost files after a name that ends in a digit.
Each earlier fix had chosen one reading of a name, and had broken the other. Now all readings stay, and the run decides:

- The record keeps each variant's first file name. Each split of the digits that those names share gives a prefix, and indexes count from the first file with any of them. The index nearest to the run's newest wins, as it already did between variants. The final playlist's numbers are converted in the same way.
- If two variants give the same index, the prefix that is literally closest wins. That also separates `cam1` from `cam10`.

Removing the masks was not chosen: variants with `-strftime` and `vod` would save one or two files again, as at 03ac1ae5.

Real ffmpeg 9 sent 15 files of two variants in each of 122 generated namings: ten pairs of names, six file patterns and eight start numbers.

| Namings | 03ac1ae5 | 5684432c | Now |
|---|---|---|---|
| Both variants are whole, without a discontinuity | 10 | 70 | 117 |

With `vod`, 03ac1ae5 saves one variant, often mixed with files of the other. Two of the five others, `720p` beside `720p60`, have all files and one discontinuity.
Three have a name like a date directly before a `-strftime` time, which the mask takes for that date's time of day. They lose nearly all files, as at 03ac1ae5. `TestDateLikeNameBeforeATimeIsMatched` is the expected failure.

That table held in three of four runs, two of them on loaded cores. In the first, beside a browser test, five more namings lost files or had extra renditions. That is untraced.
First files that reach different servers would look like that.

**Cost.** One more file name for each such variant in the run's record. **Test:** `TestNamesWithoutPlaylistsGiveConsecutiveIndexesOfTheirVariant`.

## Servers read one name differently

A fourth independent, model-run test found regressions of that rule. Each server chose the reading nearest to its own newest file. A server without one read `720p3015` as file 3015, where the first counted 315, and the higher index made all later files late.
The variants `600` and `6000` got each other's files, and fMP4 variants such as `720p30` or `1080` never got their `init_%v.mp4`.

A reading is now a function of the name and the run's record (`startnumber.go`). The run uses the longest prefix that no name has excluded. A name that excludes one raises `MinDigitCount` in the record, and a server that has missed 20 files reads the record first.
With the default start number, the longest prefix is the true one, so no server depends on that write. A section's name is also compared with the first file's name without its `0`.
`720p30` is now the rendition's name instead of `720p`, so that the window shows the prefix after a loss of the record.

| Real ffmpeg 9 | Before | 88f718d6 undone | Now |
|---|---|---|---|
| Whole among 130 namings of 15 files, with three changes of server | 125 | 100 | 125 |
| Refused of 240 files of `720p30` and `480p30`, in three schedules of servers | 40, 190, 152 | 0, 1, 1, each with false discontinuities | 0, 0, 0 |
| Refused of 48 without `vod`, if their first playlists are lost (03ac1ae5: 1) | Not measured | 38 to 42 | 0 |
| Refused of 28 files of `600` and `6000` | 27 | Needs its own fix | 0 |

The figures of "Before" in rows 2 and 4 are the test's. Undoing the rule was built first, and rejected for rows 1 and 3.

**Cost.** Only where the first files share two or more final digits: one read of etcd at a change of server, and a write in the background for each excluded reading.

**Limits.** If etcd is down, a server that returns after 80 or more files can still use an excluded reading. That needs a start number of two or more digits, and was not run.
By reading, equal final digits of another form, as in `hi30` and `lo30`, lose files at a server that has only the window, as `-start_number` does.
`720p` beside `720p60` still needs the server's newest index, and lost 2 of 30 files with the changes of server, as before. `TestExtendedVariantNameIsMatched` is the expected failure.

**Tests.** `TestServersReadTheNamesOfVariantsAlike`, `TestVariantNamesThatDifferInFinalZerosAreSeparated`, `TestLaterFirstFileDoesNotChangeTheStartDigits`.
`TestNamesWithoutPlaylistsGiveConsecutiveIndexesOfTheirVariant` now passes only the record from file to file, for 1,200 files.

## What remains

Both cases need `vod`, whose playlists arrive only at the end. The options are judged by reasoning, and none was built.

**A time of day without a date.** `120002-1.ts` follows `120000-0.ts`, but `200000-1.ts` can be another variant than `100000-0.ts`. Omitting such numbers would mix variants that are named after their bitrates.

**Named fMP4 variants.** Nothing names the section of `high0.m4s` among `init_0.mp4` and `init_1.mp4`.

| Option | Why not |
|---|---|
| The order of arrival | Each request has its own connection, and a small section overtakes a large fragment |
| The tracks | Two sizes of one video have the same tracks, and a slice header has no picture size |
| The larger fragment gets the larger picture | A guess, whose failure saves undecodable segments without any error |
| Hold the files for the final playlist | A live run outlasts any memory |

**Withdrawn:** commit deb2c1a1 took the final digits of a name for its position, so that `v%v.m3u8` worked. A review found that `name:q1` before `name:q0` then exchanged the sections without an error. Its requests have the names of those of `q%v.m3u8`,
and the media cannot tell them apart, for the reasons above. Both get 400 again.

A whole last word that is a number, as in `stream_1`, still selects `init_1.mp4`, which `stream_%v.m3u8` needs. So `name:q_1` before `name:q_0` exchanges the sections unless their names contain `%v`. The manual says so.
`TestMP4VariantsWithNumberedNamesDoNotExchangeSections` is the expected failure. A refusal would also stop `stream_%v.m3u8`, whose requests have the same form.
