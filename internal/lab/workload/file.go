// Package workload parses workload files, scales them, and derives the streams, viewers and events
// of a run. Everything is a deterministic function of the file, the scale and the seed, so real
// processes and the simulator receive the same load.
package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"go.yaml.in/yaml/v3"
)

// File is a workload as written, with counts at full scale.
type File struct {
	Name        string        `yaml:"name"`
	Description string        `yaml:"description"`
	Seed        uint64        `yaml:"seed"`
	Duration    time.Duration `yaml:"duration"`
	Fleet       Fleet         `yaml:"fleet"`
	Background  Background    `yaml:"background"`
	Events      []EventSpec   `yaml:"events"`
}

// Fleet describes the servers.
type Fleet struct {
	RegionCount        int     `yaml:"regions"`
	ServerCount        int     `yaml:"servers"`
	ServerCapacityMbps float64 `yaml:"server_capacity_mbps"`
	// CapacityFactors multiply the capacities of each region's servers in turn.
	CapacityFactors []float64 `yaml:"capacity_factors"`
	ServerWeights   []float64 `yaml:"server_weights"`
	// RegionLinkGbps is the capacity between two regions in each direction, or 0 for no limit.
	RegionLinkGbps float64 `yaml:"region_link_gbps"`
	// HasUndeclaredLinks leaves that capacity out of the nodes' settings.
	HasUndeclaredLinks bool `yaml:"undeclared_links"`
}

// Background describes the steady load. A mean time of 0 disables that churn.
type Background struct {
	StreamCount       int                 `yaml:"streams"`
	ViewerCount       int                 `yaml:"viewers"`
	ZipfExponent      float64             `yaml:"zipf_exponent"`
	MaxStreamViewers  int                 `yaml:"max_stream_viewers"`
	ViewerWeights     []float64           `yaml:"viewer_weights"`
	HomeRegionShare   float64             `yaml:"home_region_share"`
	BitrateShares     map[float64]float64 `yaml:"bitrates_mbps"`
	MeanWatchTime     time.Duration       `yaml:"mean_watch_time"`
	MeanBroadcastTime time.Duration       `yaml:"mean_broadcast_time"`
	SlowViewerShare   float64             `yaml:"slow_viewer_share"`
	// LowerRenditions are the bitrates of each stream's further renditions, as descending shares of its own.
	LowerRenditions []float64 `yaml:"lower_renditions"`
	// MeanRenditionTime is how long a viewer on a reference link keeps a rendition.
	MeanRenditionTime time.Duration `yaml:"mean_rendition_time"`
}

// EventType is the value of an event's type key.
type EventType string

// Event types.
const (
	EventRaid               EventType = "raid"
	EventLeave              EventType = "leave"
	EventLookups            EventType = "lookups"
	EventKill               EventType = "kill"
	EventPause              EventType = "pause"
	EventPartition          EventType = "partition"
	EventLinkDelay          EventType = "link_delay"
	EventBroadcasterRestart EventType = "broadcaster_restart"
	EventCPULimit           EventType = "cpu_limit"
)

// Shape is the distribution of a raid's arrivals over time.
type Shape string

// Raid shapes.
const (
	ShapeLinear      Shape = "linear"
	ShapeFrontLoaded Shape = "front_loaded"
	ShapeStep        Shape = "step"
)

// Direction is the traffic of a partition's target that is lost.
type Direction string

// Partition directions. The key one_way: true is short for DirectionOutbound.
const (
	DirectionBoth     Direction = "both"
	DirectionInbound  Direction = "inbound"
	DirectionOutbound Direction = "outbound"
)

// Role selects the nodes of a fault.
type Role string

// Target roles. The empty Role means every node of the target's region or host, or of the fleet.
const (
	RoleServer       Role = "server"
	RoleIngestOwner  Role = "ingest_owner"
	RoleIngestBackup Role = "ingest_backup"
	RoleDirectory    Role = "directory"
	RoleMetadata     Role = "metadata"
	// RoleReplicaSource is a server from which other replicas pull the stream.
	RoleReplicaSource Role = "replica_source"
	// RoleFullServer is the server with the highest load.
	RoleFullServer Role = "full_server"
	// RoleHost is every node on one host.
	RoleHost Role = "host"
)

// EventSpec is one event as written. Which keys apply depends on Type.
type EventSpec struct {
	At            time.Duration `yaml:"at"`
	Type          EventType     `yaml:"type"`
	To            *Selector     `yaml:"to"`
	From          *Selector     `yaml:"from"`
	Stream        *Selector     `yaml:"stream"`
	ViewerCount   int           `yaml:"viewers"`
	Over          time.Duration `yaml:"over"`
	Shape         Shape         `yaml:"shape"`
	ViewerWeights []float64     `yaml:"viewer_weights"`
	Share         float64       `yaml:"share"`
	Graceful      *bool         `yaml:"graceful"`
	Rate          float64       `yaml:"rate"`
	Target        *TargetSpec   `yaml:"target"`
	RestartAfter  time.Duration `yaml:"restart_after"`
	WipeDisk      bool          `yaml:"wipe_disk"`
	For           time.Duration `yaml:"for"`
	OneWay        bool          `yaml:"one_way"`
	Direction     Direction     `yaml:"direction"`
	Regions       []int         `yaml:"regions"`
	RoundTrip     time.Duration `yaml:"rtt"`
	Gap           time.Duration `yaml:"gap"`
	Notice        time.Duration `yaml:"notice"`
}

// Selector names a stream by exactly one of its rank, from 1, and its size.
type Selector struct {
	Rank        *int `yaml:"rank"`
	ViewerCount *int `yaml:"viewers"`
}

// TargetSpec selects nodes.
type TargetSpec struct {
	Role    Role      `yaml:"role"`
	Region  *int      `yaml:"region"`
	Host    *int      `yaml:"host"`
	Of      *Selector `yaml:"of"`
	Holding *Selector `yaml:"holding"`
	Count   int       `yaml:"count"`
}

// ReadFile parses and validates the workload at path.
func ReadFile(path string) (*File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	file, err := ParseFile(text)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return file, nil
}

// ParseFile parses and validates a workload. An error names the offending key.
func ParseFile(text []byte) (*File, error) {
	var document yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has more than one YAML document")
	}
	file := &File{Seed: 1}
	keys := make(keySet)
	if err := keys.decodeStrictly(document.Content[0], file); err != nil {
		return nil, err
	}
	if err := validateFile(file, keys); err != nil {
		return nil, err
	}
	return file, nil
}
