// Package timetable shows where the time of a lab run goes. journal/where-the-time-goes.md has an example and the error sources.
//
// # Phases
//
// The phases follow from the plan and do not overlap. One begins with the nodes, the broadcasts, the initial viewers, the
// measured period, each event, and the end of each fault. A request belongs to the phase in which it began. A host has
// finished a phase when the last such request of its clients has ended. After a fault or its end, only the resumes and
// retried uploads that began within faultEffectTime count. The hosts of servers also have repairs and returns (see Kind).
//
// # Sources
//
//   - Requests: Each worker records all of its requests.
//   - Hosts: The kernel's counters of the cores that the lab may use, of TCP and of the link to the other hosts, once a second.
//   - Processes: CPU time, run queue time and socket writes, from the telemetry samples. They lag by up to half a second.
//   - Purposes: CPU profiles of a sample of the processes, one for each phase. They divide the exact CPU time of their role.
//     They lack the runtime's monitor thread and the workers of io_uring, whose time is thus spread over all purposes.
//
// Each host sums its processes by phase and role, so its result grows by a fixed amount, whatever the fleet's size.
package timetable
