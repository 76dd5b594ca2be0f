package directory

import (
	"net/http"

	"bitlark.example/bitlark/internal/api"
)

// refusableWriter lets a handler refuse a request and still complete it. It then discards the real response.
type refusableWriter struct {
	http.ResponseWriter
	isRefused bool
}

// refuseEarly sends err at once.
func (w *refusableWriter) refuseEarly(err error) {
	w.Header().Set("Connection", "close") // Its next request would wait for the handler.
	api.WriteError(w, err)
	_ = http.NewResponseController(w).Flush() // An error means that the client has left.
	w.isRefused = true
}

func (w *refusableWriter) WriteHeader(status int) {
	if !w.isRefused {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *refusableWriter) Write(data []byte) (int, error) {
	if w.isRefused {
		return len(data), nil
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w *refusableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
