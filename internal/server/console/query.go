package console

import (
	"net/http"
	"net/url"
	"strconv"

	"bilberry.dev/bilberry/internal/base/failure"
)

// routeToPastSQL sends a Hrana pipeline to the tenant {name} as it was at {txid}. That database
// is read-only and audited. The path is built here, so that a session cannot reach a live database.
func routeToPastSQL(forward http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		txid, err := strconv.ParseUint(request.PathValue("txid"), 10, 64)
		if err != nil {
			writeError(writer, failure.Errorf(failure.InvalidRequest, "txid is %.100q, expected a number", request.PathValue("txid")))
			return
		}
		database := request.PathValue("name") + "@" + strconv.FormatUint(txid, 10)
		formatPath := func(segment string) string { return apiPrefix + "/db/" + segment + "/v2/pipeline" }
		request = request.Clone(request.Context())
		request.URL = &url.URL{Path: formatPath(database), RawPath: formatPath(url.PathEscape(database))}
		forward.ServeHTTP(writer, request)
	})
}
