package faults

import (
	"fmt"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	unstableStartsFileName = "unstable-starts"
	// StableDuration is how long an epoch must serve to count as stable.
	StableDuration    = 10 * time.Second
	maxUnstableStarts = 5
)

// unstableStarts counts the consecutive epochs that did not become stable. Each new epoch cancels a failover, so a
// node that fails or crashes soon after every start would keep its tenants. A file carries the count across crashes.
// It is a hint, so its errors are ignored.
type unstableStarts struct {
	files vfs.FS
	path  string

	mutex sync.Mutex
	count int
}

func (s *unstableStarts) load(files vfs.FS, dataDirectory string) {
	s.files, s.path = files, filepath.Join(dataDirectory, unstableStartsFileName)
	content, _ := vfs.ReadFile(files, s.path)
	s.count, _ = strconv.Atoi(string(content))
}

func (s *unstableStarts) recordStart() {
	s.mutex.Lock()
	s.count++
	content := strconv.Itoa(s.count)
	s.mutex.Unlock()
	_ = vfs.WriteFile(s.files, s.path, []byte(content))
}

func (s *unstableStarts) reset() {
	s.mutex.Lock()
	s.count = 0
	s.mutex.Unlock()
	_ = s.files.RemoveAll(s.path)
}

func (s *unstableStarts) check() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count < maxUnstableStarts {
		return nil
	}
	return fmt.Errorf("%d epochs in a row have ended before they served for %s", s.count, StableDuration)
}
