package ownership

import (
	"fmt"
	"reflect"
	"strings"
)

// CountSteadyStreams returns the number of streams that a tick would skip now.
func (n *Node) CountSteadyStreams() (steadyCount int) {
	for _, s := range n.streams {
		if s.isSteady() {
			steadyCount++
		}
	}
	return steadyCount
}

// CheckSteadyStreams returns an error if advanceState changes a stream for which isSteady holds. Each step that has an effect also changes the stream.
func (n *Node) CheckSteadyStreams() error {
	for _, s := range n.streams {
		if !s.isSteady() {
			continue
		}
		expected := *s
		s.advanceState()
		// Without an unresolved range, nothing depends on nextTailQueryAt. Only an owner reads advancedRoster.
		expected.recoverer.nextTailQueryAt, expected.coordinator.advancedRoster = s.recoverer.nextTailQueryAt, s.coordinator.advancedRoster
		if !reflect.DeepEqual(&expected, s) {
			return fmt.Errorf("advanceState changed a steady stream: %s", describeDifference(expected, *s))
		}
	}
	return nil
}

func describeDifference(expected, actual stream) string {
	expectedWords, actualWords := strings.Fields(fmt.Sprintf("%+v", expected)), strings.Fields(fmt.Sprintf("%+v", actual))
	for index := range min(len(expectedWords), len(actualWords)) {
		if expectedWords[index] != actualWords[index] {
			return fmt.Sprintf("%v became %s", expectedWords[max(index-3, 0):index+1], actualWords[index])
		}
	}
	return "a referenced value differs"
}
