package hrana

import (
	"errors"
	"fmt"
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	codeProtocolError    = "PROTOCOL_ERROR"
	codeStreamExpired    = "STREAM_EXPIRED"
	codeResponseTooLarge = "RESPONSE_TOO_LARGE"
	codeSQLNotFound      = "SQL_NOT_FOUND"
	codeSQLTooLarge      = "SQL_STORE_TOO_LARGE"
	codeSQLStoreFull     = "SQL_STORE_TOO_MANY"
)

// maxErrorMessageBytes bounds messages, which can quote the client's SQL or data.
const maxErrorMessageBytes = 1024

func newProtocolError(code, format string, arguments ...any) error {
	return &engine.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func getErrorCode(err error) string {
	if statementError, ok := errors.AsType[*engine.Error](err); ok {
		return statementError.Code
	}
	return string(failure.CodeOf(err))
}

func getErrorMessage(err error) string {
	message := err.Error()
	if len(message) > maxErrorMessageBytes {
		return message[:maxErrorMessageBytes] + "..."
	}
	return message
}

// GetStatusCode returns the HTTP status of a request that failed as a whole with err.
func GetStatusCode(err error) int {
	if _, isRequestError := errors.AsType[*engine.Error](err); isRequestError {
		return http.StatusBadRequest
	}
	return adminapi.GetStatusCode(failure.CodeOf(err))
}

// WriteError sends err as the response to a whole request, in the form that
// every libSQL driver reads: JavaScript needs message and code, and Go needs error.
func WriteError(writer http.ResponseWriter, err error) {
	message := getErrorMessage(err)
	body := appendQuoted(append(make([]byte, 0, 2*len(message)+64), `{"code":`...), getErrorCode(err))
	body = appendQuoted(append(body, `,"message":`...), message)
	body = append(appendQuoted(append(body, `,"error":`...), message), '}')
	writeResponse(writer, GetStatusCode(err), JSON, &responseBuffer{tail: body})
}
