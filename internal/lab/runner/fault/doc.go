// Package fault applies the fault events of a workload to the nodes of one host.
//
// # Targets
//
// A target is resolved 700 ms before its fault, through the admin API where it names a stream. One of several hosts
// that has no answer in time uses one from 5 s before the fault. Ties are broken by the seed. On several hosts,
// full_server is the fullest server of one of them. A partition of a whole region keeps the links inside it. A kill
// closes the node's connections; a pause is silent, like a lost machine.
//
// test/e2e/lab_faults_test.go runs short versions of the scenarios in workloads/faults, except that host-lost needs
// several hosts and test/e2e/ingest_faults_test.go wipes both holders.
//
// # CPU shortage
//
// A cpu_limit gives its nodes on each host one common quota: share of what they used in the previous 4 s. When they
// have used a period's part of it, they are stopped by a signal until the next period of 100 ms, as under a
// container's limit. It needs no privilege and changes no setting of the machine. The share holds for their sum, as on
// a shared host: a directory node that gets busy takes its time from the servers.
//
// # Random faults
//
// --random-faults draws kills, wipes, pauses, partitions, link delays and broadcaster restarts of 0.5 to 15 s, one at a
// time, with at least 60 s between wipes.
package fault
