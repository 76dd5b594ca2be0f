package result

import (
	"fmt"
	"strings"
	"time"
)

// Conditions holds what the operator knows about a run on several hosts.
type Conditions struct {
	// ClockError bounds the difference between the clocks of any two hosts.
	ClockError time.Duration
	// ExternalFaults were caused from outside the lab, such as by cutting a host's power.
	ExternalFaults []ExternalFault
}

// ExternalFault is a time of the run in which a fault was in effect.
type ExternalFault struct {
	Start, End time.Duration
	// IsOutage is history.Interval.IsOutage.
	IsOutage bool
}

// UnmarshalText parses START-END or START-END:outage, where START and END are durations.
func (f *ExternalFault) UnmarshalText(text []byte) error {
	interval, isOutage := strings.CutSuffix(string(text), ":outage")
	startText, endText, _ := strings.Cut(interval, "-")
	start, startErr := time.ParseDuration(startText)
	end, endErr := time.ParseDuration(endText)
	if startErr != nil || endErr != nil || end < start {
		return fmt.Errorf("fault is %q, expected an interval such as 30s-45s or 30s-45s:outage", text)
	}
	*f = ExternalFault{Start: start, End: end, IsOutage: isOutage}
	return nil
}
