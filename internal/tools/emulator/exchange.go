package emulator

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

const maxKeySize = 1024

// supportedParameters lets the emulator refuse other subresources, such as ?tagging,
// instead of applying the request to the object itself.
var supportedParameters = []string{
	"x-id", "uploads", "uploadId", "partNumber", "delete", "location", "list-type", "prefix", "delimiter",
	"marker", "start-after", "continuation-token", "max-keys", "encoding-type", "fetch-owner", "X-Amz-Expires",
}

// s3Error is an error response.
type s3Error struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
	status  int
}

func newS3Error(status int, code, format string, arguments ...any) *s3Error {
	return &s3Error{status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *s3Error) Error() string { return e.Code + ": " + e.Message }

var (
	// errDisconnect makes the server close the connection instead of completing a response.
	errDisconnect     = errors.New("connection closed without a response")
	errNoSuchKey      = newS3Error(http.StatusNotFound, "NoSuchKey", "the key does not exist")
	errPrecondition   = newS3Error(http.StatusPreconditionFailed, "PreconditionFailed", "the condition does not hold")
	errNotImplemented = newS3Error(http.StatusNotImplemented, "NotImplemented", "the emulator does not implement this operation")
	errUnavailable    = newS3Error(http.StatusServiceUnavailable, "ServiceUnavailable", "injected fault")
	errUnreadable     = newS3Error(http.StatusServiceUnavailable, "SlowDownRead", "the object is unreadable")
	errArchived       = newS3Error(http.StatusForbidden, "InvalidObjectState", "the object is archived")
	errConflict       = newS3Error(http.StatusConflict, "ConditionalRequestConflict", "injected fault")
	errSlowDown       = newS3Error(http.StatusServiceUnavailable, "SlowDown", "the request rate exceeds the limit of the prefix")
)

// exchange is one S3 request and its response.
type exchange struct {
	server  *service
	writer  http.ResponseWriter
	request *http.Request
	query   url.Values
	// method is one of the objectstore.Method constants.
	method string
	bucket string
	// key is the prefix for a listing, and the first key for a batch delete.
	key string
	// keys holds key, or all keys of a batch delete.
	keys   []string
	client string
	fault  injectedFault
	// responseDelay is the part of the latency that remains to be waited before responding.
	responseDelay time.Duration
}

// serveS3 returns an error if the connection must be closed with the response incomplete.
func (s *service) serveS3(writer http.ResponseWriter, request *http.Request) error {
	current := &exchange{
		server: s, writer: writer, request: request, query: request.URL.Query(), client: request.Header.Get(objectstore.ClientIDHeader),
	}
	current.bucket, current.key, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if err := current.execute(); err != nil {
		return current.writeError(err)
	}
	return nil
}

func (x *exchange) execute() error {
	if err := x.server.verifier.verifyRequest(x.request, x.server.readClock()); err != nil {
		return err
	}
	var operation func() error
	x.method, operation = x.selectOperation()
	if operation == nil {
		return errNotImplemented
	}
	if err := x.parseKeys(); err != nil {
		return err
	}
	x.fault = x.server.faults.drawFault(x.method, x.client, x.keys)
	x.server.traffic.recordRequest(x)
	x.server.onRequest(RequestEvent{Client: x.client, Method: x.method, Keys: x.keys, Fault: x.fault.name})
	if err := x.admitRequest(); err != nil {
		return err
	}
	return operation()
}

func (x *exchange) selectOperation() (method string, operation func() error) {
	for name := range x.query {
		if !slices.Contains(supportedParameters, name) && !slices.Contains(presigningParameters, name) {
			return "", nil
		}
	}
	switch verb := x.request.Method; {
	case x.bucket == "" || x.request.Header.Get("X-Amz-Copy-Source") != "":
	case x.key == "":
		return x.selectBucketOperation()
	case x.query.Has("uploads") || x.query.Has("uploadId"):
		return x.selectMultipartOperation()
	case verb == http.MethodPut:
		return objectstore.MethodPut, x.putObject
	case verb == http.MethodGet, verb == http.MethodHead:
		return verb, x.getObject
	case verb == http.MethodDelete:
		return objectstore.MethodDelete, x.deleteObjects
	}
	return "", nil
}

func (x *exchange) selectBucketOperation() (method string, operation func() error) {
	switch verb := x.request.Method; {
	case verb == http.MethodPost && x.query.Has("delete"):
		return objectstore.MethodDelete, x.deleteObjects
	case verb == http.MethodGet && x.query.Has("location"):
		type LocationConstraint struct{}
		return objectstore.MethodGet, func() error { return x.writeXML(http.StatusOK, LocationConstraint{}) }
	case verb == http.MethodGet && !x.query.Has("uploads"):
		return objectstore.MethodList, x.listObjects
	case verb == http.MethodPut, verb == http.MethodHead:
		return verb, func() error { return x.writeStatus(http.StatusOK) }
	}
	return "", nil
}

func (x *exchange) parseKeys() (err error) {
	switch {
	case x.method == objectstore.MethodList:
		x.keys = []string{x.query.Get("prefix")}
	case x.method == objectstore.MethodDelete && x.key == "":
		if x.keys, err = x.readDeleteKeys(); err != nil {
			return err
		}
	default:
		x.keys = []string{x.key}
	}
	x.key = x.keys[0]
	if len(x.key) > maxKeySize || !utf8.ValidString(x.key) {
		return newS3Error(http.StatusBadRequest, "InvalidArgument", "a key must be at most %d bytes of UTF-8", maxKeySize)
	}
	return nil
}

// getName returns the diskstore name of key.
func (x *exchange) getName(key string) string { return x.bucket + "/" + key }

// admitRequest applies the profile and the faults that precede the operation.
// Half of the latency passes before the operation takes effect, and half after.
func (x *exchange) admitRequest() error {
	profile := x.server.profile
	latency := profile.sampleLatency(x.method, x.server.random)
	x.responseDelay = latency/2 + x.fault.getResponseDelay()
	// A request that the client abandons can still take effect, as in S3.
	if err := delayExchange(x.server.lifetime, latency/2); err != nil {
		return err
	}
	hasPayload := x.request.Method == http.MethodPut || x.method == objectstore.MethodGet
	switch {
	case x.fault.name == FaultTimeout, x.fault.name == FaultAbort && !hasPayload:
		return errUnavailable // writeStatus suppresses the response.
	case x.fault.name == FaultUnavailable, x.server.random.Float64() < profile.errorProbability:
		return errUnavailable
	case x.fault.name == FaultConflict && x.request.Method != http.MethodPost:
		return errConflict
	case profile.limitsPartitions && !x.server.limiter.allowRequest(x.getPartition(), len(x.keys), time.Now()):
		x.server.traffic.recordThrottle()
		return errSlowDown
	}
	return nil
}

// waitForResponseTime waits for the remaining latency. It returns errDisconnect if a fault suppresses the response.
func (x *exchange) waitForResponseTime() error {
	if err := delayExchange(x.request.Context(), x.responseDelay); err != nil {
		return err
	}
	if x.fault.name == FaultLostResponse || x.fault.name == FaultTimeout {
		return errDisconnect
	}
	return nil
}

// writeStatus starts a response that carries no object content.
func (x *exchange) writeStatus(status int) error {
	if err := x.waitForResponseTime(); err != nil || x.fault.name == FaultAbort {
		return errDisconnect
	}
	x.writer.WriteHeader(status)
	return nil
}

func (x *exchange) writeXML(status int, document any) error {
	x.writer.Header().Set("Content-Type", "application/xml")
	if err := x.writeStatus(status); err != nil || xml.NewEncoder(x.writer).Encode(document) != nil {
		return errDisconnect
	}
	return nil
}

func (x *exchange) writeError(err error) error {
	response, isS3Error := errors.AsType[*s3Error](err)
	switch {
	case errors.Is(err, errDisconnect):
		return err
	case errors.Is(err, fs.ErrNotExist) && !isWrite(x.method):
		response = errNoSuchKey
	case !isS3Error:
		response = newS3Error(http.StatusInternalServerError, "InternalError", "%v", err)
	}
	if response.status != http.StatusForbidden {
		// With an unread body the client would see a reset, and its disconnection would go unnoticed.
		byteCount, _ := io.CopyN(io.Discard, x.request.Body, maxUploadSize)
		x.server.traffic.recordBytes(x, byteCount, 0)
	}
	return x.writeXML(response.status, response)
}
