package api

// NodeDiskFault serves viewers, but its disk is full, read-only, failing or stalled.
const NodeDiskFault NodeState = "disk-fault"
