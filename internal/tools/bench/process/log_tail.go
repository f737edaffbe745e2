package process

import (
	"errors"
	"fmt"
	"os"
)

const errorLogTailBytes = 2 << 10

// AppendLogTail returns cause with the end of the log at path.
func AppendLogTail(cause error, path string) error {
	content, err := os.ReadFile(path)
	return errors.Join(fmt.Errorf("%w; the log ends with:\n%s", cause, content[max(0, len(content)-errorLogTailBytes):]), err)
}
