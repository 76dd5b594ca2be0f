package native

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/segment"
)

func FuzzParseUpload(f *testing.F) {
	f.Add("0", "", "2", "", "6000000")
	f.Add("7", "1023", "0.25", "true", "")
	f.Add("-1", "1024", "NaN", "yes", "0")
	f.Fuzz(func(t *testing.T, index, part, duration, isLast, bitrate string) {
		request := httptest.NewRequest(http.MethodPut, "/", nil)
		for name, value := range map[string]string{"stream": "a", "index": index, "part": part} {
			request.SetPathValue(name, value)
		}
		request.Header = http.Header{api.HeaderDuration: {duration}, api.HeaderLastPart: {isLast}, api.HeaderBitrate: {bitrate}}
		upload, err := parseUpload(request)
		isValid := (upload.Duration == 0) == (duration == "") && (duration == "" || upload.Duration >= ingest.MinDuration) && upload.Duration <= segment.MaxDuration &&
			upload.BitrateBps >= 0 && (upload.Part == nil) == (part == "") && upload.Part.GetIndex() < segment.MaxPartCount &&
			(upload.Part == nil || upload.Part.IsLast == (isLast == "true"))
		if err == nil && !isValid {
			t.Errorf("upload = %+v with part %+v, expected an error or values within the limits", upload, upload.Part)
		}
	})
}
