// Package faults injects a seeded sequence of faults into a local cluster.
//
// These are the scenarios of --faults. None includes a clock step or a power loss.
//
//   - kill- and pause- owner, backup, replica: SIGKILL for up to 20 s; SIGSTOP for 1 to 4, 10 or 30 s.
//   - partition- owner, backup, replica, holders, region: These nodes reach only each other and the clients, for 1 to
//     4, 10, 20 or 30 s. partition-link cuts only the link between two holders. They need root and nft, and are not
//     in the default list.
//   - wipe-holders, wipe-ended-holders: Both holders of a live stream, or of one that has ended, lose their disks 60 s
//     apart.
//   - roll-back: An owner restarts on a copy of its disk that is 15 s old.
//   - kill-holders, pause-holders: Both holders at once.
//   - lose-holders: Both holders stay down for 50 s, which ends the broadcast.
//   - lose-holders-in-save: The same, after the owner's sync, the backup's sync or the acknowledgement of an upload.
//     Its stock publisher gets no response and repeats it without a time limit.
//   - wipe-after-save: One holder loses its disk right after an acknowledgement, which the publisher does not get.
//   - pause-and-kill: One holder is killed while it takes over from the other, which is paused.
//   - kill-etcd-and-owner: Both at once, for 20 s.
//   - kill- and pause- directories, etcd: All directory nodes of a region; etcd.
//   - wipe-etcd, roll-back-etcd, each also with -in-restart: etcd returns empty, or with a copy from before a
//     failover; alone, or in a restart of all nodes. bitlark etcd restore follows after 30 s.
//   - pause-ingress: With --ingress, SIGSTOP for 1 to 17 s, during which its encoders reconnect elsewhere.
//   - takedown: One more stream starts, and is taken down after 9 s while its clients keep trying.
//   - drain, terminate: bitlark drain and then a wiped disk; SIGTERM.
//   - rolling-restart: SIGTERM and restart of each node in turn. To test an upgrade, replace the file of --binary once
//     the cluster is up.
//   - restart-cluster, restart-cluster-and-wipe: SIGKILL of all nodes; also with one holder's disk lost.
package faults
