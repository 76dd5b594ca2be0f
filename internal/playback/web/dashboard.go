package web

import (
	_ "embed"
	"io"
	"net/http"

	"bitlark.example/bitlark/internal/access"
)

//go:embed dashboard.html
var dashboardPage string

// RegisterDashboard adds /dashboard to mux. The page holds no data: its script asks the admin API.
func RegisterDashboard(mux *access.Mux) {
	mux.Handle("GET /{$}", access.ClassPublic, http.RedirectHandler("/dashboard", http.StatusFound))
	mux.Handle("GET /dashboard/{$}", access.ClassPublic, http.RedirectHandler("/dashboard", http.StatusFound))
	mux.HandleFunc("GET /dashboard", access.ClassPublic, func(writer http.ResponseWriter, _ *http.Request) {
		header := writer.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; "+
			"connect-src 'self'; form-action 'none'; frame-ancestors 'none'")
		header.Set("Cache-Control", "no-store")
		_, _ = io.WriteString(writer, dashboardPage) // An error means that the browser has left.
	})
}
