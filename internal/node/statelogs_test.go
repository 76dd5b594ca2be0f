package node

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

type heldStreamMap map[string]ownership.HeldStream

func (m heldStreamMap) AppendHeldStreams(heldStreams []ownership.HeldStream) []ownership.HeldStream {
	return slices.AppendSeq(heldStreams, maps.Values(m))
}

func (m heldStreamMap) GetHeldStream(stream string) (ownership.HeldStream, bool) {
	held, isHeld := m[stream]
	return held, isHeld
}

func (m heldStreamMap) setEpoch(stream string, epoch uint64) {
	m[stream] = ownership.HeldStream{Record: metadata.StreamRecord{Stream: stream, Epoch: epoch}}
}

// stateLogs has both logs of one data-dir.
type stateLogs struct {
	testing.TB
	directory string
	held      heldStreamMap
	heldFile  *heldStreamsFile
	table     *metadata.KeyTable
	tableFile *stateFile[uint64]
}

// newStateLogs returns saved logs with streamCount held streams and takedowns.
func newStateLogs(t testing.TB, directory string, streamCount int) *stateLogs {
	logs, entries, logger := &stateLogs{TB: t, directory: directory, held: make(heldStreamMap)}, make(metadata.KeyEntries), slog.New(slog.DiscardHandler)
	for index := range streamCount {
		stream := fmt.Sprint("stream-", index)
		logs.held.setEpoch(stream, 1)
		entries[stream] = metadata.KeyEntry{Takedown: metadata.Takedown{Epoch: 1}}
	}
	logs.table = metadata.NewKeyTable([]metadata.KeyTableRecord{{Entries: entries, Cursor: metadata.KeyCursor{Revision: 7}}})
	logs.heldFile, logs.tableFile = newHeldStreamsFile(directory, logs.held, logger), newKeyTableFile(directory, logs.table, logger)
	logs.requireSuccess(logs.heldFile.saveAllStreams(), logs.tableFile.writeState(0))
	return logs
}

func (l *stateLogs) requireSuccess(errs ...error) {
	l.Helper()
	if err := errors.Join(errs...); err != nil {
		l.Fatal(err)
	}
}

func (l *stateLogs) saveTakedown(epoch uint64) {
	l.table.MergeEntries(metadata.KeyEntries{"new": {Takedown: metadata.Takedown{Epoch: epoch}}})
	l.requireSuccess(l.tableFile.writeState(0))
}

func (l *stateLogs) saveBroadcastStart(epoch uint64) {
	l.held.setEpoch("new", epoch)
	l.requireSuccess(l.heldFile.saveRecord("new", epoch))
}

func (l *stateLogs) readFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(l.directory, name))
	l.requireSuccess(err)
	return content
}

func (l *stateLogs) readLogs() (*metadata.KeyTable, []ownership.HeldStream) {
	records, tableErr := readKeyTable(l.directory)
	held, err := readHeldStreams(l.directory)
	l.requireSuccess(tableErr, err)
	return metadata.NewKeyTable(records), held
}

func TestChangeAppendsOnlyItsOwnStream(t *testing.T) {
	logs := newStateLogs(t, t.TempDir(), 1000)
	for name, saveChange := range map[string]func(uint64){keyTableFileName: logs.saveTakedown, heldStreamsFileName: logs.saveBroadcastStart} {
		before := logs.readFile(name)
		saveChange(2)
		if after := logs.readFile(name); len(after) > len(before)+1000 || !slices.Equal(after[:len(before)], before) {
			t.Errorf("%s has changed from %d to %d bytes, expected an append of one stream", name, len(before), len(after))
		}
	}
	delete(logs.held, "stream-0")
	delete(logs.held, "stream-1")
	logs.requireSuccess(logs.heldFile.saveAllStreams())
	if table, held := logs.readLogs(); len(table.ListTakedowns()) != 1001 || table.GetCursor().Revision != 7 || len(held) != 999 {
		t.Errorf("%d takedowns at %+v and %d held streams, expected 1001 at revision 7 and 999", len(table.ListTakedowns()), table.GetCursor(), len(held))
	}
}

