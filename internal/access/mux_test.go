package access_test

import (
	"net/http"
	"testing"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
)

func TestPlaybackRouteCannotHaveAnotherClass(t *testing.T) {
	for _, pattern := range []string{"GET /hls/{stream}/new.m3u8", "/v1/streams/{stream}/thumbnail"} {
		for _, class := range []access.Class{access.ClassPublic, access.ClassSlotOwner, access.ClassPublisher} {
			func() {
				defer func() {
					if recover() == nil {
						t.Errorf("Handle accepted %q with class %d, expected a panic", pattern, class)
					}
				}()
				accesstest.NewMux().Handle(pattern, class, http.NotFoundHandler())
			}()
		}
	}
}
