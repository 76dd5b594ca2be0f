package selection

import (
	"testing"
	"time"
)

const testSize = 1_500_000

func toDuration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

func TestChooseSegment(t *testing.T) {
	now := time.Unix(1e9, 0)
	// Times are in seconds. A successorAge of 0 means that the newest is the successor.
	for name, testCase := range map[string]struct {
		transferTime, successorAge, newestAge, proofAge, queueDelay, roundTrip float64
		isFirst, isNewPath, isOwed                                             bool
		expected                                                               Action
		expectedTimeout                                                        float64
	}{
		"current viewer":                          {transferTime: 0.1, newestAge: 1, expected: SendNewest, expectedTimeout: 4},
		"successor in time":                       {transferTime: 1, successorAge: 3.5, newestAge: 1, expected: SendSuccessor, expectedTimeout: 1.5},
		"successor too old":                       {transferTime: 1, successorAge: 3.7, newestAge: 1, expected: SendNewest, expectedTimeout: 4},
		"owed successor behind a queue":           {isOwed: true, transferTime: 1, successorAge: 2.7, newestAge: 1, queueDelay: 3, expected: SendSuccessor, expectedTimeout: 3.3},
		"owed successor after a long wait":        {isOwed: true, transferTime: 0.1, successorAge: 3.9, newestAge: 1, queueDelay: 3, expected: SendSuccessor, expectedTimeout: 2.1},
		"successor behind a queue":                {transferTime: 1, successorAge: 2.7, newestAge: 1, queueDelay: 3, expected: SendNewest, expectedTimeout: 5},
		"slow successor passes a queue":           {transferTime: 1.8, successorAge: 2, newestAge: 1, queueDelay: 1.5, expected: SendSuccessor, expectedTimeout: 3.2},
		"successor on a new path":                 {transferTime: 0.1, successorAge: 3, newestAge: 1, isNewPath: true, expected: SendSuccessor, expectedTimeout: 2},
		"successor on a distant path":             {transferTime: 0.1, successorAge: 3, newestAge: 1, isNewPath: true, roundTrip: 0.15, expected: SendNewest, expectedTimeout: 4},
		"newest on a distant path":                {transferTime: 0.1, newestAge: 3, isNewPath: true, roundTrip: 0.15, expected: SendNewest, expectedTimeout: 5},
		"successor in slow start":                 {transferTime: 0.1, successorAge: 4, newestAge: 2, isNewPath: true, expected: SendNewest, expectedTimeout: 3},
		"owed successor leaves no time":           {isOwed: true, transferTime: 2, successorAge: 2, newestAge: 2, expected: SendSuccessor, expectedTimeout: 3},
		"successor leaves no time":                {transferTime: 2, successorAge: 2, newestAge: 2, expected: SendNewest, expectedTimeout: 3},
		"nearly adequate link that would be late": {transferTime: 2.2, newestAge: 5, expected: Refuse},
		"adequate link that asks late":            {transferTime: 2, newestAge: 9, expected: SendNewest, expectedTimeout: 5},
		"unmeasured link that asks late":          {successorAge: 11, newestAge: 9, expected: SendNewest, expectedTimeout: 5},
		"first body":                              {transferTime: 4, newestAge: 1.9, isFirst: true, expected: SendNewest, expectedTimeout: 5},
		"first body with an old proof":            {newestAge: 3, proofAge: 2, isFirst: true, expected: SendNewest, expectedTimeout: 3.6},
		"first body on a link that is slower":     {transferTime: 5.1, isFirst: true, expected: Refuse},
		"slow link and a fresh segment":           {transferTime: 4, successorAge: 3, newestAge: 1, expected: SendNewest, expectedTimeout: 4},
		"slow link and an older segment":          {transferTime: 4, successorAge: 3.5, newestAge: 1.5, expected: Wait, expectedTimeout: 1.5},
		"slow link whose marker is due":           {transferTime: 4, successorAge: 5, newestAge: 3, expected: Refuse},
		"link that fits no segment":               {transferTime: 5.1, expected: Refuse},
	} {
		state := State{
			Now: now, CurrentAt: now.Add(-toDuration(testCase.proofAge)), QueueDelay: toDuration(testCase.queueDelay),
			NewPathRoundTrip: toDuration(testCase.roundTrip), IsFirst: testCase.isFirst, IsNewPath: testCase.isNewPath, IsBehind: testCase.successorAge > 0,
			Successor: Candidate{now.Add(-toDuration(testCase.successorAge)), testSize, 2 * time.Second},
			Newest:    Candidate{now.Add(-toDuration(testCase.newestAge)), testSize, 2 * time.Second},
		}
		if !testCase.isOwed {
			state.ReplayedUntil = now.Add(time.Minute)
		}
		if testCase.transferTime > 0 {
			state.Estimate = Estimate{toDuration(testCase.transferTime), testSize}
		}
		actual := ChooseSegment(state)
		if actual.Action == SendNewest && !state.IsFirst && actual.LatestStart.After(now) && actual.LatestStart.After(state.Newest.getDeadline()) {
			t.Errorf("%s: the body may wait %v, expected no wait beyond the segment's deadline", name, actual.LatestStart.Sub(now))
		}
		if timeout := actual.Deadline.Sub(now); actual.Action != testCase.expected || (actual.Action != Refuse && timeout != toDuration(testCase.expectedTimeout)) {
			t.Errorf("%s: action %d with timeout %v, expected %d with %vs", name, actual.Action, timeout, testCase.expected, testCase.expectedTimeout)
		}
	}
}

