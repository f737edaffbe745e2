package api

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// responseWriter records the status code and puts a timeout on each write, so
// that a client that stops reading does not hold a view or a session forever.
type responseWriter struct {
	http.ResponseWriter
	// statusCode is zero until the response has started.
	statusCode int
}

func (w *responseWriter) WriteHeader(statusCode int) {
	w.statusCode = statusCode
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *responseWriter) Write(data []byte) (int, error) {
	if w.statusCode == 0 {
		w.statusCode = http.StatusOK
	}
	// The server clears the deadline when the response ends. The call fails only without a connection.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(transferTimeout))
	return w.ResponseWriter.Write(data)
}

// Unwrap gives http.ResponseController access to the connection.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (c *call) writeJSON(statusCode int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	c.writer.Header().Set("Content-Type", "application/json")
	c.writer.Header().Set("Cache-Control", "no-store")
	c.writer.WriteHeader(statusCode)
	_, err = c.writer.Write(append(body, '\n'))
	return err
}

// writeResult writes value with status 200, unless err is set.
func (c *call) writeResult(value any, err error) error {
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, value)
}

func (h *Handler) writeError(c *call, err error) {
	if c.writer.statusCode != 0 {
		c.logError(err)
		// Close the connection, so that the client cannot take the partial response for a complete one.
		panic(http.ErrAbortHandler)
	}
	statusCode := adminapi.GetStatusCode(failure.CodeOf(err))
	switch statusCode {
	case http.StatusUnauthorized:
		c.writer.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		c.writer.Header().Set("Retry-After", "1")
	}
	if c.endpoint.body == hranaBody {
		hrana.WriteError(&c.writer, err)
	} else {
		_ = c.writeJSON(statusCode, h.toPublicError(err)) // The client has disconnected if this fails.
	}
	if c.writer.statusCode == http.StatusInternalServerError {
		c.logError(err)
	}
}

func (c *call) logError(err error) {
	if c.getContext().Err() == nil {
		slog.Error("request failed", "route", c.endpoint.name, "tenant", c.tenantName, "error", err)
	}
}

// toPublicError returns err as a client sees it, with a bucket-relative key.
func (h *Handler) toPublicError(err error) *failure.Error {
	public := failure.From(err)
	if public.Key != "" {
		public.Key, public.Message = h.convertKey(public.Key, public.Message)
	}
	return public
}

func (h *Handler) convertKey(key, message string) (bucketKey, convertedMessage string) {
	bucketKey = h.options.BucketKey(key)
	return bucketKey, failure.ReplaceKey(message, key, bucketKey)
}
