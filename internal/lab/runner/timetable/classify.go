package timetable

import (
	"regexp"
	"strings"
	"sync"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/linksim"
)

// PrioritySuffix is the value of linksim.Options.ListenerNames for the port of publishers.
const PrioritySuffix = "-priority"

const modulePrefix = "bitlark.example/bitlark/"

// Purposes of CPU time and of writes.
const (
	purposeDelivery   = "delivery"
	purposeSave       = "save"
	purposeReplica    = "replica"
	purposeProofs     = "proofs"
	purposeHeartbeats = "heartbeats"
	purposeReports    = "reports"
	purposeLookups    = "lookups"
	purposeHandshakes = "handshakes"
	purposeEtcd       = "etcd"
	purposeGarbage    = "garbage collection"
	purposeClients    = "clients"
	// purposeHolderControl is the writes of one connection between holders, which carries both.
	purposeHolderControl = "pings, assignments"
	// purposeWrites is the system calls with which the emulator sends the bytes of all purposes, after their delay.
	purposeWrites = "socket writes"
	// purposePeers is the reads and the queues of the connections between nodes, for all of their protocols.
	purposePeers     = "peer transport"
	purposeState     = "state files"
	purposeTransport = "transport"
	purposeRuntime   = "scheduler"
	purposeOther     = "other"
	// purposeUnprofiled is the time of a role that has no profile in a phase.
	purposeUnprofiled = "not profiled"
	// The last two belong to the test bed, although they run in the nodes and the workers.
	purposeEmulator    = "link emulator"
	purposeMeasurement = "measurement"
)

// Activities of CPU time.
const (
	activityComputing = "computing"
	activitySending   = "sending"
	activityDisk      = "disk"
	activityKernel    = "other kernel"
)

type stackRule struct {
	name    string
	pattern *regexp.Regexp
	// matches caches the result for each function name, because a host classifies about a million frames.
	matches *sync.Map
}

func newRule(name, pattern string) stackRule {
	return stackRule{name, regexp.MustCompile(pattern), new(sync.Map)}
}

func (r stackRule) matchFrame(frame string) bool {
	isMatch, found := r.matches.Load(frame)
	if !found {
		isMatch, _ = r.matches.LoadOrStore(frame, r.pattern.MatchString(frame))
	}
	return isMatch.(bool)
}

var (
	// overridingRules apply in order, wherever in the stack they match.
	overridingRules = []stackRule{
		newRule(purposeGarbage, `^runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge|gcStart|_GC)`),
		newRule(purposeMeasurement, `^runtime/pprof\.|/lab/runner/telemetry\.|/client_golang/prometheus\.\(\*Registry\)`),
		newRule(purposeHandshakes, `^crypto/tls\.\(\*Conn\)\.[hH]andshakeContext`),
	}
	// ownerRules apply to each frame, from the innermost.
	ownerRules = []stackRule{
		newRule(purposeHeartbeats, `/internal/(replica|streamlog|transport/peer)\b.*([hH]eartbeat|Ping|Pong)`),
		newRule(purposeProofs, `/internal/replica\b.*(Proof|Status|[cC]ontrol|Batch|FlushTimer)|/internal/streamlog\b.*(Proof|Lease)`),
		newRule(purposeReplica, `/internal/replica\.`),
		newRule(purposeReports, `/internal/(placement/directory/agent|events)\.|/internal/placement/directory\..*(Report|Session)`),
		newRule(purposeSave, `/internal/(streamlog|ingest)\b`),
		newRule(purposeDelivery, `/internal/(delivery|playback|usage)\b`),
		newRule(purposeLookups, `/internal/placement/directory\..*([lL]ookup|[lL]ocate|handle)`),
		newRule(purposeState, `/internal/jsonfile\.|/internal/node\..*stateFile`),
		newRule(purposeEtcd, `^go\.etcd\.io/|/internal/metadata/store\.`),
	}
	// fallbackRules apply in order, wherever in the stack they match.
	fallbackRules = []stackRule{
		newRule(purposeReports, `/internal/placement\b`),
		newRule(purposeSave, `^net/http\.\(\*conn\)\.`), // Package httpserver passes uploads to the standard server.
		newRule(purposeDelivery, `/internal/transport/httpserver\.`),
		newRule(purposeEtcd, `/internal/metadata\.`), // Other purposes call its parsers and caches.
		newRule(purposePeers, `/internal/transport/peer\.`),
		newRule(purposeTransport, `/internal/transport/|^google\.golang\.org/grpc|^net[./]`),
		newRule(purposeRuntime, `/internal/host/cpu\.`),
		newRule(purposeOther, `^`+modulePrefix),
	}
	activityRules = []stackRule{
		newRule(activityDisk, `/segmentlog\.|/bbolt\.|/wal\.|\.(Fsync|Fdatasync|Pwrite)$`),
		newRule(activitySending, `^internal/poll\.\(\*FD\)\.(Raw)?Write|/batchio\..*[wW]rite`),
	}
	socketWritePattern = regexp.MustCompile(`^transport/rawsocket\..*[wW]rite`)
	systemCallPattern  = regexp.MustCompile(`[sS]yscall|^runtime\.(futex|usleep|osyield|madvise|write1|read|sysMmap|tgkill)$`)
)

