package ownership_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var runMutations = flag.Bool("mutations", false, "check that the simulation finds the bug when a safety rule is removed")

// mutation removes one safety rule from the production code.
type mutation struct {
	rule, file, original, replacement string
	// violation matches the reports that prove the bug.
	violation string
}

// modelViolation selects the exhaustive model of parts in place of the schedules.
const modelViolation = "model of parts"

// renditionRulePrefix starts a rule that only the schedules with renditions exercise. The other rules skip those schedules.
const renditionRulePrefix = "renditions: "

func listMutations() []mutation {
	const anySafetyViolation = "two contents|two numbers|false proof|false absence|false rejection|early expiry"
	return []mutation{
		{"seal before the swap", "coordinator.go", "\t\ts.sealEpoch(reason)\n\t}\n", "\t}\n", anySafetyViolation},
		{"keep the unacknowledged tail", "coordinator.go", "s.appender.pending != nil && s.appender.pending.replicating", "false", anySafetyViolation},
		{"copy the tail before the swap", "coordinator.go", "co.selectHolders(tail)", "co.selectHolders(nil)", "not saved twice|not repaired"},
		{"copy the tail to a restarted holder that lacks it", "recoverer.go", " && report.storedKey == tail.getKey()", "", "not saved twice|not repaired"},
		{"write on the owner first", "appender.go", "!s.window.isDurable(pending.getKey())",
			"(s.role == roleBackup && !s.window.isDurable(pending.getKey()))", "not saved twice"},
		{"no role after a restart", "stream.go", "record.Backup == s.node.self", "record.Backup.ID == s.node.self.ID", anySafetyViolation},
		{"never trust one restarted holder", "recoverer.go", "owner != nil && backup != nil && (owner.hasEntries || backup.hasEntries || owner.mayBeTorn && backup.mayBeTorn)",
			"owner != nil || backup != nil", anySafetyViolation},
		{"jump above the reserved limit", "nextrecord.go", "continueAbove(&next, previous.ReservedLimit)", "", anySafetyViolation},
		{"continue above the reserved limit when no holder testifies", "nextrecord.go", "continueAbove(&next, previous.ReservedLimit)",
			"if reason != ReasonForcedFailover { continueAbove(&next, previous.ReservedLimit) }", anySafetyViolation},
		{"continue above the reserved limit after a restart", "nextrecord.go", "continueAbove(&next, previous.ReservedLimit)",
			"if reason == ReasonForcedFailover { continueAbove(&next, previous.ReservedLimit) }", anySafetyViolation},
		{"never serve an orphan", "window.go", "if e.durable && e.saved {", "if e.durable {", "two contents|not saved twice"},
		{"no proofs while isolated", "isolation.go", "return d.isVerified() ||", "return true ||", "false proof|false absence"},
		{"forced failover only with a quorum of votes", "recoverer.go", " || !rc.collectStopEvidence().ProvesStop(s.record)", "", "two owners"},
		{"no forced failover for one restarted holder alone", "stopproof.go", "len(e.listUnknownHolders(record)) == 0", "len(e.listUnknownHolders(record)) < 2", "two owners"},
		{"discount the vote of one restarted voter", "stopproof.go", "duplicateCount = 1", "duplicateCount = 0", "two owners"},
		{"discount a voter that has restarted with a holder's failure domain", "stopproof.go", " || e.RestartedHolders[record.ColocatedVoters[voterID]]", "", "two owners"},
		{"name one voter of each failure domain", "voters.go", "case isDomainUsed[domain]:", "case false:", "two owners"},
		{"verify a removal in the swap", "duplicates.go", "options.RemovedHolders = rc.collectStopEvidence().RemovedHolders", "", "two owners"},
		{"intersect the two quorums", "votes.go", "record.ForcedFailoverQuorum + 1", "record.ForcedFailoverQuorum", "two owners"},
		{"never vote for the pair after a forced failover", "votes.go", "request.Epoch > cast.closedEpoch", "true", "two owners"},
		{"vote for a forced failover only after the pair's votes expire", "votes.go", "timing.GetLater(cast.pairVoteAt, n.startedAt)", "n.startedAt", "two owners"},
		{"no vote of a restarted voter for the pair", "votes.go", "slices.Index(d.stream.record.Voters, voter)",
			"slices.IndexFunc(d.stream.record.Voters, func(named metadata.Holder) bool { return named.ID == voter.ID })", "two owners"},
		{"forced failover only while both leases are expired", "duplicates.go", "[]metadata.Holder{rc.stream.record.Owner, rc.stream.record.Backup}", "[]metadata.Holder{}", "two owners"},
		{"keep the previous voters until both holders know the next", "voters.go", "s.detector.partnerRevision >= next.Revision", "true", "two owners"},
		{"date a proof before the append", "proof.go", "validAt = timing.GetEarlier(validAt, s.appender.pending.replicatingAt)", "_ = timing.GetEarlier", "false proof"},
		{"no 409 for an unresolved range", "validation.go", "if isUnresolved || (", "if (isUnresolved && false) || (", "false rejection"},
		{"hear both former holders", "unresolved.go", "len(current.UnreportedHolders) == 0", "true", anySafetyViolation},
		{"copy an unreported holder's tail before the swap", "coordinator.go", "return s.recoverer.resolution.tail", "return nil", "not saved twice"},
		{"restore only the assigned bytes", "unresolved.go", " && header.Digest == request.Digest", "", "two contents"},
		{"restore only an unresolved number", "unresolved.go", "assigned.GetPosition() < r.First || ", "", "overlapping ranges"},
		{"date an activation before its swap", "participant.go", "s.node.startedAt.Add(time.Duration(activate.PreparedNanos))", "s.node.now", "two owners"},
		{"ask the observers", "unresolved.go", "rc.queryObservers(r)", "", "no progress|record = "},
		{"store the record's checkpoint with each segment", "disk.go", ", Checkpoint: logpb.EncodeCheckpoint(s.record.GetCheckpoint())", "", anySafetyViolation},
		{"require the checkpoint of each record", "stream.go", "s.node.effects.RequireCheckpoint(record.GetCheckpoint())", "", anySafetyViolation},
		{"continue a restored record above the minimum number", "nextrecord.go", "continueAbove(&next, minNumber)", "", "two contents"},
		{"restore only a saved tail of an earlier generation", "window.go", " && (e.saved || e.GetPosition() > w.stream.node.minNumber)", "", "two contents"},
		{"repair the segments that a restored record lacks", "retained.go", "!n.CanRetain() ||", "true ||", "not repaired"},
		{"repair the window", "repair.go", "false, r.listMissing(), 0, 0", "false, nil, 0, 0", "not repaired"},
		{"never close a segment without a seal", "nextentry.go", " && s.tail.Number >= s.record.FirstNumber", "", anySafetyViolation},
		{"continue the open segment after a seal", "nextentry.go", "s.tail.Number >= s.record.FirstNumber", "s.tail.Epoch == s.record.Epoch", "two contents|false|early expiry"},
		{"raise the numbers with the positions", "nextrecord.go", "record.FirstNumber = max(record.FirstNumber, limit+1)", "", anySafetyViolation},
		{"save a part after its predecessor", "parts.go", "uploadID{s.tail.Index, s.tail.PartCount}", "uploadID{s.tail.Index, s.tail.PartCount + 1}", "unmarked gap|two contents"},
		{"batch only consecutive parts", "parts.go", "request.getUploadID() == uploadID{section.Index, section.PartCount}",
			"request.Index == section.Index && request.Part.Index >= section.PartCount", "unmarked gap|two contents"},
		{"mark the successor of a segment that is closed short", "nextentry.go", "!previous.IsClosedShort() && !upload.hasDiscontinuity()",
			"true", "unmarked gap"},
		{"serve a segment only with all its entries", "numbers.go", " && uint64(len(entries)) == newest.EarlierEntryCount+1", "", "two contents|unmarked gap|not saved twice"},
		{"publish a segment only with all its parts", "appender.go", "len(parts) != section.PartCount", "false", "two contents|unmarked gap|not saved twice"},
		{"keep the parts of an abandoned segment", "query.go", "lastNumber = r.GetLastNumber()", "", "early expiry"},
		{"prove no segment below an unresolved range", "proof.go", "mayHaveNewerSegment(record, number)", "mayHaveNewerSegment(record, tail.GetPosition())", "false proof"},
		{"model: never close a segment without a seal", "nextentry.go", " && s.tail.Number >= s.record.FirstNumber", "", modelViolation},
		{"model: raise the numbers with the positions", "nextrecord.go", "record.FirstNumber = max(record.FirstNumber, limit+1)", "", modelViolation},
		{"model: name the newest segment of a resolved range", "proof.go", "number = max(number, r.GetLastWholeNumber())", "", modelViolation},
		{"model: take down all positions", "takedown.go", "max(record.ReservedLimit+1, record.GetFirstPosition()) - 1", "record.FirstNumber", modelViolation},
		{renditionRulePrefix + "abandon the pending numbers without a seal", "renditions.go", "s.getNextPosition() != s.tail.GetPosition()+1 || ", "", anySafetyViolation},
		{renditionRulePrefix + "continue the pending numbers after a seal", "renditions.go", "s.getNextPosition() != s.tail.GetPosition()+1", "s.tail.Epoch != s.record.Epoch", "unmarked gap|no progress"},
		{renditionRulePrefix + "give each rendition the index of its number", "multiplexer.go", "case request.Index > next.Index:", "case false:", "unaligned renditions"},
		{renditionRulePrefix + "batch only the parts of one rendition", "parts.go", "request.Rendition == section.GetRenditionName() && ", "", "unaligned renditions|two contents"},
		{renditionRulePrefix + "mark the successor of a gap", "multiplexer.go", "hasLostContent || previous.IsGap || previous.IsClosedShort()", "false", "unmarked gap"},
		{renditionRulePrefix + "match a retry in its own rendition", "retries.go", "w.sections.listSections(number, request.Rendition)", `w.sections.listSections(number, "")`, "false rejection"},
		{renditionRulePrefix + "never deny a saved part of a pending number", "sections.go", "target.PartIndex < tail.PartCount", "false", "false absence|early expiry"},
		{renditionRulePrefix + "abandon no number that a later range may close", "sections.go", " && isDiscontinued(s.record, r)", "", "false absence|early expiry"},
		{"model: abandon the pending numbers without a seal", "renditions.go", "s.getNextPosition() != s.tail.GetPosition()+1 || ", "", modelViolation},
		{"model: prove no rendition below a discontinued range", "proof.go", " && !slices.ContainsFunc(record.Ranges, mayHaveClosedMore)",
			" && !slices.ContainsFunc(record.Ranges[:0], mayHaveClosedMore)", modelViolation},
		{"model: take no newest segment from a range with renditions", "proof.go", "!r.Unresolved && !r.HasRenditions", "!r.Unresolved", modelViolation},
		{"jump without the partner after a cold start", "coldstart.go", " && !co.hasPairOutlastedColdStart()", " && false", "two contents"},
		{"jump at a start after a cold start", "coldstart.go", "startsAfterEnd(previous, *next) || ", "", "two contents"},
		{"make a deferred jump", "coordinator.go", "case co.isDeferredJumpDue():", "case false:", "no progress"},
		{"only continue the open segment before a deferred jump", "coldstart.go", "return s.record.DeferredMinimum != 0", "return false", "two contents"},
		{"name the open parts in a proof", "proof.go", "tail.Number, tail.PartCount", "tail.Number, tail.PartCount-1", "false proof"},
	}
}

