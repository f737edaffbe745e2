// Package console serves the web console: its static files, its login, and the
// part of the admin API that it uses.
package console

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

// Path is the URL path of the console.
const Path = "/console/"

const (
	apiPrefix = Path + "api"
	// Frames are allowed because a download runs in one. Trusted Types disable every HTML sink.
	sharedPolicy = "default-src 'none'; base-uri 'none'; form-action 'none'; "
	pagePolicy   = sharedPolicy + "script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; frame-src 'self'; " +
		"frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
)

//go:embed web/index.html web/icon.svg web/css/*.css web/js/*.js
var webFiles embed.FS

// forwardedRoutes holds the calls of the admin API that a session may make, as far as its token's role allows.
var forwardedRoutes = []string{
	"GET /healthz",
	"GET /v1/caller",
	"GET /v1/fleet",
	"GET /v1/nodes",
	"GET /v1/operations/{id}",
	"GET /v1/tenants",
	"GET /v1/tenants/{name}",
	"GET /v1/tenants/{name}/commits",
	"GET /v1/tenants/{name}/diff",
	"GET /v1/tenants/{name}/generations",
	"GET /v1/tenants/{name}/point",
	"GET /v1/tenants/{name}/marks",
	"POST /v1/tenants/{name}/marks",
	"DELETE /v1/tenants/{name}/marks/{mark}",
	"POST /v1/tenants/{name}/fork",
	"POST /v1/tenants/{name}/restore",
	"POST /v1/tenants/{name}/restore-table",
	"POST /v1/tenants/{name}/revert",
	"POST /v1/tenants/{name}/verify",
}

// Options holds the dependencies of the console.
type Options struct {
	// API serves the admin API.
	API           http.Handler
	AdminToken    string
	ClusterSecret string
}

// NewHandler returns the handler of every path under Path.
func NewHandler(options Options) http.Handler {
	sessions := newSessionManager(options)
	forward := newForwarder(options)
	files, _ := fs.Sub(webFiles, "web") // Fails only for an invalid path.

	mux := http.NewServeMux()
	mux.Handle("GET "+Path, http.StripPrefix(Path, http.FileServerFS(files)))
	mux.HandleFunc("POST "+apiPrefix+"/session", sessions.serveLogin)
	mux.HandleFunc("DELETE "+apiPrefix+"/session", serveLogout)
	mux.Handle("GET "+apiPrefix+"/session", sessions.requireSession(http.HandlerFunc(sessions.serveSessionID)))
	mux.Handle("GET "+apiPrefix+"/time", sessions.requireSession(http.HandlerFunc(serveTime)))
	mux.Handle("GET "+apiPrefix+"/v1/tenants/{name}/download", signalDownloadStatus(sessions.requireSession(forward)))
	mux.Handle("POST "+apiPrefix+"/query/{name}/{txid}", sessions.requireSession(routeToPastSQL(forward)))
	for _, route := range forwardedRoutes {
		method, path, _ := strings.Cut(route, " ")
		mux.Handle(method+" "+apiPrefix+path, sessions.requireSession(forward))
	}
	protection := http.NewCrossOriginProtection()
	protection.SetDenyHandler(http.HandlerFunc(refuseCrossOrigin))
	return addSecurityHeaders(protection.Handler(mux))
}

func newForwarder(options Options) http.Handler {
	return http.StripPrefix(apiPrefix, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		forwarded := request.Clone(request.Context())
		forwarded.Header = http.Header{"Authorization": {"Bearer " + getSessionToken(request)}}
		for _, name := range []string{"Content-Type", "Prefer"} {
			forwarded.Header[name] = request.Header[name]
		}
		options.API.ServeHTTP(writer, forwarded)
	}))
}

func addSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", pagePolicy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}

func refuseCrossOrigin(writer http.ResponseWriter, _ *http.Request) {
	writeError(writer, failure.Errorf(failure.Forbidden, "the console accepts no request from another origin"))
}

func serveEmptyObject(writer http.ResponseWriter, _ *http.Request) {
	writeJSON(writer, http.StatusOK, struct{}{})
}

func writeError(writer http.ResponseWriter, err error) {
	writeJSON(writer, adminapi.GetStatusCode(failure.CodeOf(err)), failure.From(err))
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(value) // The client has disconnected if this fails.
}
