package gateway

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// StatusWriter records the status code and puts a timeout on each write, so
// that a client that stops reading does not hold a view or a session forever.
type StatusWriter struct {
	http.ResponseWriter
	// StatusCode is zero until the response has started.
	StatusCode int
}

// WriteHeader implements http.ResponseWriter.
func (w *StatusWriter) WriteHeader(statusCode int) {
	w.StatusCode = statusCode
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *StatusWriter) Write(data []byte) (int, error) {
	if w.StatusCode == 0 {
		w.StatusCode = http.StatusOK
	}
	// The server clears the deadline when the response ends. The call fails only without a connection.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(transferTimeout))
	return w.ResponseWriter.Write(data)
}

// Unwrap gives http.ResponseController access to the connection.
func (w *StatusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// WriteJSON writes value as the whole response.
func (c *Call) WriteJSON(statusCode int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	c.Writer.Header().Set("Content-Type", "application/json")
	c.Writer.Header().Set("Cache-Control", "no-store")
	c.Writer.WriteHeader(statusCode)
	_, err = c.Writer.Write(append(body, '\n'))
	return err
}

// WriteResult writes value with status 200, unless err is set.
func (c *Call) WriteResult(value any, err error) error {
	if err != nil {
		return err
	}
	return c.WriteJSON(http.StatusOK, value)
}

func (g *Gateway) writeError(c *Call, err error) {
	if c.Writer.StatusCode != 0 {
		c.logError(err)
		// Close the connection, so that the client cannot take the partial response for a complete one.
		panic(http.ErrAbortHandler)
	}
	statusCode := adminapi.GetStatusCode(failure.CodeOf(err))
	switch statusCode {
	case http.StatusUnauthorized:
		c.Writer.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		c.Writer.Header().Set("Retry-After", "1")
	}
	if c.Endpoint.isSQL() {
		hrana.WriteError(&c.Writer, err)
	} else {
		_ = c.WriteJSON(statusCode, g.ToPublicError(err)) // The client has disconnected if this fails.
	}
	if c.Writer.StatusCode == http.StatusInternalServerError {
		c.logError(err)
	}
}

func (c *Call) logError(err error) {
	if c.GetContext().Err() == nil {
		slog.Error("request failed", "route", c.Endpoint.Name, "tenant", c.TenantName, "error", err)
	}
}

// ToPublicError returns err as a client sees it, with a bucket-relative key.
func (g *Gateway) ToPublicError(err error) *failure.Error {
	public := failure.From(err)
	if public.Key != "" {
		public.Key, public.Message = g.ConvertKey(public.Key, public.Message)
	}
	return public
}

// ConvertKey makes key relative to the bucket, in message too.
func (g *Gateway) ConvertKey(key, message string) (bucketKey, convertedMessage string) {
	bucketKey = g.BucketKey(key)
	return bucketKey, failure.ReplaceKey(message, key, bucketKey)
}
