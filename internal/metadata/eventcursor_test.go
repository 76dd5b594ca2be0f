package metadata

import "testing"

func FuzzParseEventCursor(f *testing.F) {
	for _, seed := range []string{"0123456789ab-17", "", "-", "0123456789AB-1", "0123456789ab-99999999999999999999"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if cursor, err := parseEventCursor(text); err == nil && (cursor.String() != text || cursor.offset >= 1<<63) {
			t.Errorf("parseEventCursor(%q) = %v, expected an error or the same cursor with an offset that cannot overflow", text, cursor)
		}
	})
}
