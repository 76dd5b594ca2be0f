package client

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/access/signature"
	"bitlark.example/bitlark/internal/api"
)

// SetStreamPrivate makes stream play only with a signature, or for everybody again. 6 s after a call with true has
// returned nil, no node serves the stream unsigned. That call takes at least 2.5 s.
func (a *Admin) SetStreamPrivate(ctx context.Context, stream string, isPrivate bool) error {
	body, _ := json.Marshal(api.AccessRequest{Private: &isPrivate}) // No boolean fails.
	return a.callStreamEndpoint(ctx, http.MethodPut, stream, "/access", body, nil)
}

// SignPlayback returns the signature that permits watching stream until expiresAt. secret is a line of the nodes'
// playback-secret-file. viewer is "", or the site's name of one viewer: up to 48 letters, digits, "_", "." and "-".
func SignPlayback(secret []byte, stream, viewer string, expiresAt time.Time) (string, error) {
	stream, err := api.ParseStreamName(stream)
	if err != nil {
		return "", err
	}
	if err := signature.CheckViewerName(viewer); err != nil {
		return "", err
	}
	return signature.CreateViewerSignature(secret, stream, viewer, expiresAt), nil
}

// SetSignature replaces ViewerOptions.Signature from the next request on. It interrupts no request, so call
// it at least 5 s before the earlier signature expires. Any goroutine may call it.
func (v *Viewer) SetSignature(signature string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.options.Signature = signature
}
