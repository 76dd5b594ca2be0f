// Package node assembles the services of each role into a running node.
//
// # Connections between nodes
//
// Each node has one internal port. A connection names its protocol and version, and proves the cluster secret in its
// first message. It is encrypted with mutual TLS. Calls use gRPC, and segments travel as framed messages on long-lived
// connections.
//
// # State files
//
// A server keeps these files in data-dir, beside its segment log. A restore of etcd needs them.
//
//	key-table.log         the key table and its cursor
//	held-streams.log      the record of each held stream, written before the first segment of each epoch
//	boots.json            the processes that have held the lock of data-dir since the machine's boot
//	etcd-position.json    the newest state of etcd that the server has seen
//	retained-history.json the known servers, and the last 1,024 ended broadcasts
//	private-streams.json  the private streams that nodes have declared
//	usage/MINUTE.json     the usage of one minute, for 25 hours
//	outage-start.json     when the server last served
//	restart-reserve.json  the bit rate of its viewers at that time
//	probe.tmp             written and synced every 10 s, and every second during a disk fault
//
// A .json file is replaced atomically, and ends with its CRC-32C. A .log file gets one line for each change, and is
// rewritten at each start, after a failed write and whenever it has doubled. A torn last line is ignored.
//
// A server logs a damaged file and ignores it, as if that part of its disk were lost. There are three exceptions. It
// keeps the intact lines of key-table.log and lists the table again. It does not start with a damaged
// private-streams.json. It counts as missing in the usage of a damaged minute.
//
// # Start and stop
//
// A server or directory node refuses public connections until it has registered in etcd, so that clients go on to
// another node at once. A stalled disk delays an exit by 8 s. After SIGTERM, a server exits once no HLS player has
// asked for 10 s, or for twice the longest segment if that is longer.
//
// A node stops in three steps: it closes its public listeners, finishes its running requests, and stops its services.
// Uploads get up to 60 s, within a server's drain-timeout. A node that runs again after a restore keeps its listeners
// open, and the files of ffmpeg that it has received continue with the new services.
//
// The members of the embedded etcd compare their contents once a second, at each other's client-url. A member serves
// clients only while a majority agrees with it. It does not start while a running member has another history, unless a
// majority has its own. Once it has found another history on a majority, it starts only beside a member with its own.
package node
