package retry

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// queuedExchange is the packets of one attempt in a queue that drops nothing, or a retransmission if it has no attempt.
type queuedExchange struct {
	viewerIndex, packetCount int
	attempt                  AttemptID
	retransmitAt, timeout    time.Duration
}

// simulatePacketQueue passes the exchanges of viewers through one queue, which carries shortagePercent of their normal
// packets from 10 to 16 s, and otherwise capacityPercent. It returns the last instant of 300 s at which a viewer had had no segment for
// timeouts.FreshnessBound. A canceled dial costs as much as a complete one, which is about three times its real cost.
func simulatePacketQueue(shortagePercent, capacityPercent int) (lastLateAt time.Duration) {
	const viewerCount, step, pollPackets, handshakePackets, retransmitPackets = 400, 10 * millisecond, 7, 20, 2
	var policies [viewerCount]*Policy[string]
	var pollAt, servedAt [viewerCount]time.Duration
	for index := range policies {
		policies[index], pollAt[index] = NewPolicy([]string{"own"}, timeouts.SilenceTimeout, uint64(index)), timeouts.SegmentDuration*time.Duration(index)/viewerCount
		policies[index].RecordCompletion(0, policies[index].Advance(0).Attempt, false)
		policies[index].SetStandbys([]string{"near", "far", "farther"})
	}
	var queue []queuedExchange
	var credit float64
	for now := time.Duration(0); now < 300*time.Second; now += step {
		for index := range queue {
			if sent := &queue[index]; now >= sent.retransmitAt && policies[sent.viewerIndex].IsInFlight(sent.attempt) {
				sent.timeout *= 2
				sent.retransmitAt += sent.timeout
				queue = append(queue, queuedExchange{packetCount: retransmitPackets})
			}
		}
		for index, policy := range policies {
			if now-servedAt[index] > timeouts.FreshnessBound {
				lastLateAt = now
			}
			if now < max(pollAt[index], policy.GetWakeTime()) {
				continue
			}
			if started := policy.Advance(now); started.Attempt != 0 {
				sent := queuedExchange{index, pollPackets, started.Attempt, now + 200*millisecond, 200 * millisecond}
				if !started.IsPoll {
					policy.RecordDial(now, started.Attempt)
					sent.packetCount += handshakePackets
				}
				queue = append(queue, sent)
			}
		}
		percent := capacityPercent
		if now >= 10*time.Second && now < 16*time.Second {
			percent = shortagePercent
		}
		credit += float64(viewerCount*pollPackets*percent) / 100 * float64(step) / float64(timeouts.SegmentDuration)
		for ; len(queue) > 0 && credit > 0; queue = queue[1:] {
			credit -= float64(queue[0].packetCount)
			if index, id := queue[0].viewerIndex, queue[0].attempt; policies[index].IsInFlight(id) {
				policies[index].RecordHeaders(now, id, Never)
				policies[index].RecordCompletion(now, id, false)
				servedAt[index], pollAt[index] = now, max(pollAt[index]+timeouts.SegmentDuration, now)
			}
		}
		credit = min(credit, 0)
	}
	return lastLateAt
}

// The first timeout of each viewer starts four dials, which take 28 s of the capacity at 110%.
func TestViewersRecoverInTimeBehindADeepPacketQueue(t *testing.T) {
	if lastLateAt := simulatePacketQueue(110, 110); lastLateAt != 0 {
		t.Fatalf("a viewer was late at %v without a shortage", lastLateAt)
	}
	delay := simulatePacketQueue(60, 110) - 16*time.Second
	if delay > 100*time.Second {
		t.Fatalf("a viewer was late %v after the shortage, expected that the retries do not sustain the queue", delay)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if delay > 10*time.Second {
			t.Errorf("a viewer was late %v after the shortage, expected at most 10s", delay)
		}
	})
}
