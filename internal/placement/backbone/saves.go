package backbone

import "bitlark.example/bitlark/internal/cluster"

// maxSaveUtilization is the share of a link that saves take while another link has room. Copies need the rest.
const maxSaveUtilization = 0.5

// ComputeSaveExcess returns 0 if owner may send saveBps to backups in region, and otherwise a utilization by
// which regions compare. Each server has an equal share of its region's links, so owners need no coordination.
func ComputeSaveExcess(roster *cluster.Roster, owner cluster.NodeID, region string, saveBps int64) float64 {
	ownRegion := roster.GetRegion(owner)
	capacityBps := roster.GetLink(ownRegion, region).CapacityBps
	if region == ownRegion || capacityBps == 0 {
		return 0
	}
	utilization := float64(saveBps) * float64(len(roster.ListMembers(cluster.RoleServer, ownRegion))) / float64(capacityBps)
	if utilization <= maxSaveUtilization {
		return 0
	}
	return utilization
}
