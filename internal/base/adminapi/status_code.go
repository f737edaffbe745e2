package adminapi

import (
	"cmp"
	"net/http"

	"bilberry.dev/bilberry/internal/base/failure"
)

var statusCodes = map[failure.Code]int{
	failure.InvalidRequest:     http.StatusBadRequest,
	failure.Unauthorized:       http.StatusUnauthorized,
	failure.Forbidden:          http.StatusForbidden,
	failure.NotFound:           http.StatusNotFound,
	failure.TenantNotFound:     http.StatusNotFound,
	failure.TenantExists:       http.StatusConflict,
	failure.Conflict:           http.StatusConflict,
	failure.QuotaExceeded:      http.StatusConflict,
	failure.NotBackedUp:        http.StatusConflict,
	failure.TimestampUncertain: http.StatusConflict,
	failure.NotCaptured:        http.StatusConflict,
	failure.SourceFenced:       http.StatusConflict,
	failure.SourceDiverged:     http.StatusConflict,
	failure.PointExpired:       http.StatusGone,
	failure.TooLarge:           http.StatusRequestEntityTooLarge,
	failure.NotOwner:           http.StatusMisdirectedRequest,
	failure.RateLimited:        http.StatusTooManyRequests,
	failure.OutcomeUnknown:     http.StatusGatewayTimeout,
	failure.BacklogFull:        http.StatusInsufficientStorage,
	failure.Unavailable:        http.StatusServiceUnavailable,
}

// GetStatusCode returns the HTTP status of an error with code.
func GetStatusCode(code failure.Code) int {
	return cmp.Or(statusCodes[code], http.StatusInternalServerError)
}