func findRule(rules []stackRule, frames ...string) (string, bool) {
	for _, rule := range rules {
		for _, frame := range frames {
			if rule.matchFrame(frame) {
				return rule.name, true
			}
		}
	}
	return "", false
}

// classifyActivity takes the function names of a stack, the innermost first.
func classifyActivity(stack []string) string {
	const callerDepth = 8 // Outer frames describe the request, and not the system call.
	if len(stack) == 0 || !systemCallPattern.MatchString(stack[0]) {
		return activityComputing
	}
	if activity, found := findRule(activityRules, stack[:min(len(stack), callerDepth)]...); found && stack[0] != "runtime.futex" {
		return activity
	}
	return activityKernel
}

// classifyPurpose takes the function names of a stack, the innermost first.
func classifyPurpose(role cluster.Role, stack []string) string {
	if purpose, found := findRule(overridingRules, stack...); found {
		return purpose
	}
	activity, own := classifyActivity(stack), findOwnFunction(stack)
	isSending := activity == activitySending || socketWritePattern.MatchString(own)
	switch {
	case isSending && role != cluster.RoleMetadata && strings.Contains(strings.Join(stack, " "), "/lab/linksim."):
		return purposeWrites
	case activity == activityComputing && strings.HasPrefix(own, "lab/linksim."):
		return purposeEmulator
	case role == cluster.RoleMetadata:
		return purposeEtcd
	case role == RoleWorker && own != otherFunctions:
		return purposeClients
	}
	for _, frame := range stack {
		if purpose, found := findRule(ownerRules, frame); found {
			return purpose
		}
	}
	purpose, found := findRule(fallbackRules, stack...)
	switch {
	case !found:
		return purposeRuntime
	case role == cluster.RoleDirectory && (purpose == purposeSave || purpose == purposeDelivery):
		return purposeLookups
	}
	return purpose
}

// findOwnFunction returns the innermost function of this module, without the common part of its path.
func findOwnFunction(stack []string) string {
	for _, frame := range stack {
		if name, isOwn := strings.CutPrefix(frame, modulePrefix); isOwn {
			return strings.TrimPrefix(name, "internal/")
		}
	}
	return otherFunctions
}

// classifyWrites returns the purpose of a class of linksim.Emulator.ListWriteCounts.
func classifyWrites(role cluster.Role, class string) string {
	switch {
	case class == linksim.WritePreamble:
		return purposeEmulator
	case class == linksim.WriteHandshake:
		return purposeHandshakes
	case role == RoleWorker:
		return purposeClients
	case class == linksim.WriteHeartbeat:
		return purposeHeartbeats
	case class == "ingest-control":
		return purposeHolderControl
	case role == cluster.RoleMetadata, class == string(linksim.KindMetadata), class == "membership":
		return purposeEtcd
	case role == cluster.RoleDirectory && (strings.HasPrefix(class, string(linksim.KindClient)) || class == "http"):
		return purposeLookups
	case class == string(linksim.KindClient), class == "slots":
		return purposeDelivery
	case class == string(linksim.KindClient)+PrioritySuffix, strings.HasPrefix(class, "ingest-"), class == "http":
		return purposeSave
	case class == "replica-segments":
		return purposeReplica
	case class == "replica-control":
		return purposeProofs
	case class == "directory":
		return purposeReports
	}
	return purposeOther
}
