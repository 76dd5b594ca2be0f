package validate

import (
	"slices"
	"testing"

	"bitlark.example/bitlark/test/blackbox/history"
)

// addDirectorySave delays the third save by 1.1 s, and sends it through a directory node.
func (f *fixture) addDirectorySave() {
	f.uploads[3].StartedAt, f.uploads[3].AtServer, f.uploads[3].Node = convertSeconds(4.9), false, "directory-1"
}

func TestFaultExcusesNoMoreThanThePromises(t *testing.T) {
	for name, test := range map[string]plantedViolation{
		"slow save at a directory node without etcd": {"isolation/save-delayed", func(f *fixture) {
			f.addDirectorySave()
			f.addFault(history.ScopeTransparent, "etcd", 0, 40)
		}},
		"slow save at a directory node while a replica fails": {"isolation/save-delayed", func(f *fixture) { f.addDirectorySave(); f.addRelayFault("relay") }},
		"404 before the last segment after both holders fail": {"order/false-end", func(f *fixture) {
			f.addResponse(404, "", 50)
			f.addFault(history.ScopeHolders, "server-2", 41, 45)
		}},
		"unanswered redirect while both holders fail": {"freshness/redirect-unanswered", func(f *fixture) {
			f.addResponse(307, "", 3)
			f.addResponse(503, "stale-replica", 9.1).Node = "server-3"
			f.addFault(history.ScopeHolders, "server-2", 2, 20)
		}},
		"unanswered fetch in a CPU shortage": {"saved/fetch-unanswered", func(f *fixture) {
			f.fetches[3].Status = 503
			f.addFault(history.ScopeShortage, "server-1", 0, 40)
		}},
		"slow-link while another server fails": {"overload/false-slow-link", func(f *fixture) { f.addResponse(503, "slow-link", 3); f.addRelayFault("owner") }},
		"silence of a restarted server that is not healthy yet": {"api/headers-late", func(f *fixture) {
			f.addExchange(history.KindFetch, "refused", 0, 0, 2.1).Error = "connect: connection refused"
			f.addServerResponse(204, 5)
			f.addFault(history.ScopeServer, "server-1", 2, 20)
		}},
		"503 long after a takedown": {"takedown/served", func(f *fixture) {
			f.addTakedown(41)
			f.addExchange(history.KindFetch, "removed", 503, 3, 48)
		}},
		"status 500 after a takedown": {"api/undocumented-status", func(f *fixture) { f.addTakedown(39); f.fetches[20].Status = 500 }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.plantViolation(f)
			findings := ValidateHistory(&f.History).Findings
			if !slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Check == test.check }) {
				t.Fatalf("findings = %+v, expected one of %s", findings, test.check)
			}
		})
	}
}

func TestFailureWithoutAFaultFailsTheRun(t *testing.T) {
	for name, plantViolation := range map[string]func(*fixture){
		"ended broadcast": func(f *fixture) { f.addUpload("publish-21", 409, 21, 42).Problem = "broadcast-ended" },
		"refused fetch":   func(f *fixture) { f.addExchange(history.KindFetch, "fetch-3", 503, 3, 6.06) },
		"refused switch":  func(f *fixture) { f.addExchange(history.KindLive, "switcher", 503, 0, 6.1).HasSwitched = true },
	} {
		f := newFixture()
		plantViolation(f)
		if report := ValidateHistory(&f.History); report.CountViolations() == 0 {
			t.Errorf("%s: findings = %+v, expected a violation", name, report.Findings)
		}
	}
}

// A publisher that only repeats broadcast-interrupted waits for the holders, which return at 90 s.
func TestInterruptedPublisherIsChargedFromTheReturnOfTheHolders(t *testing.T) {
	for savedAt, isExpected := range map[float64]bool{119: false, 121: true} {
		f := newFixture()
		f.addStalledCall(43, savedAt)
		f.addUpload("publish-21", 503, 21, savedAt-1).Problem = "broadcast-interrupted"
		findings := ValidateHistory(&f.History).Findings
		if actual := slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Check == "api/publisher-stuck" }); actual != isExpected {
			t.Errorf("save at %g s: api/publisher-stuck = %t, expected %t", savedAt, actual, isExpected)
		}
	}
}
