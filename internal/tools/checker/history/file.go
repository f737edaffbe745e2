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
	// OverlappingDamageCount applies to objects damaged during a process or network fault.
	OverlappingDamageCount int `json:"overlapping_damage_count,omitempty"`
	// RequestKinds must each have been acknowledged at least once.
	RequestKinds []Kind `json:"request_kinds"`
}

// Recorder appends to a history file. It is safe for concurrent use.
type Recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	file      *os.File
	err       error
	minimums  Minimums
	// faultEvents holds the faults and the damage.
	faultEvents []*Event

	faultCount, writeCount, restoreCount int
}

// Create starts a history at path, which must not exist.
func Create(path string, header Header) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	header.Format = format
	return &Recorder{startTime: time.Now(), file: file, minimums: header.Minimums, err: json.NewEncoder(file).Encode(header)}, nil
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
	if event.Kind == KindFault || event.Kind == KindDamage {
		r.faultEvents = append(r.faultEvents, event)
	}
	switch {
	case event.IsCountedFault():
		r.faultCount++
	case event.IsAcknowledged() && event.Kind == KindWrite:
		r.writeCount++
	case event.IsAcknowledged() && (event.Kind == KindRestore || event.Kind == KindDownload):
		r.restoreCount++
	}
}

// ListUnmetMinimums describes each count that a longer schedule can still raise to its minimum.
func (r *Recorder) ListUnmetMinimums() (unmet []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addIfUnmet := func(name string, count, minimum int) {
		if count < minimum {
			unmet = append(unmet, fmt.Sprintf("%d of %d %s", count, minimum, name))
		}
	}
	addIfUnmet("faults", r.faultCount, r.minimums.FaultCount)
	addIfUnmet("writes", r.writeCount, r.minimums.WriteCount)
	addIfUnmet("restores", r.restoreCount, r.minimums.RestoreCount)
	addIfUnmet("objects damaged during a fault", CountOverlappingDamage(r.faultEvents), r.minimums.OverlappingDamageCount)
	return unmet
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
