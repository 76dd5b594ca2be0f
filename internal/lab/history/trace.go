package history

import (
	"fmt"
	"time"
	"unique"

	"bitlark.example/bitlark/internal/api"
)

// traceLength is the number of recent exchanges that a Viewer retains.
const traceLength = 8

// TracedExchange is one of the exchanges that led to a Violation. It has no effect on the verdict.
type TracedExchange struct {
	Timing
	// Host is the host and port that the request went to.
	Host string `json:"host"`
	// Status is 0 if no complete response arrived.
	Status  int             `json:"status"`
	Number  uint64          `json:"number,omitzero"`
	Problem api.ProblemType `json:"problem,omitzero"`
}

// Format describes e in one line, with times in seconds since origin.
func (e TracedExchange) Format(origin time.Time) string {
	line := fmt.Sprintf("%.3f to %.3f s, %s: status %d", e.SentAt.Sub(origin).Seconds(), e.FinishedAt.Sub(origin).Seconds(), e.Host, e.Status)
	if e.Number != 0 {
		return fmt.Sprintf("%s, segment %d from %.3f s", line, e.Number, e.HeadersAt.Sub(origin).Seconds())
	}
	if e.Problem != "" {
		return fmt.Sprintf("%s, %s", line, e.Problem)
	}
	return line
}

// trace is a ring buffer of a viewer's recent exchanges.
type trace struct {
	entries    [traceLength]traceEntry
	addedCount int
}

// traceEntry is the compact form of a TracedExchange. Its interned strings retain no request.
type traceEntry struct {
	sentAt, finishedAt         instant
	number                     uint64
	status, headerMilliseconds int32
	host                       unique.Handle[string]
	problem                    unique.Handle[api.ProblemType]
}

func (t *trace) addExchange(exchange *Exchange) {
	entry := &t.entries[t.addedCount%traceLength]
	*entry = traceEntry{
		sentAt: newInstant(exchange.SentAt), finishedAt: newInstant(exchange.FinishedAt), number: exchange.Number,
		status: int32(exchange.Status), headerMilliseconds: int32(max(exchange.HeadersAt.Sub(exchange.SentAt), 0).Milliseconds()),
		host: updateHandle(entry.host, exchange.Host), problem: updateHandle(entry.problem, exchange.Problem),
	}
	t.addedCount++
}

// updateHandle is unique.Make without its lookup if previous has value.
func updateHandle[Value comparable](previous unique.Handle[Value], value Value) unique.Handle[Value] {
	if previous != (unique.Handle[Value]{}) && previous.Value() == value {
		return previous
	}
	return unique.Make(value)
}

// listExchanges returns the retained exchanges, oldest first.
func (t *trace) listExchanges() []TracedExchange {
	exchanges := make([]TracedExchange, 0, traceLength)
	for index := max(t.addedCount-traceLength, 0); index < t.addedCount; index++ {
		entry := &t.entries[index%traceLength]
		exchanges = append(exchanges, TracedExchange{
			Timing: Timing{
				SentAt: entry.sentAt.toTime(), HeadersAt: (entry.sentAt + instant(entry.headerMilliseconds)).toTime(), FinishedAt: entry.finishedAt.toTime(),
			},
			Host: entry.host.Value(), Status: int(entry.status), Number: entry.number, Problem: entry.problem.Value(),
		})
	}
	return exchanges
}
