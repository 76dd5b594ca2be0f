package web

import (
	_ "embed"
	"io"
	"net/http"
)

//go:embed dashboard.html
var dashboardPage string

// RegisterDashboard adds /dashboard to mux. The page holds no data: its script asks the admin API.
func RegisterDashboard(mux *http.ServeMux) {
	mux.Handle("GET /{$}", http.RedirectHandler("/dashboard", http.StatusFound))
	mux.Handle("GET /dashboard/{$}", http.RedirectHandler("/dashboard", http.StatusFound))
	mux.HandleFunc("GET /dashboard", func(writer http.ResponseWriter, _ *http.Request) {
		header := writer.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; "+
			"connect-src 'self'; form-action 'none'; frame-ancestors 'none'")
		header.Set("Cache-Control", "no-store")
		_, _ = io.WriteString(writer, dashboardPage) // An error means that the browser has left.
	})
}
