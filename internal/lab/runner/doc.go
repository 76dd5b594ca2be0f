// Package runner runs one host's share of a workload on real processes: its nodes, its load
// workers and its faults. A run on one machine is a run with one host.
//
// # Layout
//
// A cluster has three directory nodes in each region, and five etcd members, or three with fewer than five regions.
// Each run binds a random address in 127.0.0.0/8, so runs can share a machine. Child processes die with the lab.
//
// Package plan derives that layout, labnode and load are the child processes, fault injects the faults, and result
// merges the hosts. Nodes keep their data in a directory that is removed at the end. --log-dir saves the start and the
// end of each process's log, 24 MiB in all. The build of --node-executable must understand the same node settings.
//
// # Several hosts
//
// By default each host gets a contiguous range of the servers, so it belongs to about one region. A small stream's
// broadcaster and viewers share one worker, which checks it alone. For the other streams each host exports a summary,
// and merge compares contents and times across hosts. Where the summaries would exceed 24 MiB in all, frequent
// violations lose their viewer, detail and exchanges. Their counts stay exact.
//
// With --interleave-regions, all hosts share the load of a regional raid or an evacuation, and a lost host takes nodes
// of several regions. Hosts of etcd and directory nodes get the fewest servers. A host whose nodes are not ready at
// --start-at fails. Its result file appears when its workers have ended, and its nodes run until 19 s after the
// measured period, for the fetches of other hosts. Only a host without load can use --rejoin, or lack a result after a
// fault that merge --fault declares.
//
// # Progress line
//
// Every 5 s a host prints these fields about its own processes:
//
//   - viewers, replicas, busiest: Slots and replicas at its servers, and the reserved share of the fullest.
//   - joining, deliveries/s, uploads/s, retries: Its clients: viewers without a first segment, deliveries,
//     acknowledged uploads and failures.
//   - raid: Viewers and replicas of the first raid's stream, on the first host.
//   - cores: Of its nodes, its workers, the whole host, the hypervisor, and its busiest process.
//   - lag: The longest delay of a worker's timer.
//   - packets/s: The host's TCP packets, retransmits, drops and listen overflows.
//   - CRASHED: Processes that have exited by themselves.
//   - SUSPECT: Apparent violations by clause, including those that a fault will excuse.
//   - retries, failed at: The most frequent causes of failure; the nodes, as ID@host index, with the most unanswered
//     or 5xx requests.
//
// # Large or busy fleets
//
//   - Above about 100 hosts, add --directory-hosts and --metadata-hosts, because the packet rates of those nodes grow
//     with the fleet.
//   - On hosts that are over a third busy, add --interleave-regions and --coalesce-responses, and enable transparent
//     huge pages. Do not coalesce with --scheduler off, where bodies are slow.
//   - A hypervisor can wake idle virtual cores late, which shows as stolen time. A busy loop on each core, under
//     chrt --idle 0, avoids that unless the physical machines are full. See journal/scale-after-the-redesign.md.
//   - Do not set GOMAXPROCS, which would limit etcd too. If the hosts' packet rate is the limit, see
//     scripts/filter-lab-acks.sh.
//   - Declare a fault from outside the lab, such as a power cut, with merge --fault. A failure that depends on a
//     stream's servers is then undecided, which makes the run invalid.
package runner
