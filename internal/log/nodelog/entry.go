package nodelog

import (
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/format/segment"
)

// Kind is the type of an Entry.
type Kind byte

const (
	// KindRecord is a part of a transaction. A transaction without its Final
	// part is void: the tenant's next entry has Part 0 or another Kind.
	KindRecord Kind = iota + 1
	// KindAttach states that the tenant's transactions after Head go to this
	// stream under OwnershipEpoch, and that the stream's closed time applies to it.
	KindAttach
	// KindDetach states that the tenant's transactions in this stream end at
	// Head, and that its closed time stays at ClosedTime.
	KindDetach
	// KindTimeError states a TimeError that may have applied since Record.Time, and concerns the commits around it.
	// Its size does not depend on TimeError.Behind. It has no tenant. Formats before 3 lack it.
	KindTimeError
)

// hashesFlag is added to the stored KindRecord if the record's hashes follow it. Format 1 lacks it.
const hashesFlag = 0x40

// timeErrorFlag is added to the stored kind if the entry ends with its TimeError. Format 1 lacks it.
const timeErrorFlag = 0x20

// summaryFlag is added to the stored KindRecord if the record's summary follows it and its hashes. It needs format 5.
const summaryFlag = 0x10

// capturedFlag is added to the stored KindRecord if Entry.IsCaptured is set. It needs format 5.
const capturedFlag = 0x08

// Entry is the payload of one log frame.
type Entry struct {
	Kind   Kind
	Tenant chain.TenantID
	// Offset and End delimit the entry's frame in the log of its stream epoch.
	Offset, End uint64

	Record chain.Record // KindRecord
	// TimeError, in a Final record, is the possible error of its commit time.
	TimeError clock.ErrorBound
	// IsCaptured, in a Final record, means that an agent has set its commit time, to which no closed time applies.
	IsCaptured bool

	OwnershipEpoch uint64         // KindAttach and KindDetach
	Head           chain.Position // KindAttach and KindDetach
	ClosedTime     chain.Time     // KindDetach
	// RetainedTime, in KindAttach, is the commit time through which the tenant's earlier records are on its
	// chain. Unlike a txid, it also tells a record from a void one. Zero states nothing.
	RetainedTime chain.Time
}

// Entries yields entries in log order and ends after the first error. An
// Entry's memory is valid only until the next iteration.
type Entries = iter.Seq2[Entry, error]

// AppendEntry appends the encoding of entry, without Offset and End, to buffer.
func AppendEntry(buffer []byte, entry *Entry) []byte {
	kind := entry.Kind
	if kind == KindTimeError {
		buffer = append(append(buffer, byte(kind|timeErrorFlag)), entry.Tenant[:]...)
		buffer = chain.AppendUvarints(buffer, uint64(entry.Record.Time), uint64(entry.TimeError.Ahead))
		return appendPaddedUvarint(buffer, uint64(entry.TimeError.Behind))
	}
	if entry.Record.HasHashes {
		kind |= hashesFlag
	}
	if entry.Record.Summary.Changes != "" {
		kind |= summaryFlag
	}
	if entry.IsCaptured {
		kind |= capturedFlag
	}
	if entry.TimeError != (clock.ErrorBound{}) {
		kind |= timeErrorFlag
	}
	buffer = append(buffer, byte(kind))
	buffer = append(buffer, entry.Tenant[:]...)
	if entry.Kind != KindRecord {
		buffer = binary.AppendUvarint(buffer, entry.OwnershipEpoch)
		buffer = chain.AppendPosition(buffer, entry.Head)
		if entry.Kind == KindAttach {
			return binary.AppendUvarint(buffer, uint64(entry.RetainedTime))
		}
		return binary.AppendUvarint(buffer, uint64(entry.ClosedTime))
	}
	record := &entry.Record
	partAndFinal := uint64(record.Part) << 1
	if record.Final {
		partAndFinal |= 1
	}
	buffer = chain.AppendPosition(buffer, record.Position)
	buffer = binary.AppendUvarint(buffer, partAndFinal)
	buffer = binary.AppendUvarint(buffer, uint64(len(record.Patches)))
	for _, pagePatch := range record.Patches {
		buffer = binary.AppendUvarint(buffer, uint64(pagePatch.Page))
		buffer = binary.AppendUvarint(buffer, uint64(len(pagePatch.Data)))
		buffer = append(buffer, pagePatch.Data...)
	}
	if record.HasHashes {
		buffer = segment.AppendHashes(buffer, record)
	}
	if kind&summaryFlag != 0 {
		buffer = binary.AppendUvarint(chain.AppendString(buffer, record.Summary.Changes), uint64(record.Summary.PageCount))
	}
	if kind&timeErrorFlag != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(entry.TimeError.Ahead))
		buffer = binary.AppendUvarint(buffer, uint64(entry.TimeError.Behind))
	}
	return buffer
}

// appendPaddedUvarint encodes value, which is below 2^63, in 9 bytes.
func appendPaddedUvarint(buffer []byte, value uint64) []byte {
	for range 8 {
		buffer, value = append(buffer, byte(value)|0x80), value>>7
	}
	return append(buffer, byte(value))
}

// DecodeEntry decodes payload into entry, reusing its patch slice. The patches alias payload.
func DecodeEntry(payload []byte, entry *Entry) error {
	decoder := chain.NewDecoder(payload)
	*entry = Entry{Record: chain.Record{Patches: entry.Record.Patches[:0]}}
	kind := decoder.ReadUvarint()
	if entry.IsCaptured = kind&capturedFlag != 0 && kind&(capturedFlag-1) == uint64(KindRecord); entry.IsCaptured {
		kind &^= capturedFlag
	}
	entry.Kind = Kind(kind) &^ (hashesFlag | timeErrorFlag | summaryFlag)
	entry.Tenant = decoder.ReadTenantID()
	switch {
	case kind&^(hashesFlag|timeErrorFlag|summaryFlag) == uint64(KindRecord):
		decodeRecord(decoder, &entry.Record)
		if kind&hashesFlag != 0 {
			segment.ReadHashes(decoder, &entry.Record)
		}
		if kind&summaryFlag != 0 {
			entry.Record.Summary = chain.Summary{Changes: decoder.ReadString(), PageCount: decoder.ReadUvarint32()}
		}
	case kind == uint64(KindAttach), kind == uint64(KindDetach):
		entry.OwnershipEpoch = decoder.ReadUvarint()
		entry.Head = decoder.ReadPosition()
		if entry.Kind == KindAttach {
			entry.RetainedTime = decoder.ReadTime()
		} else {
			entry.ClosedTime = decoder.ReadTime()
		}
	case kind == uint64(KindTimeError|timeErrorFlag):
		entry.Record.Time = decoder.ReadTime()
	default:
		decoder.Fail()
	}
	if kind&timeErrorFlag != 0 {
		entry.TimeError.Ahead = time.Duration(decoder.ReadTime())
		entry.TimeError.Behind = time.Duration(decoder.ReadTime())
	}
	if decoder.Len() != 0 {
		decoder.Fail()
	}
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("log entry of kind %d and %d bytes: %w", kind, len(payload), err)
	}
	return nil
}

func decodeRecord(decoder *chain.Decoder, record *chain.Record) {
	record.Position = decoder.ReadPosition()
	partAndFinal := decoder.ReadUvarint32()
	record.Part, record.Final = partAndFinal>>1, partAndFinal&1 == 1
	for range decoder.ReadCount(2) {
		page := decoder.ReadUvarint32()
		record.Patches = append(record.Patches, chain.PagePatch{Page: page, Data: decoder.ReadBytes(decoder.ReadCount(1))})
	}
}
