package media_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
)

var seedCount = flag.Uint64("seeds", 200, "Number of generated transport streams.")

const firstTrackPID, firstMapPID, nullPID = 0x100, 0x1000, 0x1FFF

func parsePacket(packet []byte) (pid uint16, isUnitStart bool, payload []byte) {
	if payload = packet[4:]; packet[3]&0x20 != 0 {
		payload = packet[5+int(packet[4]):]
	}
	return uint16(packet[1]&0x1F)<<8 | uint16(packet[2]), packet[1]&0x40 != 0, payload
}

// listUnits returns the PES packets of each track. A body that starts inside one has an extra entry.
func listUnits(bodies ...[]byte) map[uint16][]string {
	units := make(map[uint16][]string)
	for _, body := range bodies {
		hasStarted := make(map[uint16]bool)
		for packet := range slices.Chunk(body, packetSize) {
			if pid, isUnitStart, payload := parsePacket(packet); pid >= firstTrackPID && pid < firstMapPID && len(payload) > 0 {
				if isUnitStart || !hasStarted[pid] {
					units[pid], hasStarted[pid] = append(units[pid], ""), true
				}
				units[pid][len(units[pid])-1] += string(payload)
			}
		}
	}
	return units
}

func listBodies(segments []media.Segment) (bodies [][]byte) {
	for _, segment := range segments {
		bodies = append(bodies, segment.Body)
	}
	return bodies
}

func checkContinuityCounters(t *testing.T, stream []byte) {
	t.Helper()
	counters := make(map[uint16]byte)
	for packet := range slices.Chunk(stream, packetSize) {
		pid, _, payload := parsePacket(packet)
		if previous, isKnown := counters[pid]; isKnown && pid != nullPID && len(payload) > 0 && packet[3]&0x0F != (previous+1)&0x0F {
			t.Fatalf("PID %#x has continuity counter %d after %d", pid, packet[3]&0x0F, previous)
		}
		counters[pid] = packet[3] & 0x0F
	}
}

// cutWithoutLoss checks that each PES packet of input is whole in one segment, and in order.
func cutWithoutLoss(t *testing.T, input []byte) []media.Segment {
	t.Helper()
	segments, err := cutSegments(input, 2*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(listUnits(listBodies(segments)...), listUnits(input)) {
		t.Fatalf("the PES packets of the %d segments differ from those of the input", len(segments))
	}
	return segments
}

func TestGeneratedStreamsKeepEveryPayloadByte(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			generated := generateStream(seed)
			segments := cutWithoutLoss(t, generated.output)
			checkContinuityCounters(t, slices.Concat(listBodies(segments)...))
			var totalDuration time.Duration
			discontinuityCount := 0
			for index, segment := range segments {
				units := listUnits(segment.Body)
				mainUnits := units[slices.Min(slices.Collect(maps.Keys(units)))]
				startTicks, hasKeyframe := generated.keyframes[mainUnits[0]]
				if pid, _, _ := parsePacket(segment.Body); pid != 0 || !hasKeyframe {
					t.Errorf("segment %d starts with PID %#x, expected the PAT and then a keyframe", index, pid)
				}
				if slices.ContainsFunc(mainUnits, func(unit string) bool { return generated.keyframes[unit]-startTicks >= 1.8*media.ClockRate }) {
					t.Errorf("segment %d continues past a keyframe at which a cut was due", index)
				}
				if _, err := cutSegments(segment.Body, 2*time.Second); err != nil {
					t.Errorf("segment %d lacks the tables of its tracks: %v", index, err)
				}
				if isLast := index == len(segments)-1 || segments[index+1].Discontinuity; !isLast && segment.Duration < 1800*time.Millisecond {
					t.Errorf("segment %d has duration %v, expected at least 1.8s", index, segment.Duration)
				}
				if totalDuration += segment.Duration; segment.Discontinuity {
					discontinuityCount++
				}
			}
			// The duration of the last audio packet before a discontinuity is an estimate.
			expected, tolerance := time.Duration(generated.totalTicks)*time.Second/media.ClockRate, time.Duration(discontinuityCount+1)*1600*time.Millisecond
			if discontinuityCount != generated.discontinuityCount || (totalDuration-expected).Abs() > tolerance {
				t.Errorf("%d discontinuities in %v, expected %d in %v", discontinuityCount, totalDuration, generated.discontinuityCount, expected)
			}
		})
	}
}

func TestEncoderOutputKeepsEveryTrackAndItsDurations(t *testing.T) {
	const variableRate = "-vf select='lt(mod(t,2),0.5)' -fps_mode vfr -force_key_frames expr:gte(t,n_forced*2)"
	for _, options := range []string{
		"-c:a ac3 -ac 2 -b:a 96k", "-c:a eac3 -b:a 96k", "-mpegts_flags latm", "-c:a libmp3lame -ar 22050", "-c:v mpeg2video -c:a mp2", "-c:v mpeg4",
		"-vn -c:a libmp3lame", "-vn -c:a libopus", "-vn -c:a ac3 -b:a 96k -mpegts_flags system_b",
		"-map 0:v -map 0:v -map 1:a -map 1:a", "-map 0:v -map 1:a -program st=0 -program st=1", "-muxrate 2M",
		"-x264-params open-gop=1", "-x264-params intra-refresh=1:ref=1:b-pyramid=none", "-x264-params slices=4", variableRate, variableRate + " -an",
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			segments := cutWithoutLoss(t, encodeMPEGTS(t, 5, strings.Fields(options)...))
			tolerance, expectedTotal := time.Millisecond, 5*time.Second
			if strings.Contains(options, "-vn") || strings.Contains(options, "intra-refresh") {
				tolerance = 250 * time.Millisecond // PES packets of audio and recovery points do not start at whole seconds.
			} else if strings.Contains(options, "vfr") {
				expectedTotal = 4520 * time.Millisecond
			}
			if len(segments) != 3 {
				t.Fatalf("%d segments, expected 3", len(segments))
			}
			first, second, third := segments[0].Duration, segments[1].Duration, segments[2].Duration
			if (first-2*time.Second).Abs() > tolerance || (second-2*time.Second).Abs() > tolerance || (first+second+third-expectedTotal).Abs() > 60*time.Millisecond {
				t.Errorf("durations = %v, %v, %v; expected 2s, 2s and %v in all", first, second, third, expectedTotal)
			}
		})
	}
}

