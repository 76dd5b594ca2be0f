package store

import (
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
)

// The keys that several packages use. Each value is a versioned JSON envelope; see EncodeValue.
const (
	KeyRoot           = "/bitlark/"
	NodePrefix        = KeyRoot + "nodes/"
	MemberPrefix      = NodePrefix + "member/"    // Kept until the node is removed.
	LeasePrefix       = NodePrefix + "lease/"     // Bound to the node's lease.
	RemovalPrefix     = KeyRoot + "removals/"     // Empty values, which garbage collection deletes.
	DiskLossPrefix    = NodePrefix + "disk-loss/" // Times, at ID or ID/SUFFIX, which garbage collection deletes.
	GenerationKey     = KeyRoot + "generation"
	WriterPrefix      = KeyRoot + "writers/" // Empty values; see Writer.
	LastWriterKey     = KeyRoot + "last-writer"
	HorizonKey        = KeyRoot + "writer-horizon" // See compareHorizonAbove.
	RaidPrefix        = KeyRoot + "raids/"         // Each is bound to a lease of its own.
	RepublishedPrefix = KeyRoot + "republished/"
)

// ListRegistrationKeys returns the keys that the registration of node id consists of.
func ListRegistrationKeys(id cluster.NodeID) []string {
	return []string{MemberPrefix + string(id), LeasePrefix + string(id), RemovalPrefix + string(id)}
}

// NewDiskLossWrite records that the data-dir which server id has had until now is no longer in the cluster.
func NewDiskLossWrite(id cluster.NodeID) clientv3.Op {
	return clientv3.OpPut(DiskLossPrefix+string(id), EncodeValue(time.Now()))
}
