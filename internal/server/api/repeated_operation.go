package api

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

// A browser sends a POST again by itself if a reused connection closes before the response. So the console adds
// an attempt id to its Prefer header, which every release forwards, and the owner starts one operation for it.

var attemptPattern = regexp.MustCompile(`\battempt=[^\s,]+`)

// attemptTable holds the operations of the latest calls that had an attempt id.
type attemptTable struct {
	mutex      contextutil.Mutex
	operations *simplelru.LRU[[sha256.Size]byte, *operation]
}

func newAttemptTable() *attemptTable {
	operations, _ := simplelru.NewLRU[[sha256.Size]byte, *operation](maxFinishedOperations, nil) // Fails only for a size below 1.
	return &attemptTable{operations: operations}
}

// runOperationOnce is runOperation, but answers the repetition of an attempt with the operation that it started.
func (h *Handler) runOperationOnce(c *call, work operationFunc) (err error) {
	attempt := attemptPattern.FindString(strings.Join(c.request.Header.Values("Prefer"), ","))
	if attempt == "" || !c.prefersAsync() {
		return h.runOperation(c, work)
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", attempt, c.identity.String(), c.request.URL.RequestURI(), c.body))
	attempts := h.operations.attempts
	attempts.mutex.Lock()
	started, isRepeated := attempts.operations.Get(key)
	if !isRepeated {
		if started, err = h.startOperation(c, work); err == nil {
			attempts.operations.Add(key, started)
		}
	}
	attempts.mutex.Unlock()
	if err != nil {
		return err
	}
	return c.writeAccepted(started)
}
