package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	// The first limit on the size of a response is initialResponseLimit, and each further one is responseLimitDivisor times lower.
	initialResponseLimit = 1 << 20
	responseLimitDivisor = 4
	// responsesPerLimitIncrease complete responses double the limit, which a transient error may have caused.
	responsesPerLimitIncrease = 16
	copyBufferSize            = 256 << 10
	// A read fails once more than maxResponsesPerWindow responses have added bytes to one window of responseWindowSize bytes.
	// It would take hours, and such responses may hold error messages. Finding one unreadable byte takes about 40.
	maxResponsesPerWindow = 128
	responseWindowSize    = 64 << 10
)

// errObjectChanged has no status, so the read is retried.
var errObjectChanged = errors.New("the object was replaced while it was read")

// errShortResponses is final, but no damage: the store may hold an intact object.
var errShortResponses = fmt.Errorf("%d responses delivered less than %d bytes in all; a proxy may cut them, or replace their bodies",
	maxResponsesPerWindow, responseWindowSize)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// objectVersion tells whether two responses belong to the same content. size is -1 if it is unknown.
type objectVersion struct {
	etag string
	size int64
}

// resumableRead collects the bytes of one GET call. Each attempt continues at the first missing byte, and requests at most
// responseLimit bytes at once. So a read passes a link that fails large responses, or else reaches a byte that is unreadable.
type resumableRead struct {
	client *Client
	key    string
	// isRange is set if data is the caller's buffer for the bytes at offset. Otherwise the whole object is read.
	isRange bool
	offset  int64
	// openBodyCount is the number of responses that are being received.
	openBodyCount atomic.Int32

	mutex sync.Mutex
	// data has receivedByteCount bytes of version. Once isComplete is set, none of the three changes.
	data              []byte
	version           objectVersion
	receivedByteCount int
	isComplete        bool
	// responseLimit is zero if there is none.
	responseLimit int
	responseCount int
	// windowResponseCount responses have added bytes to the window with windowIndex.
	windowIndex, windowResponseCount int
	// needsWholeRequest is set from a range that could not be used until a response states the object's size.
	needsWholeRequest bool
}

// sendAttempt makes one attempt, which requests the rest while responses end without an error.
func (r *resumableRead) sendAttempt(ctx context.Context, target *endpoint) (Object, error) {
	for {
		index, byteRange := r.planRequest()
		setAttemptByteCount(ctx, index)
		output, err := target.api.GetObject(ctx, r.client.buildGetInput(r.key, byteRange))
		if !r.isRange && getStatusCode(err) == http.StatusRequestedRangeNotSatisfiable {
			r.restartWithoutRange(false)
			return Object{}, errObjectChanged
		}
		if err == nil {
			err = r.receiveResponse(ctx, target, output, index)
		}
		if object, isComplete := r.getObject(); isComplete {
			return object, nil
		}
		if r.exceedsResponseCount(index) {
			return Object{}, failure.Errorf(failure.Unavailable, "%w", errShortResponses).WithKey(r.key)
		}
		if err != nil {
			return Object{}, err
		}
		r.recordCompleteResponse()
		target.counters.byMethod[MethodGet].requests.Add(1)
	}
}

// planRequest returns the index in data at which the next request starts, and its Range header if it needs one.
func (r *resumableRead) planRequest() (index int, byteRange *string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.needsWholeRequest {
		return 0, nil
	}
	// A hedge can start just after another attempt has completed the read.
	index = min(r.receivedByteCount, max(0, len(r.data)-1))
	size := len(r.data) - index
	if r.responseLimit > 0 && (size == 0 || size > r.responseLimit) {
		size = r.responseLimit
	} else if index == 0 && !r.isRange {
		return 0, nil
	}
	return index, new(formatByteRange(r.offset+int64(index), size))
}

func (r *resumableRead) receiveResponse(ctx context.Context, target *endpoint, output *s3.GetObjectOutput, index int) error {
	r.openBodyCount.Add(1)
	defer r.openBodyCount.Add(-1)
	defer output.Body.Close()
	contentRange := aws.ToString(output.ContentRange)
	version := objectVersion{etag: aws.ToString(output.ETag), size: parseObjectSize(output)}
	switch {
	case !r.isRange && contentRange == "" && version.size < 0:
		return r.receiveUnsizedObject(ctx, target, output, version)
	case !r.isRange && contentRange == "":
		index = 0
	case r.isRange && version.size >= 0 && version.size < r.offset+int64(len(r.data)):
		return ErrInvalidRange // Only the object's size proves that it is too short.
	case !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", r.offset+int64(index))):
		return fmt.Errorf("%w: Content-Range is %q for offset %d", ErrUnsupportedStore, contentRange, r.offset+int64(index))
	case !r.isRange && version.size < 0:
		if version = r.getVersion(); version.size < 0 || version.etag != aws.ToString(output.ETag) {
			r.restartWithoutRange(true)
			return errObjectChanged
		}
	}
	if err := r.selectVersion(version); err != nil {
		return err
	}
	buffer := copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(buffer)
	for firstIndex := index; ; {
		byteCount, readErr := output.Body.Read(buffer[:])
		isComplete, err := r.storeBytes(version, index, buffer[:byteCount])
		index += byteCount
		switch {
		case isComplete || err != nil:
			return err
		case errors.Is(readErr, io.EOF) && index > firstIndex && contentRange != "":
			return nil
		case errors.Is(readErr, io.EOF):
			return io.ErrUnexpectedEOF
		case readErr != nil:
			return readErr
		}
	}
}

