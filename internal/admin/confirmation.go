package admin

import (
	"fmt"
	"net/http"
	"strings"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// maxCallAge is below the time after which a client gives up a call, which may take commandTimeout. A proxy may
// keep the connection of such a call open at a paused node.
const maxCallAge = commandTimeout / 2

// ConfirmCallers returns a handler under which an admin call without a version applies only to a version that was
// read while its client was waiting. It then cannot follow a call that the client has made after giving it up.
func ConfirmCallers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/v1/admin/") {
			next.ServeHTTP(writer, request)
			return
		}
		ctx, confirmedVersion := request.Context(), ""
		next.ServeHTTP(writer, request.WithContext(api.WithCommand(ctx, api.Command{ConfirmVersion: func(version string) error {
			if version == confirmedVersion {
				return nil
			}
			if err := httpserver.ConfirmClient(ctx, maxCallAge); err != nil {
				return fmt.Errorf("the client may have given up this call; repeat it, or send %s: %w", api.HeaderIfVersion, err)
			}
			confirmedVersion = version
			return nil
		}})))
	})
}