func TestAudioIsCutAfterTheVideoEnds(t *testing.T) {
	segments := cutWithoutLoss(t, encodeMPEGTS(t, 70, "-vf", "trim=duration=3"))
	for index, segment := range segments {
		if limit := map[bool]time.Duration{true: 12 * time.Second, false: 2200 * time.Millisecond}[index == 1]; segment.Duration > limit || segment.Discontinuity {
			t.Errorf("segment %d has duration %v and discontinuity %v, expected at most %v and none", index, segment.Duration, segment.Discontinuity, limit)
		}
	}
}

func TestStillPictureKeepsItsDuration(t *testing.T) {
	for _, options := range []string{"-an", "-c:a aac"} {
		var total time.Duration
		for index, segment := range cutWithoutLoss(t, encodeMPEGTS(t, 33, strings.Fields("-vf select='lt(mod(t,15),3)' -fps_mode vfr "+options)...)) {
			if total += segment.Duration; segment.Discontinuity {
				t.Errorf("%s: segment %d has a discontinuity", options, index)
			}
		}
		if (total - 33*time.Second).Abs() > 100*time.Millisecond {
			t.Errorf("%s: durations add up to %v, expected 33s", options, total)
		}
	}
}

func TestFramesOutsideAGroupOfPicturesAreKept(t *testing.T) {
	input := encodeMPEGTS(t, 8, "-g", "100")
	fromSecondTwo := input[len(input)/packetSize/4*packetSize:]
	var markers []bool
	for _, segment := range cutWithoutLoss(t, slices.Concat(fromSecondTwo, fromSecondTwo)) {
		markers = append(markers, segment.Discontinuity)
	}
	if expected := []bool{false, false, true, false}; !slices.Equal(markers, expected) {
		t.Errorf("discontinuities = %v, expected %v", markers, expected)
	}
}

func TestKeyframeWithoutParameterSetsGetsTheLatest(t *testing.T) {
	for _, options := range []string{"-omit_video_pes_length 1", "-omit_video_pes_length 0"} {
		input := encodeMPEGTS(t, 5, strings.Fields(options)...)
		expected := mediatest.DecodeFrames(t, input)
		// The later SPS and PPS units become filler data.
		const firstKeyframeEnd = 10 * packetSize
		later := strings.NewReplacer("\x00\x00\x01\x67", "\x00\x00\x01\x0C", "\x00\x00\x01\x68", "\x00\x00\x01\x0C").Replace(string(input[firstKeyframeEnd:]))
		segments, err := cutSegments(append(input[:firstKeyframeEnd], later...), 2*time.Second)
		var actual []string
		for _, segment := range segments {
			actual = append(actual, mediatest.DecodeFrames(t, segment.Body)...)
		}
		if err != nil || len(segments) != 3 || !slices.Equal(actual, expected) {
			t.Errorf("%s: %d segments with %d frames, %v; expected 3 with the %d frames of the input", options, len(segments), len(actual), err, len(expected))
		}
		checkContinuityCounters(t, slices.Concat(listBodies(segments)...))
	}
}

func TestWarningsNameWhatIsNotKeptOrPlayable(t *testing.T) {
	clean, mpeg2, oneKeyframe := encodeMPEGTS(t, 3), encodeMPEGTS(t, 1, "-c:v", "mpeg2video"), encodeMPEGTS(t, 32, "-g", "9999", "-r", "2")
	for expected, testCase := range map[string]struct{ input, kept []byte }{
		"":                                     {clean, clean},
		"skipped 5 bytes at input offset 0":    {slices.Concat([]byte("Gxxxx"), clean), clean},
		"skipped 3 bytes at input offset 1880": {slices.Concat(clean[:1880], []byte("xGx"), clean[1880:]), clean},
		"skipped 100 bytes":                    {slices.Concat(clean, clean[:100]), clean},
		"does not play in browsers":            {mpeg2, mpeg2},
		"no keyframe for 30s":                  {oneKeyframe, oneKeyframe},
	} {
		var bodies [][]byte
		var warnings []string
		err := media.CutMPEGTS(bytes.NewReader(testCase.input), 2*time.Second, media.JoinParts(func(segment media.Segment) error {
			bodies = append(bodies, segment.Body)
			return nil
		}), func(message string) { warnings = append(warnings, message) })
		if err != nil || len(warnings) != min(len(expected), 1) || !strings.Contains(strings.Join(warnings, ""), expected) {
			t.Errorf("warnings = %q, %v; expected %q", warnings, err, expected)
		}
		if !reflect.DeepEqual(listUnits(bodies...), listUnits(testCase.kept)) {
			t.Errorf("the input with the warning %q has lost PES packets", expected)
		}
	}
}
