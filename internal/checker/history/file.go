package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// format changes with the fields of Event and with the SQL that an operation id stands for.
const format = "bilberry-check-history/1"

const maxLineSize = 16 << 20

// Header is the first line of a history file. Each further line is an Event.
type Header struct {
	Format string `json:"format"`
	Seed   uint64 `json:"seed"`
	// IsExternal means that another program injected faults, at times that the history lacks.
	IsExternal bool     `json:"external"`
	Minimums   Minimums `json:"minimums"`
}

// Minimums is the least that a run must have done to pass.
type Minimums struct {
	TenantCount  int `json:"tenant_count"`
	WriteCount   int `json:"write_count"`
	RestoreCount int `json:"restore_count"`
	// FaultCount applies to process, network and external faults.
	FaultCount int `json:"fault_count"`
	// RequestKinds must each have been acknowledged at least once.
	RequestKinds []Kind `json:"request_kinds"`
}

// Recorder appends to a history file. It is safe for concurrent use.
type Recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	file      *os.File
	err       error
	// remaining counts down from the header's minimums.
	remaining Minimums
}

// Create starts a history at path, which must not exist.
func Create(path string, header Header) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	header.Format = format
	return &Recorder{startTime: time.Now(), file: file, remaining: header.Minimums, err: json.NewEncoder(file).Encode(header)}, nil
}

// ReadClock returns the time for Event.Start.
func (r *Recorder) ReadClock() time.Duration { return time.Since(r.startTime) }

// Record sets event.End and appends event. Close returns any error.
func (r *Recorder) Record(event *Event) {
	event.End = r.ReadClock()
	line, encodeErr := json.Marshal(event)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, writeErr := r.file.Write(append(line, '\n'))
	r.err = cmp.Or(r.err, encodeErr, writeErr)
	switch {
	case event.IsCountedFault():
		r.remaining.FaultCount--
	case event.IsAcknowledged() && event.Kind == KindWrite:
		r.remaining.WriteCount--
	case event.IsAcknowledged() && (event.Kind == KindRestore || event.Kind == KindDownload):
		r.remaining.RestoreCount--
	}
}

// HasMinimums reports whether the minimum numbers of faults, writes and restores were recorded.
func (r *Recorder) HasMinimums() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(r.remaining.FaultCount, r.remaining.WriteCount, r.remaining.RestoreCount) <= 0
}

// Close closes the file and returns the first error of any write.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.file.Close())
}

// Read decodes a history.
func Read(input io.Reader) (header Header, events []*Event, err error) {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineSize)
	if !scanner.Scan() || json.Unmarshal(scanner.Bytes(), &header) != nil || header.Format != format {
		return header, nil, errors.Join(fmt.Errorf("line 1 is not a header of format %q", format), scanner.Err())
	}
	for scanner.Scan() {
		event := new(Event)
		if err := json.Unmarshal(scanner.Bytes(), event); err != nil {
			return header, nil, fmt.Errorf("line %d: %w", len(events)+2, err)
		}
		events = append(events, event)
	}
	return header, events, scanner.Err()
}
