package hlsupload

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// describeFirstFiles returns the variants of files whose timestamps advance by step.
func describeFirstFiles(names []string, step time.Duration) (variants []metadata.EncoderRendition) {
	var group firstFiles
	for index, name := range names {
		group.addFile(&file{
			fileName: parseFileName(name), upload: ingest.Upload{Body: []byte(name)},
			timing: media.Timing{Start: time.Duration(index) * step, Duration: 2 * time.Second},
		})
	}
	for _, variant := range group.describeVariants() {
		variants = mergeVariant(variants, variant)
	}
	return variants
}

func TestFirstFilesShowTheirVariants(t *testing.T) {
	for _, test := range []struct {
		names    string
		step     time.Duration
		expected string
	}{
		{"high0.ts low0.ts high1.ts", 0, "high=high low=low"},
		{"v00.ts v10.ts v20.ts", 20 * time.Millisecond, "v0=v0 v1=v1 v2=v2"},
		{"high10.ts low10.ts", 0, "high=high low=low"},
		{"cam110.ts cam210.ts", 0, "cam11=cam11 cam21=cam21"},
		{"00.ts 10.ts", 0, "0=0 1=1"},
		{"7200.ts 3600.ts", 0, "72=72 36=36"},
		{"cam010.ts cam110.ts", 0, "cam01=cam01 cam11=cam11"},
		{"cam11800000000.ts cam21800000000.ts", 0, "cam1=cam1 cam2=cam2"},
		{"720p300.ts 480p300.ts", 0, "720p30=720p30 480p30=480p30"},
		{"720p10.ts 480p10.ts", 0, "720p=720p 480p=480p"},
		{"0.ts 10.ts", 0, "="},
		{"v05.ts v15.ts", 0, "v0=v0 v1=v1"},
		{"high/index0.ts low/index0.ts", 0, "high=high/index low=low/index"},
		{"high_000.ts low_000.ts", 0, "high=high_ low=low_"},
		{"index0.ts index10.ts", 20 * time.Second, "index=index"},
		{"index0.ts index1.ts index10.ts", 0, "index=index"},
	} {
		var actual []string
		for _, variant := range describeFirstFiles(strings.Fields(test.names), test.step) {
			actual = append(actual, variant.Name+"="+variant.FilePrefix)
		}
		if strings.Join(actual, " ") != test.expected {
			t.Errorf("names and prefixes of %q = %q, expected %q", test.names, actual, test.expected)
		}
	}
}

// Files that have waited for their key check continue together, in any order.
func TestFirstFilesShowTheirVariantsInAnyOrder(t *testing.T) {
	for _, test := range []struct {
		names    string
		interval time.Duration
		expected string
	}{
		{"high0.ts high1.ts low0.ts low1.ts", time.Millisecond, "high0 low0"},
		{"low2.ts high2.ts high1.ts low0.ts low1.ts high0.ts", time.Millisecond, "low0 high0"},
		{"index2.ts index0.ts index1.ts", time.Millisecond, "index0"},
		{"high0.ts high1.ts low0.ts", listingTimeout, "high0"},
		{"high1.ts high0.ts low0.ts", listingTimeout, "high1"},
	} {
		var group firstFiles
		for position, name := range strings.Fields(test.names) {
			parsed := parseFileName(name)
			group.addFile(&file{
				fileName: parsed, upload: ingest.Upload{Body: []byte(name)}, receivedAt: time.Unix(0, 0).Add(time.Duration(position) * test.interval),
				timing: media.Timing{Start: time.Duration(parsed.index) * 2 * time.Second, Duration: 2 * time.Second},
			})
		}
		if actual := strings.Join(group.stems, " "); actual != test.expected {
			t.Errorf("first files of %q at intervals of %v = %q, expected %q", test.names, test.interval, actual, test.expected)
		}
	}
}

