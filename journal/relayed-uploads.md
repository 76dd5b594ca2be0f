# Uploads through a third server

**Problem.** A server that was partitioned from both holders saved no upload, and ffmpeg has only one URL. [The first relay](bug-node-cut-off-from-holders.md) started after a delay, and so doubled the load of a full link.

**Rule.** Only small calls are evidence. After the backup has left one unanswered for 1 s, the server probes both holders, and the owner through one server in each of up to four regions.
It relays only if both holders stay silent while a relayed probe returns. All probes share the server's uplink, so a full link delays them alike. The relay is kept for a minute, or until a call fails.

**Simulated.** Before, each upload got 503 after 6 s. Now the first is saved within those 6 s, by its timers after about 2.7 s, and the next within 0.5 s. With 0.3 to 3 s of queueing on the uplink, no relay is chosen.
No real processes were run.

**Cost.** One upload a minute repeats the detection. After a crash of both holders, each waiting upload causes up to six probes a second. Listings and reads are not relayed.
A server that reaches nobody on the holders' side still answers 503.
