package retry

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// maxPathDelay limits what congestion adds to the silence timeout.
const maxPathDelay = 3 * timeouts.SlotLease

// congestion tells a queue in the network from a slow node. A kernel answers a SYN whatever its process does, so a response that
// is late together with all TCP handshakes has waited in the network. journal/packet-queue-recovery.md has the measurements.
type congestion struct {
	// pathDelay is added to the silence timeout, and so to the path allowance, until a response is in time.
	pathDelay time.Duration
	// overdueDialAt is the start of the first TCP handshake that has become overdue since the last response, or Never.
	overdueDialAt time.Duration
	// hasPromptDial is true if a node has accepted or refused a connection in time since then.
	hasPromptDial bool
}

// getSilenceTimeout returns the configured timeout, and the delay of a congested path.
func (p *Policy[Node]) getSilenceTimeout() time.Duration {
	return p.silenceTimeout + p.congestion.pathDelay
}

// recordDialResult notes the end of the TCP handshake of dialing, or its failure.
func (p *Policy[Node]) recordDialResult(now time.Duration, dialing *attempt[Node]) {
	if now-dialing.startedAt <= p.getIdlePathAllowance() {
		p.congestion.hasPromptDial = true
	}
}

// recordLatency applies rule 6 to the first bytes of the final response to answered.
func (p *Policy[Node]) recordLatency(now time.Duration, answered *attempt[Node]) {
	previous, latency := p.congestion, now-max(answered.startedAt, answered.answeredAt)
	p.congestion = congestion{overdueDialAt: Never}
	hasSlowDial := previous.overdueDialAt < now-p.getIdlePathAllowance()
	if latency > p.silenceTimeout && !previous.hasPromptDial && (hasSlowDial || previous.pathDelay > 0) {
		p.congestion.pathDelay = min(2*latency, maxPathDelay) // The queue may still be growing.
		p.PostponePreparation(now)
	}
}

// getIdlePathAllowance returns the longest round trip without congestion.
func (p *Policy[Node]) getIdlePathAllowance() time.Duration {
	return max(p.silenceTimeout-timeouts.HeaderDeadline, timeouts.PathAllowance)
}

func (p *Policy[Node]) getPathAllowance() time.Duration {
	return p.getIdlePathAllowance() + p.congestion.pathDelay
}

// mayHedgeDial reports whether a late SYN-ACK of the next attempt probably means a lost packet, and not a queue.
func (p *Policy[Node]) mayHedgeDial() bool {
	return p.congestion.pathDelay == 0 && !p.budget.hasBackedOff() && (p.congestion.overdueDialAt == Never || p.congestion.hasPromptDial)
}
