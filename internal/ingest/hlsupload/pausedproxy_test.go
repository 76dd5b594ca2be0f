package hlsupload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
)

// runRestartDuringProxyPause returns the saved files of three runs, and the responses. A proxy is paused while a is killed after its first file
// and b sends its first. It then forwards their sections and files in order, interval apart. c starts after b has stopped.
func runRestartDuringProxyPause(t *testing.T, encodings []encodedRun, order []string, interval time.Duration) (saved, responses string) {
	const resumesAt = 3500 * time.Millisecond
	var drawn backlogCase
	random := rand.New(rand.NewPCG(0, 0))
	drawn.addPacedRun(random, process{encodedRun: encodings[0], fileCount: 1}, getRealTimeOffset)
	endAt := drawn.addPacedRun(random, process{encodedRun: encodings[1], fileCount: 10, startAt: 3 * time.Second}, getRealTimeOffset)
	drawn.addPacedRun(random, process{encodedRun: encodings[2], fileCount: 4, startAt: endAt + 3*time.Second}, getRealTimeOffset)
	for index, request := range drawn.requests {
		if position := slices.Index(order, request.label); position >= 0 {
			drawn.requests[index].sentAt = resumesAt + time.Duration(position)*interval
		} else if request.sentAt < resumesAt { // It is a playlist.
			drawn.requests[index].sentAt = resumesAt + time.Duration(len(order))*interval
		}
	}
	cluster, responses := drawn.sendRequests(t)
	return strings.Join(labelSaved(cluster, encodings), " "), responses
}

func listPermutations(labels []string) (permutations [][]string) {
	if len(labels) == 1 {
		return [][]string{labels}
	}
	for index, label := range labels {
		for _, rest := range listPermutations(slices.Concat(labels[:index], labels[index+1:])) {
			permutations = append(permutations, append([]string{label}, rest...))
		}
	}
	return permutations
}

func TestFirstFilesThatAProxyForwardsTogetherDoNotExchangeSections(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true), encodeRun(t, 'c', true)}
	for _, interval := range []time.Duration{100 * time.Microsecond, time.Millisecond, 3 * time.Millisecond} {
		for _, order := range listPermutations([]string{"a-init", "a0", "b-init", "b0"}) {
			t.Run(fmt.Sprint(interval, order), func(t *testing.T) {
				saved, responses := runRestartDuringProxyPause(t, encodings, order, interval)
				if strings.Contains(saved, "!") || !strings.HasSuffix(saved, "c0 c1 c2 c3") {
					t.Errorf("saved %q, expected no file with another run's section, and all files of the next run\n%s", saved, responses)
				}
			})
		}
	}
}

// The two orders give the same names and times, so only the video shows which section is that of b.
func TestRunThatRestartsDuringAProxyPauseIsSaved(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true), encodeRun(t, 'c', true)}
	var results []string
	for _, order := range [][]string{{"a-init", "a0", "b-init", "b0"}, {"b-init", "a0", "a-init", "b0"}} {
		saved, responses := runRestartDuringProxyPause(t, encodings, order, time.Millisecond)
		if strings.Contains(saved, "!") || !strings.HasSuffix(saved, "c3") {
			t.Fatalf("order %v: saved %q, expected no file with another run's section, and the next run\n%s", order, saved, responses)
		}
		results = append(results, saved)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if slices.ContainsFunc(results, func(saved string) bool { return !strings.Contains(saved, "b9") }) {
			t.Errorf("saved %q, expected b9 in both orders", results)
		}
	})
}

// Two runs without -re, of one file each, send the same requests at the same times.
func TestFirstFilesThatAProxyReordersSlowlyDoNotExchangeSections(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true), encodeRun(t, 'c', true)}
	saved, responses := runRestartDuringProxyPause(t, encodings, []string{"b-init", "a0", "a-init", "b0"}, 20*time.Millisecond)
	if !strings.HasSuffix(saved, "c3") {
		t.Fatalf("saved %q, expected the next run\n%s", saved, responses)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if strings.Contains(saved, "!") {
			t.Errorf("saved %q, expected no file with another run's section", saved)
		}
	})
}