func TestSimulationDetectsRemovedSafetyRules(t *testing.T) {
	for _, m := range listMutations() {
		t.Run(m.rule, func(t *testing.T) {
			source, err := os.ReadFile(m.file)
			if count := strings.Count(string(source), m.original); err != nil || count != 1 {
				t.Fatalf("%s contains %q %d times (%v), expected once", m.file, m.original, count, err)
			}
			if !*runMutations {
				t.Skip("-mutations compiles and simulates the mutated code")
			}
			t.Parallel()
			var output []byte
			for _, scheduleCount := range []int{20, 200, 1500, 5000} { // Most mutants fail early, but only in one kind of schedule.
				output = simulateMutant(t, m, strings.Replace(string(source), m.original, m.replacement, 1), scheduleCount)
				if report := regexp.MustCompile("VIOLATION: (" + m.violation + ").*").Find(output); report != nil {
					t.Logf("%s; %s", report, regexp.MustCompile(`-seed=\d+`).Find(output))
					return
				}
			}
			t.Fatalf("the simulation reported no violation that matches %q:\n%s", m.violation, output)
		})
	}
}

// simulateMutant runs the seeded schedules and the scenarios of a forced failover with source in place of m.file, and
// returns the output. A mutant may also break other rules, so the run continues until a report
// matches m.violation.
func simulateMutant(t *testing.T, m mutation, source string, scheduleCount int) []byte {
	directory, file, violation := t.TempDir(), m.file, m.violation
	mutantPath, overlayPath := filepath.Join(directory, file), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{file: mutantPath}})
	if err != nil {
		t.Fatal(err)
	}
	for path, data := range map[string][]byte{mutantPath: []byte(source), overlayPath: overlay} {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	tests, skippedTests := "Schedules|AfterAForcedFailover", "RenditionSchedules"
	if violation == modelViolation {
		tests = "ModelOfParts"
	} else if strings.HasPrefix(m.rule, renditionRulePrefix) {
		tests, skippedTests = skippedTests, ""
	}
	command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, "-run", tests, "-skip", skippedTests, "-failfast", ".",
		fmt.Sprint("-schedules=", scheduleCount), "-violation=^("+violation+")")
	output, _ := command.CombinedOutput() // The caller expects a failure, and checks its text.
	return output
}
