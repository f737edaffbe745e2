package console

import (
	"net/http"
	"net/url"
	"strconv"
)

const downloadCookieSeconds = 3600

// signalDownloadStatus puts the status of a download in the cookie
// bilberry_download_<request_id>. The browser writes the body to disk without
// the page, which has no other means to learn that the response has started.
func signalDownloadStatus(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request = request.Clone(request.Context())
		query, err := url.ParseQuery(request.URL.RawQuery)
		cookieName := "bilberry_download_" + query.Get("request_id")
		if query.Del("request_id"); err == nil { // Otherwise query may lack the point, and the API refuses the original.
			request.URL.RawQuery = query.Encode()
		}
		// The page reads an error response from its frame.
		writer.Header().Set("Content-Security-Policy", sharedPolicy+"frame-ancestors 'self'")
		next.ServeHTTP(&statusCookieWriter{ResponseWriter: writer, cookieName: cookieName}, request)
	})
}

type statusCookieWriter struct {
	http.ResponseWriter
	cookieName string
	hasStarted bool
}

func (w *statusCookieWriter) WriteHeader(statusCode int) {
	w.hasStarted = true
	// SetCookie drops a cookie whose name is invalid.
	http.SetCookie(w, &http.Cookie{
		Name: w.cookieName, Value: strconv.Itoa(statusCode), Path: Path, MaxAge: downloadCookieSeconds, SameSite: http.SameSiteStrictMode,
	})
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *statusCookieWriter) Write(data []byte) (int, error) {
	if !w.hasStarted {
		w.WriteHeader(http.StatusOK)
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap gives http.ResponseController access to the connection.
func (w *statusCookieWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
