# An ffmpeg run's first files reached different servers while starts were refused

**Found by** an independent, model-run test of 9f8ad915, on real processes.

## How it showed

Three full servers refused large starts in turn, while 15 small ffmpeg runs with a video and an audio-only variant started through a directory node.
With `vod` and a GOP of 2.5 s, 4 or 5 runs got 400 for the rest of their files. Without `vod` and with a GOP of 3 s, 9 runs lacked one or two of 11 files in the audio rendition.

## Cause

9f8ad915 made each server report `RefusesStarts`, and a directory node sorted the servers by that flag for each request of a stream without holders. The flag changed between the variants' first files.
Without playlists, only a server that has both files sees two variants, so the first one became the run's only variant.

The missing audio files have the same cause. They had got 201, and by their numbers were saved in a broadcast without renditions, which preceded that of both.
The split did not show in the control, nor with a GOP of 2.5 s. With a GOP of 3.5 s every run has such a first broadcast, also in the control: that is the documented cost of a variant that is over 1 s late.

## Fix

The flag is removed, and so is the slowness that a server reported while it limited starts, which changed the same order and also turned viewers away. A directory node now learns of refusals only from responses.
Instead, a server without CPU time for the start of an ffmpeg run asks up to three random servers, nearest regions first, and forwards the request to one that admits it. That server becomes the owner.

| Rule | Reason |
|---|---|
| The question has no body, and a server asks at most 50 times a second | A refusal must stay cheap if all servers are full |
| A start is delegated only if both servers' links have room | The later files may take the same path, and forwarding costs the link as much as saving |
| Only ffmpeg's files are delegated | Other publishers retry elsewhere. An opening reserves nothing at its forwarder, and precedes the key check |
| An unlisted file from a directory node is delegated only once the run's first files are complete | Once the stream has an owner, the other variants' first files would go there. In virtual time, 6 of 12 files were lost without this rule |

| Real processes, one run each | becdeae6 | After |
|---|---|---|
| Runs with `vod` that are refused | 5 of 15 | 0 |
| Runs without `vod` that lack audio files | 9 of 15 | 0 |
| Runs that upload directly to a server without CPU time, and save their 12 files | 0 of 10 | 10 |

**The option that lost** kept the flags for 15 s from a stream's first request. It passed the first test, but each directory node would have had its own copy, and a direct upload would still have waited.

**Costs.** A delegated start takes a read of etcd and at least two calls more. With `vod` it waits for the run's second file. A server without CPU time still forwards every file of an ffmpeg that knows only that server.
By reading, a server that becomes or stops being [slow](slow-servers.md) between two first files still changes the order.

## The first version dropped viewers

It also delegated openings and native uploads, and skipped the forwarder's link check for openings and for requests of a directory node. The premise was that later uploads go to the owner.
But a directory node sends none to an owner in another region, and a publisher need not follow an opening's result. An independent, model-run test of starts at full servers found three regressions.

| Real processes | First version | Now, one run each |
|---|---|---|
| Viewers of 132 that nine starts of 6 Mbit/s disrupt, through a directory node | 77 and 66 | 0, and the starts are refused |
| The same after an opening at a full server | 125 | 0, and the starts are refused |
| First save of an ffmpeg run, while openings with a wrong key use the budget of calls | up to 7.5 s | Not run. No opening makes a call |

The forced retry of the first files also exposed [an older bug](bug-retry-forgets-init-section.md).

Delegating a full link's starts within the region was not kept. Each start still sends its first files over that link, and a directory node also uses servers of other regions.

**What remains.** An ffmpeg run waits at a server whose link refuses it, and loses its files, even if another server would admit it (`TestRunAtAFullLinkStartsAtAnotherServer`).
That needs a cluster without room for the viewers that the run would displace. With two of three servers in that state, 11 of 20 runs through a directory node saved nothing. With four of five, 2 of 4 did.
The first version started such runs, and so did the flag.

## Runs whose files grow dropped the forwarder's viewers

A forwarder reserved the measured bitrate of a delegated run, whereas a local start reserves the declaration. An independent, model-run test of starts sent nine runs to a server of 50 Mbit/s without CPU time: 10 s of a still picture, then 4.9 Mbit/s.
Five started, and disrupted 40 and 34 of its 88 viewers. Before delegation, none started.

The forwarder now reserves the declaration, or `max-bitrate-mbps` without one, until a file is overdue. Three runs start, and no viewer is affected (`TestForwarderOfADelegatedRunReservesItsDeclaredBitrate`).
The cost is that a small undeclared run reserves the maximum there. By reading, a run that pauses for over a segment duration is measured again afterwards, as is any upload whose start was not delegated.

## Tests

`TestRunAtAServerThatRefusesStartsKeepsAllFiles`, `TestServerWithoutCPUTimeDelegatesAStart`, `TestServerWithAFullLinkDelegatesNoStart`,
`TestStartIsRefusedIfItCannotBeDelegated` and `TestRefusedStartsShareABudgetOfDelegateCalls`. They replace `TestHLSFileOfANewStreamAvoidsAServerThatRefusesStarts`.