// parseObjectSize returns -1 if output does not state the size.
func parseObjectSize(output *s3.GetObjectOutput) int64 {
	if aws.ToString(output.ContentRange) == "" && output.ContentLength != nil { // The response is the whole object.
		return *output.ContentLength
	}
	_, sizeText, _ := strings.Cut(aws.ToString(output.ContentRange), "/")
	size, err := strconv.ParseInt(sizeText, 10, 64)
	if err != nil {
		return -1
	}
	return size
}

// receiveUnsizedObject keeps nothing of a response that fails.
func (r *resumableRead) receiveUnsizedObject(ctx context.Context, target *endpoint, output *s3.GetObjectOutput, version objectVersion) error {
	data, err := readWholeBody(output)
	if err == nil {
		err = r.checkObjectEnd(ctx, target, objectVersion{etag: version.etag, size: int64(len(data))})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && !r.isComplete {
		r.data, r.version, r.receivedByteCount, r.isComplete = data, version, len(data), true
	}
	return err
}

// checkObjectEnd fails if the object is longer than received. A body without a length ends without an error where it is cut.
func (r *resumableRead) checkObjectEnd(ctx context.Context, target *endpoint, received objectVersion) error {
	target.counters.byMethod[MethodGet].requests.Add(1)
	output, err := target.api.GetObject(ctx, r.client.buildGetInput(r.key, new(formatByteRange(received.size, 1))))
	if getStatusCode(err) == http.StatusRequestedRangeNotSatisfiable {
		return nil
	}
	if err != nil {
		return err
	}
	defer output.Body.Close()
	if aws.ToString(output.ETag) == received.etag && parseObjectSize(output) > received.size {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// selectVersion discards the bytes of any other version.
func (r *resumableRead) selectVersion(version objectVersion) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.needsWholeRequest = false
	if r.isComplete || r.version == version {
		return nil
	}
	if !r.isRange {
		if err := checkObjectSize(version.size); err != nil {
			return err
		}
		r.data = make([]byte, version.size)
	}
	r.version, r.receivedByteCount = version, 0
	return nil
}

// storeBytes adds what data lacks of content, which belongs at index.
func (r *resumableRead) storeBytes(version objectVersion, index int, content []byte) (isComplete bool, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isComplete {
		return true, nil
	}
	if r.version != version || index > r.receivedByteCount {
		return false, errObjectChanged
	}
	r.receivedByteCount += copy(r.data[r.receivedByteCount:], content[min(len(content), r.receivedByteCount-index):])
	r.isComplete = r.receivedByteCount == len(r.data)
	return r.isComplete, nil
}

func (r *resumableRead) getObject() (_ Object, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Object{Data: r.data, ETag: r.version.etag}, r.isComplete
}

func (r *resumableRead) getVersion() objectVersion {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.version
}

// restartWithoutRange is for an object that has shrunk, or whose size no response has stated. No range fits an empty one.
func (r *resumableRead) restartWithoutRange(lacksSize bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isComplete {
		r.receivedByteCount, r.responseLimit, r.needsWholeRequest = 0, 0, lacksSize
	}
}

// getMissingOffset returns the offset in the object of the first byte that no attempt has received.
func (r *resumableRead) getMissingOffset() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.offset + int64(r.receivedByteCount)
}

// lowerResponseLimit returns the new limit.
func (r *resumableRead) lowerResponseLimit() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.responseLimit = max(1, cmp.Or(r.responseLimit, initialResponseLimit*responseLimitDivisor)/responseLimitDivisor)
	r.responseCount = 0
	return r.responseLimit
}

// exceedsResponseCount counts a response that was requested at index, and reports whether its window has had too many.
func (r *resumableRead) exceedsResponseCount(index int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if windowIndex := r.receivedByteCount / responseWindowSize; windowIndex != r.windowIndex {
		r.windowIndex, r.windowResponseCount = windowIndex, 0
	}
	if r.receivedByteCount > index {
		r.windowResponseCount++
	}
	return r.windowResponseCount > maxResponsesPerWindow
}

func (r *resumableRead) recordCompleteResponse() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.responseCount++; r.responseCount%responsesPerLimitIncrease == 0 {
		r.responseLimit = min(2*r.responseLimit, MaxObjectSize)
	}
}
