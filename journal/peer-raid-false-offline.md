# A 404 in peer-raid

## Problem

One `bitlark-lab peer-raid` run on two busy cores ended with 404 `stream-offline` for `stream-0`, which might have been a wrong answer. Its logs are lost.

## Probable cause

The benchmark's viewers joined by the clock, without waiting for their stream's first save. With that run's seed, the first segment of `stream-0` is due at 1.36 s and its first viewer at 4.27 s.
A save that takes 2.9 s makes the 404 correct. The runs just before and after it had a lag p99 of 3.1 s with transfers of under 0.5 s, which suggests such saves.

Viewers now wait for the acknowledgement, so a 404 in this benchmark can no longer mean a late first save. The test with a delayed first save got the same error without that wait.

## The search for a wrong answer

- **Reading.** Each 404 for a join follows an etcd read, a watch barrier or a proof of the end that began after the request. That holds for directory nodes, servers and the HLS entry. `max_stale` does not apply to an end.
- **Stress.** Four clusters shared two cores, and a random node of each was paused for up to 600 ms every 150 ms. Viewers joined as soon as the first segment was acknowledged:
  through entry servers, through the directory, with HLS, and with exact joins. None of 1,936 joins got a 404.
