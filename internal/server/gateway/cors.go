package gateway

import (
	"net/http"
	"strings"
	"time"

	"github.com/rs/cors"
)

// preflightMaxAge is how long a browser may cache the answer to a preflight request.
const preflightMaxAge = 10 * time.Minute

// allowOrigins lets the pages of origins call the SQL routes of next. Those take a bearer token and no cookie.
func allowOrigins(origins []string, next http.Handler) http.Handler {
	if len(origins) == 0 {
		return next // An empty list would make package cors allow every origin.
	}
	sqlHandler := cors.New(cors.Options{
		AllowedOrigins: origins, AllowedHeaders: []string{"*"}, MaxAge: int(preflightMaxAge.Seconds()),
	}).Handler(next)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/db/") {
			sqlHandler.ServeHTTP(writer, request)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}