func TestRoundTripOfASmallBodyIsNoSlowLink(t *testing.T) {
	if estimate := (Estimate{300 * time.Millisecond, 100}); !estimate.HasHeadroom(Candidate{Size: testSize, Duration: 2 * time.Second}) {
		t.Errorf("prediction from %+v = %v, expected an adequate link", estimate, estimate.PredictTransferTime(testSize))
	}
	if estimate := (Estimate{2 * time.Second, testSize / 2}); estimate.HasHeadroom(Candidate{Size: testSize, Duration: 2 * time.Second}) {
		t.Errorf("prediction from %+v = %v, expected an inadequate link", estimate, estimate.PredictTransferTime(testSize))
	}
}

func TestAllowanceBoundsCreditAndDebt(t *testing.T) {
	var allowance Allowance
	now := time.Unix(1e9, 0)
	for _, expected := range []time.Duration{time.Second, 2 * time.Second, 2 * time.Second} {
		allowance.ChargeBody(now, testSize, 6_000_000)
		if actual := allowance.GetReadyTime().Sub(now); actual != expected {
			t.Errorf("ready after %v, expected %v", actual, expected)
		}
	}
}

// On shaped TCP links a measurement is up to a fifth too short, and a retransmission adds a fifth.
func TestQueueLeavesTimeForTheSecondSegmentOfABacklog(t *testing.T) {
	const transferTime = 1600 * time.Millisecond
	saved := Candidate{time.Unix(1e9, 0), testSize, 2 * time.Second}
	first := ChooseSegment(State{Now: saved.SavedAt, Newest: saved, Estimate: Estimate{transferTime * 4 / 5, testSize}})
	actual := Estimate{transferTime * 6 / 5, testSize}
	second := ChooseSegment(State{
		Now: first.QueueDeadline.Add(actual.Time), IsBehind: true, Successor: saved, Newest: saved,
		Estimate: actual, QueueDelay: 2 * time.Second, ReplayedUntil: first.ReplayedUntil,
	})
	if second.Action != SendSuccessor {
		t.Errorf("action %d after a wait of %v, expected the successor", second.Action, first.QueueDeadline.Sub(saved.SavedAt))
	}
}
