package result

import (
	"errors"
	"fmt"
	"strconv"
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
	// IsOutage is true if no server was left.
	IsOutage bool
	// Hosts holds the indexes of the hosts that failed.
	Hosts []int
}

// UnmarshalText parses START-END, followed by :outage or by any number of :HOST_INDEX. START and END
// are durations.
func (f *ExternalFault) UnmarshalText(text []byte) error {
	remainder, isOutage := strings.CutSuffix(string(text), ":outage")
	fields := strings.Split(remainder, ":")
	startText, endText, _ := strings.Cut(fields[0], "-")
	start, startErr := time.ParseDuration(startText)
	end, err := time.ParseDuration(endText)
	*f = ExternalFault{Start: start, End: end, IsOutage: isOutage}
	for _, field := range fields[1:] {
		host, hostErr := strconv.ParseUint(field, 10, 16)
		f.Hosts, err = append(f.Hosts, int(host)), errors.Join(err, hostErr)
	}
	if startErr != nil || err != nil || end < start {
		return fmt.Errorf("fault is %q, expected an interval and host indexes, such as 30s-45s:2:3, or 30s-45s:outage", text)
	}
	return nil
}
