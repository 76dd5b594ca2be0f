// Package wire holds what directory nodes and their callers share: the conversion of placement
// types to and from protobuf, and a pool of clients with failover.
package wire

import (
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/backbone"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/segment"
)

// ConvertIDs converts between node IDs and their protobuf representation.
func ConvertIDs[To, From ~string](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}

// EncodeLocation is the inverse of DecodeLocation.
func EncodeLocation(location cluster.StreamLocation) *directorypb.StreamLocation {
	return &directorypb.StreamLocation{
		Stream:     location.Stream,
		Epoch:      location.Epoch,
		Owner:      string(location.Owner),
		Backup:     string(location.Backup),
		BitrateBps: location.BitrateBps,
		Live:       location.Live,
		Renditions: location.Renditions.String(),
	}
}

// DecodeLocation returns the zero value for a nil message.
func DecodeLocation(message *directorypb.StreamLocation) cluster.StreamLocation {
	renditions, _ := segment.ParseRenditions(message.GetRenditions()) // The sender has validated the list.
	return cluster.StreamLocation{
		Stream:     message.GetStream(),
		Epoch:      message.GetEpoch(),
		Owner:      cluster.NodeID(message.GetOwner()),
		Backup:     cluster.NodeID(message.GetBackup()),
		BitrateBps: message.GetBitrateBps(),
		Live:       message.GetLive(),
		Renditions: renditions,
	}
}

// EncodeReplica is the inverse of DecodeReplica.
func EncodeReplica(replica placement.ReplicaReport) *directorypb.ReplicaReport {
	return &directorypb.ReplicaReport{
		Stream:          replica.Stream,
		ViewerCount:     int64(replica.ViewerCount),
		WaitingCount:    int64(replica.WaitingCount),
		AdmittedCount:   replica.AdmittedCount,
		Source:          string(replica.Source),
		Depth:           int64(replica.Depth),
		SubscriberCount: int64(replica.SubscriberCount),
		Current:         replica.Current,
		Draining:        replica.Draining,
		Late:            replica.IsLate,
		Reason:          string(replica.Reason),
		StartedAtMillis: replica.StartedAtMillis,
	}
}

// DecodeReplica returns the zero value for a nil message.
func DecodeReplica(message *directorypb.ReplicaReport) placement.ReplicaReport {
	return placement.ReplicaReport{
		Stream:          message.GetStream(),
		ViewerCount:     int(message.GetViewerCount()),
		WaitingCount:    int(message.GetWaitingCount()),
		AdmittedCount:   message.GetAdmittedCount(),
		Source:          cluster.NodeID(message.GetSource()),
		Depth:           int(message.GetDepth()),
		SubscriberCount: int(message.GetSubscriberCount()),
		Current:         message.GetCurrent(),
		Draining:        message.GetDraining(),
		IsLate:          message.GetLate(),
		Reason:          placement.ReplicaReason(message.GetReason()),
		StartedAtMillis: message.GetStartedAtMillis(),
	}
}

// EncodeReport is the inverse of DecodeReport.
func EncodeReport(report *placement.ServerReport) *directorypb.ServerReport {
	message := &directorypb.ServerReport{
		Server: string(report.Server),
		Load: &directorypb.ServerLoad{
			ViewerCount:        int64(report.Load.ViewerCount),
			ViewerBps:          report.Load.ViewerBps,
			CopyBps:            report.Load.CopyBps,
			NewViewerFreeBps:   report.Load.NewViewerFreeBps,
			DisplacedFreeBps:   report.Load.DisplacedFreeBps,
			AdmittedCount:      report.Load.AdmittedCount,
			RefusedCount:       report.Load.RefusedCount,
			Draining:           report.Load.Draining,
			AcceptsConnections: report.Load.AcceptsConnections,
			Congested:          report.Load.IsCongested,
			Slowness:           uint32(report.Load.Slowness),
		},
		Complete:       report.Complete,
		RemovedStreams: report.RemovedStreams,
	}
	for _, replica := range report.Replicas {
		message.Replicas = append(message.Replicas, EncodeReplica(replica))
	}
	return message
}

