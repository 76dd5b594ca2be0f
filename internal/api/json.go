package api

import (
	"encoding/json"
	"net/http"
)

// NewJSONHandler returns a handler that sends the result of call as JSON, or its error as a problem.
func NewJSONHandler[Result any](call func(*http.Request) (Result, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if result, err := call(request); err != nil {
			WriteError(writer, err)
		} else {
			WriteDocument(writer, http.StatusOK, result)
		}
	}
}

// WriteUploadResult acknowledges an upload. isCreated is false for the retry of a saved upload.
func WriteUploadResult(writer http.ResponseWriter, result UploadResult, isCreated bool) {
	status := http.StatusOK
	if isCreated {
		status = http.StatusCreated
	}
	WriteDocument(writer, status, result)
}

func writeJSON(writer http.ResponseWriter, contentType string, status int, document any) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(document) // A write error means that the client has left.
}

// WriteDocument sends document as JSON.
func WriteDocument(writer http.ResponseWriter, status int, document any) {
	writeJSON(writer, "application/json", status, document)
}
