package simulator

import (
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/placement"
)

// The behavior of client.Viewer and of the servers' redirects.
const (
	// lookupTimeout is the silence after which a viewer asks another directory node.
	lookupTimeout = 700 * time.Millisecond
	// failureBackoff follows a reset connection.
	failureBackoff = 100 * time.Millisecond
	// maxRetryJitter bounds the retry hint of a server that does not redirect.
	maxRetryJitter = 3 * time.Second
)

// viewer belongs to the region that handles its current request, or that has its slot.
type viewer struct {
	id       uint64
	region   *region
	stream   *stream
	leaveAt  time.Duration
	switches []workload.Switch
	isSilent bool
	isSlow   bool
	// join is nil while the viewer has a slot and its first segment.
	join *join
}

// join is one attempt to get a first segment, across redirects and retries.
type join struct {
	arrivedAt time.Duration
	// The times at which the join reached each stage.
	admittedAt, segmentReadyAt, grantedAt time.Duration
	// directory is the last directory node asked, to which a connection is open.
	directory *directory
	// lostServer is set if the viewer has a token of a server that has failed.
	lostServer *server
	// directoryOffset counts the directory nodes that the viewer has given up on.
	directoryOffset int32
	redirectCount   int32
	hopCount        int32
	isRaid          bool
	isRefused       bool
	isForwarded     bool
}

func (s *simulation) addViewers() {
	for spec := range s.scenario.GenerateViewers() {
		added := &viewer{
			id: uint64(spec.Index) + 1, region: s.regions[spec.Region], stream: s.streams[spec.Stream],
			leaveAt: spec.LeaveAt, switches: spec.Switches, isSilent: spec.Silent, isSlow: spec.Slow,
			join: &join{arrivedAt: spec.JoinAt, isRaid: spec.Origin == workload.OriginRaid},
		}
		if spec.Origin == workload.OriginInitial {
			added.join.arrivedAt = -s.options.Settle - 1 - time.Duration(s.random.Int64N(int64(s.options.Ramp)))
		}
		s.viewers, added.region.arrivals = append(s.viewers, added), append(added.region.arrivals, added)
	}
}

// startJoin begins v.join in region current.
func (v *viewer) startJoin(current *region, started *join) {
	v.join = started
	if started.arrivedAt >= 0 {
		current.startedJoinCount++
	}
}

func (v *viewer) handleArrival() {
	v.startJoin(v.region, v.join)
	v.sendLookup(v.region, v.join.arrivedAt)
}

func (v *viewer) buildRouteRequest() placement.RouteRequest {
	request := placement.RouteRequest{Stream: v.stream.location.Stream, Region: v.region.name, Forwarded: v.join.isForwarded}
	if lost := v.join.lostServer; lost != nil {
		request.Kind, request.ViewerID, request.ExcludedServer = placement.ViewerDisplaced, v.id, lost.member.ID
	}
	return request
}

// sendLookup asks the viewer's next directory node: those of its own region, then those of the
// nearest regions. The request leaves the client at time at.
func (v *viewer) sendLookup(current *region, at time.Duration) {
	offset, target := int(v.join.directoryOffset), v.region
	if regionOffset := offset / len(target.directories) % (len(target.neighbors) + 1); regionOffset > 0 {
		target = target.neighbors[regionOffset-1]
	}
	v.join.hopCount, v.join.isForwarded = 0, false
	v.sendToDirectory(current, at, target.directories[(int(v.id)+offset)%len(target.directories)])
}

func (v *viewer) sendToDirectory(current *region, at time.Duration, d *directory) {
	roundTrip := getClientRoundTrip(v.region, d.region)
	if v.join.directory != d {
		v.join.directory = d
		at += roundTrip
	}
	current.scheduleCall(d.region, at+roundTrip/2, func(at time.Duration) {
		switch {
		case !v.stream.location.Live:
			v.finishJoin(d.region, workload.Never)
		case d.state == nodeKilled:
			v.join.directoryOffset++
			v.sendLookup(d.region, at-roundTrip/2+d.region.drawDuration(failureBackoff))
		case d.state == nodePaused:
			v.join.directoryOffset++
			v.sendLookup(d.region, at-3*roundTrip/2+lookupTimeout)
		default:
			decision := d.routeViewer(at, v.buildRouteRequest())
			if d.state == nodeIsolated {
				v.join.directoryOffset += int32(len(d.region.directories))
			}
			v.followDecision(d.region, at+roundTrip/2, decision)
		}
	})
}

// followDecision continues after a redirect or a refusal that reaches the client at time at.
func (v *viewer) followDecision(current *region, at time.Duration, decision placement.Decision) {
	s := current.simulation
	if decision.Target == "" {
		if v.join.lostServer != nil && !v.join.isRefused && s.isMeasured(at) {
			current.measurements.DroppedViewerCount++
		}
		v.join.isRefused = true
		v.sendLookup(current, at+max((decision.RetryAfter+time.Second-1).Truncate(time.Second), time.Second))
		return
	}
	v.join.redirectCount++
	if target := s.serversByID[decision.Target]; target != nil {
		v.sendToServer(current, at, target)
		return
	}
	v.join.isForwarded = true
	v.sendToDirectory(current, at, s.directoryByID[decision.Target])
}

// sendToServer opens a connection to target at time at and requests the first segment.
func (v *viewer) sendToServer(current *region, at time.Duration, target *server) {
	own := target.region
	roundTrip := getClientRoundTrip(v.region, own)
	current.scheduleCall(own, at+3*roundTrip/2, func(arrivedAt time.Duration) {
		request := v.buildRouteRequest()
		switch {
		case !v.stream.location.Live:
			v.finishJoin(own, workload.Never)
		case target.state == nodeKilled:
			v.sendLookup(own, at+roundTrip+own.drawDuration(failureBackoff))
		case target.state == nodePaused:
			v.sendLookup(own, at+client.DefaultStallTimeout)
		case target.state == nodeRunning && target.budget.AdmitViewer(request.Kind, v.stream.location.BitrateBps):
			target.addSlot(arrivedAt, v).startDelivery(arrivedAt)
		default:
			v.followDecision(own, arrivedAt+roundTrip/2, target.routeElsewhere(arrivedAt, v, request))
		}
	})
}

// routeElsewhere is the answer of a server that cannot admit v.
func (s *server) routeElsewhere(at time.Duration, v *viewer, request placement.RouteRequest) placement.Decision {
	d := s.region.chooseDirectory()
	if v.join.hopCount++; v.join.hopCount > api.MaxHops || d == nil || s.state != nodeRunning {
		return placement.Decision{RetryAfter: s.region.drawDuration(maxRetryJitter)}
	}
	request.ExcludedServer = s.member.ID
	return d.routeViewer(at, request)
}