// DecodeReport returns the report in message.
func DecodeReport(message *directorypb.ServerReport) *placement.ServerReport {
	load := message.GetLoad()
	report := &placement.ServerReport{
		Server: cluster.NodeID(message.Server),
		Load: placement.ServerLoad{
			ViewerCount:        int(load.GetViewerCount()),
			ViewerBps:          load.GetViewerBps(),
			CopyBps:            load.GetCopyBps(),
			NewViewerFreeBps:   load.GetNewViewerFreeBps(),
			DisplacedFreeBps:   load.GetDisplacedFreeBps(),
			AdmittedCount:      load.GetAdmittedCount(),
			RefusedCount:       load.GetRefusedCount(),
			Draining:           load.GetDraining(),
			AcceptsConnections: load.GetAcceptsConnections(),
			IsCongested:        load.GetCongested(),
			Slowness:           cluster.Slowness(load.GetSlowness()),
		},
		Complete:       message.Complete,
		RemovedStreams: message.RemovedStreams,
	}
	for _, replica := range message.Replicas {
		report.Replicas = append(report.Replicas, DecodeReplica(replica))
	}
	return report
}

// EncodeSummary is the inverse of DecodeSummary. A server without a budget is sent with zeros.
func EncodeSummary(summary placement.RegionSummary) *directorypb.RegionSummary {
	message := &directorypb.RegionSummary{
		Region:           summary.Region,
		Directory:        string(summary.Directory),
		NewViewerFreeBps: summary.NewViewerFreeBps,
		DisplacedFreeBps: summary.DisplacedFreeBps,
	}
	if page := summary.RelayOffers; page != nil {
		message.RelayOffers = &directorypb.OfferPage{
			Index: int32(page.Index), StreamHashes: page.StreamHashes, ServerIndexes: page.ServerIndexes, Servers: ConvertIDs[string](page.Servers),
		}
	}
	for _, id := range summary.Servers {
		message.Servers = append(message.Servers, &directorypb.RegionSummary_Server{Id: string(id)})
	}
	for index, budget := range summary.ServerBudgets {
		message.Servers[index].NewViewerFreeBps = budget.NewViewerFreeBps
		message.Servers[index].DisplacedFreeBps = budget.DisplacedFreeBps
		message.Servers[index].Slow = budget.IsSlow
	}
	return message
}

// DecodeSummary returns the summary in message.
func DecodeSummary(message *directorypb.RegionSummary) placement.RegionSummary {
	summary := placement.RegionSummary{
		Region:           message.Region,
		Directory:        cluster.NodeID(message.Directory),
		NewViewerFreeBps: message.NewViewerFreeBps,
		DisplacedFreeBps: message.DisplacedFreeBps,
	}
	if page := message.RelayOffers; page != nil {
		summary.RelayOffers = &backbone.OfferPage{
			Index: int(page.Index), StreamHashes: page.StreamHashes, ServerIndexes: page.ServerIndexes, Servers: ConvertIDs[cluster.NodeID](page.Servers),
		}
	}
	for _, server := range message.Servers {
		summary.Servers = append(summary.Servers, cluster.NodeID(server.Id))
		summary.ServerBudgets = append(summary.ServerBudgets, placement.ServerBudget{
			NewViewerFreeBps: server.NewViewerFreeBps,
			DisplacedFreeBps: server.DisplacedFreeBps,
			IsSlow:           server.Slow,
		})
	}
	return summary
}

// EncodeCommand returns the message of command for the stream at location.
func EncodeCommand(command placement.Command, location cluster.StreamLocation) *directorypb.Command {
	return &directorypb.Command{
		Kind:              uint32(command.Kind),
		Location:          EncodeLocation(location),
		Sources:           ConvertIDs[string](command.Sources),
		HoldNanoseconds:   int64(command.HoldDuration),
		Reason:            string(command.Reason),
		NeedsPredecessors: command.NeedsPredecessors,
	}
}

// EncodeShares is the inverse of DecodeShares.
func EncodeShares(shares *placement.StandbyShares) map[string]float64 {
	if shares == nil {
		return nil
	}
	return shares.ByRegion
}

// DecodeShares returns nil for an empty map.
func DecodeShares(byRegion map[string]float64) *placement.StandbyShares {
	if len(byRegion) == 0 {
		return nil
	}
	return &placement.StandbyShares{ByRegion: byRegion}
}
