// Package host reads and sets what a node needs of its machine: the TCP settings, the descriptor table and the scheduling priority.
// Its subpackages detect a lack of CPU time and suspensions, and manage ports and child processes.
package host