func TestFirstFilesPrecedeAWrapOfTheirTimestamps(t *testing.T) {
	const timestampPeriod = (1 << 33) * time.Second / 90_000
	starts := []time.Duration{timestampPeriod - time.Second, time.Second}
	for _, names := range []string{"high0.ts low0.ts high1.ts", "high1.ts high0.ts low0.ts"} {
		var group firstFiles
		for name := range strings.FieldsSeq(names) {
			parsed := parseFileName(name)
			group.addFile(&file{
				fileName: parsed, upload: ingest.Upload{Body: []byte(name)}, timing: media.Timing{Start: starts[parsed.index], Duration: 2 * time.Second},
			})
		}
		if actual := strings.Join(group.stems, " "); actual != "high0 low0" {
			t.Errorf("first files of %q = %q, expected high0 low0", names, actual)
		}
	}
}

func TestSectionsAreAssignedOnlyByTheirNames(t *testing.T) {
	for _, test := range [][3]string{
		{"stream_00.m4s stream_10.m4s", "init_1.mp4 init_0.mp4", "init_0.mp4 init_1.mp4"},
		{"high0.m4s low0.m4s", "init_low.mp4 init_high.mp4", "init_high.mp4 init_low.mp4"},
		{"high/0.m4s low/0.m4s", "low/init_0.mp4 high/init_1.mp4", "high/init_1.mp4 low/init_0.mp4"},
		{"v00.m4s v10.m4s", "init_v1.mp4 init_v0.mp4", "init_v0.mp4 init_v1.mp4"},
		{"720p300.m4s 480p300.m4s", "init_480p30.mp4 init_720p30.mp4", "init_720p30.mp4 init_480p30.mp4"},
		{"10800.m4s 7200.m4s", "init_720.mp4 init_1080.mp4", "init_1080.mp4 init_720.mp4"},
		{"q10.m4s q00.m4s", "init_0.mp4 init_1.mp4", ""}, // name:q1 before name:q0 has the file names of q%v.m3u8.
		{"10.m4s 00.m4s", "init_0.mp4 init_1.mp4", "init_1.mp4 init_0.mp4"},
		{"cam10.m4s cam20.m4s", "init_0.mp4 init_1.mp4", ""},
		{"cam_10.m4s cam_20.m4s", "init_0.mp4 init_1.mp4", ""},
	} {
		var actual []string
		if variants := describeFirstFiles(strings.Fields(test[0]), 0); assignInitSections(variants, strings.Fields(test[1])) {
			actual = []string{variants[0].InitSection, variants[1].InitSection}
		}
		if strings.Join(actual, " ") != test[2] {
			t.Errorf("sections of %q among %q = %q, expected %q", test[0], test[1], actual, test[2])
		}
	}
}

// These are ffmpeg's default names for variants with name:high and name:low.
func TestNamedMP4VariantsWithoutPlaylistsGetTheirSections(t *testing.T) {
	variants := describeFirstFiles([]string{"high0.m4s", "low0.m4s"}, 0)
	isAssigned := assignInitSections(variants, []string{"init_0.mp4", "init_1.mp4"})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if !isAssigned {
			t.Errorf("variants = %+v, expected a section for each", variants)
		}
	})
}

// With name:q_1 before name:q_0, ffmpeg writes the section of q_1 to init_0.mp4. A refusal would also be correct.
func TestMP4VariantsWithNumberedNamesDoNotExchangeSections(t *testing.T) {
	variants := describeFirstFiles([]string{"q_10.m4s", "q_00.m4s"}, 0)
	if len(variants) != 2 || variants[0].FilePrefix != "q_1" {
		t.Fatalf("variants = %+v, expected the prefixes q_1 and q_0", variants)
	}
	isAssigned := assignInitSections(variants, []string{"init_0.mp4", "init_1.mp4"})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual := variants[0].InitSection; isAssigned && actual != "init_0.mp4" {
			t.Errorf("section of q_1 = %q, expected init_0.mp4 or a refusal", actual)
		}
	})
}

func FuzzFirstFiles(f *testing.F) {
	f.Add("v00.ts", "v10.ts")
	f.Add("0.ts", "caf\xe900.ts")
	f.Fuzz(func(t *testing.T, first, second string) {
		variants := describeFirstFiles([]string{decodeFileName(first), decodeFileName(second)}, 0)
		if len(variants) == 2 && (variants[0].Name == variants[1].Name || variants[0].Name == "" || variants[1].Name == "") {
			t.Errorf("variants = %+v, expected two distinct names", variants)
		}
	})
}