func TestDamagedLogsClaimNothingThatTheyMayLack(t *testing.T) {
	logs := newStateLogs(t, t.TempDir(), 100)
	logs.saveTakedown(2)
	logs.saveBroadcastStart(2)
	for _, name := range []string{keyTableFileName, heldStreamsFileName} {
		content := logs.readFile(name)
		content[20] ^= 1
		logs.requireSuccess(os.WriteFile(filepath.Join(logs.directory, name), content, 0o600))
	}
	if table, held := logs.readLogs(); table.GetEntry("new").Takedown.Epoch != 2 || table.GetCursor() != (metadata.KeyCursor{}) || len(held) > 0 {
		t.Errorf("entry %+v, cursor %+v and %d held streams; expected the intact entry, no cursor and no held stream", table.GetEntry("new"), table.GetCursor(), len(held))
	}
}

func TestLogsReplaceTheStateFilesOfEarlierReleases(t *testing.T) {
	logs := &stateLogs{TB: t, directory: t.TempDir()}
	logs.requireSuccess(
		jsonfile.WriteValue(filepath.Join(logs.directory, "replaced-keys.json"), map[string]any{"a": map[string]any{"digest": "AQ==", "order": 9}}),
		os.WriteFile(filepath.Join(logs.directory, "takedowns.json"), []byte(`{"b":{"epoch":3,"last_number":5}}`), 0o600),
		os.WriteFile(filepath.Join(logs.directory, "held-streams.json"), []byte(`[{"record":{"stream":"c","epoch":4}}]`), 0o600),
	)
	if table, held := logs.readLogs(); table.GetEntry("a").Key.Order != 9 || table.GetEntry("b").Takedown.LastNumber != 5 || len(held) != 1 {
		t.Errorf("table = %+v and held streams = %+v, expected the key of a, the takedown of b and the record of c", table.BuildSnapshot(), held)
	}
	newStateLogs(t, logs.directory, 0)
	if paths, err := filepath.Glob(filepath.Join(logs.directory, "*.json")); err != nil || len(paths) > 0 {
		t.Errorf("files after the first write of the logs = %q, %v, expected none", paths, err)
	}
}

func BenchmarkStateChange(b *testing.B) {
	for _, streamCount := range []int{100, 10_000, 100_000} {
		logs, epoch := newStateLogs(b, b.TempDir(), streamCount), uint64(1)
		for name, saveChange := range map[string]func(uint64){"takedown": logs.saveTakedown, "broadcast-start": logs.saveBroadcastStart} {
			b.Run(fmt.Sprint(name, "/", streamCount), func(b *testing.B) {
				for b.Loop() {
					epoch++
					saveChange(epoch)
				}
			})
		}
	}
}

func TestMovedWindowAppendsNoRecord(t *testing.T) {
	logs := newStateLogs(t, t.TempDir(), 1)
	for epoch := range uint64(3) {
		logs.held.setEpoch("stream-0", epoch+2)
		logs.requireSuccess(logs.heldFile.saveAllStreams())
		expected, before := logs.held["stream-0"], logs.readFile(heldStreamsFileName)
		expected.ExpiredThrough = epoch + 7
		logs.held["stream-0"] = expected
		logs.requireSuccess(logs.heldFile.saveAllStreams())
		if appended := logs.readFile(heldStreamsFileName)[len(before):]; len(appended) > 60 {
			t.Errorf("appended %q, expected only the stream's name and its expired position", appended)
		}
		if _, actual := logs.readLogs(); len(actual) != 1 || actual[0].Record.Epoch != epoch+2 || actual[0].HeldProgress != expected.HeldProgress {
			t.Errorf("held streams = %+v, expected %+v", actual, expected)
		}
	}
}
