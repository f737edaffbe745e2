package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

var (
	packFormat = chain.Format{Name: "pack", Magic: "BBPK", Version: 1}
	// timesPackFormat is packFormat with Times after the events.
	timesPackFormat = chain.Format{Name: packFormat.Name, Magic: packFormat.Magic, Version: 2}
	// announcingPackFormat is timesPackFormat with Announcements after the times.
	announcingPackFormat = chain.Format{Name: packFormat.Name, Magic: packFormat.Magic, Version: 3}
)

const (
	// footerSize covers the data checksum, the directory length and the directory checksum.
	footerSize = chain.ChecksumSize + 4 + chain.ChecksumSize
	// minEventSize is the tenant id and the head's checksum.
	minEventSize = 32
)

// ErrDataChecksum reports a pack whose directory is intact and whose data is not.
var ErrDataChecksum = errors.New("pack data checksum does not match")

// NewBody returns the start of a pack. The caller appends inline segments,
// records their byte ranges in events, and passes the result to Pack.Encode.
func NewBody() []byte {
	return packFormat.EncodeHeader()
}

// Encode appends the directory and the footer to body, which NewBody started.
func (p *Pack) Encode(body []byte) []byte {
	directoryOffset, dataChecksum := len(body), chain.HashBytes(body[chain.FormatHeaderSize:])
	buffer := chain.AppendString(body, p.Stream.Node)
	buffer = chain.AppendUvarints(buffer, p.Stream.Number, p.Epoch, p.Sequence, p.ConfirmedSequence)
	buffer = appendProgress(buffer, &p.Progress)
	buffer = appendList(buffer, p.Events, appendEvent)
	if p.Times != nil {
		buffer = appendTimes(buffer, p.Times)
		copy(buffer, timesPackFormat.EncodeHeader())
		if len(p.Announcements) > 0 {
			buffer = appendAnnouncements(buffer, p.Announcements)
			copy(buffer, announcingPackFormat.EncodeHeader())
		}
	}
	if p.SealedIndex != nil {
		buffer = append(buffer, p.SealedIndex.Encode()...)
	}
	directoryLength := len(buffer) - directoryOffset
	buffer = binary.LittleEndian.AppendUint32(dataChecksum.Append(buffer), uint32(directoryLength))
	return hashDirectory(buffer, directoryOffset).Append(buffer)
}

func hashDirectory(content []byte, directoryOffset int) chain.Checksum {
	return chain.HashBytes(slices.Concat(content[:chain.FormatHeaderSize], content[directoryOffset:]))
}

// Decode validates a whole pack or seal and returns its directory, which does
// not alias encoded. With ErrDataChecksum it returns the directory too.
func Decode(encoded []byte) (*Pack, error) {
	footerOffset := len(encoded) - footerSize
	if footerOffset < chain.FormatHeaderSize {
		return nil, fmt.Errorf("pack of %d bytes: %w", len(encoded), chain.ErrMalformed)
	}
	checksumOffset := len(encoded) - chain.ChecksumSize
	directoryOffset := footerOffset - int(binary.LittleEndian.Uint32(encoded[footerOffset+chain.ChecksumSize:]))
	if directoryOffset < chain.FormatHeaderSize ||
		hashDirectory(encoded[:checksumOffset], directoryOffset) != chain.DecodeChecksum(encoded[checksumOffset:]) {
		return nil, fmt.Errorf("pack of %d bytes is truncated or its directory checksum does not match", len(encoded))
	}
	hasAnnouncements := bytes.HasPrefix(encoded, announcingPackFormat.EncodeHeader())
	hasTimes := hasAnnouncements || bytes.HasPrefix(encoded, timesPackFormat.EncodeHeader())
	if err := packFormat.CheckHeader(encoded); err != nil && !hasTimes {
		return nil, err
	}
	directory, err := decodeDirectory(encoded[directoryOffset:footerOffset], int64(directoryOffset), hasTimes, hasAnnouncements)
	if err != nil {
		return nil, fmt.Errorf("pack directory: %w", err)
	}
	if chain.HashBytes(encoded[chain.FormatHeaderSize:directoryOffset]) != chain.DecodeChecksum(encoded[footerOffset:]) {
		return directory, ErrDataChecksum
	}
	return directory, nil
}

func decodeDirectory(encoded []byte, dataEnd int64, hasTimes, hasAnnouncements bool) (*Pack, error) {
	decoder := chain.NewDecoder(encoded)
	directory := &Pack{
		Stream:            chain.StreamID{Node: decoder.ReadString(), Number: decoder.ReadUvarint()},
		ID:                readID(decoder),
		ConfirmedSequence: decoder.ReadUvarint(),
		Progress:          readProgress(decoder),
		Events:            readList(decoder, minEventSize, readEvent),
	}
	if hasTimes {
		directory.Times = readTimes(decoder)
	}
	if hasAnnouncements {
		directory.Announcements = readAnnouncements(decoder)
	}
	exceedsData := func(event Event) bool { return event.Offset+event.Length > dataEnd }
	if directory.ConfirmedSequence >= directory.Sequence || slices.ContainsFunc(directory.Events, exceedsData) {
		decoder.Fail()
	}
	if decoder.Err() != nil {
		return nil, errNotUnderstood
	}
	if decoder.Len() == 0 {
		return directory, nil
	}
	index, err := DecodeIndex(decoder.ReadBytes(decoder.Len()))
	directory.SealedIndex = &index
	return directory, err
}

func appendEvent(buffer []byte, event Event) []byte {
	buffer = append(append(buffer, byte(event.Kind)), event.Tenant[:]...)
	buffer = chain.AppendPosition(chain.AppendUvarints(buffer, event.OwnershipEpoch), event.Head)
	switch event.Kind {
	case EventAttach:
	case EventDetach:
		buffer = chain.AppendUvarints(buffer, uint64(event.ClosedTime))
	case EventPiece:
		buffer = chain.AppendUvarints(buffer, uint64(event.Head.Txid-event.FirstTxid), uint64(event.Length))
		if event.Segment != nil {
			return appendSegment(buffer, event.Segment)
		}
		buffer = chain.AppendUvarints(buffer, uint64(event.Offset))
	}
	return buffer
}

func readEvent(decoder *chain.Decoder) Event {
	event := Event{
		Kind:           EventKind(readBounded(decoder, uint64(EventPiece), uint64(EventDetach))),
		Tenant:         decoder.ReadTenantID(),
		OwnershipEpoch: decoder.ReadUvarint(),
		Head:           decoder.ReadPosition(),
	}
	switch event.Kind {
	case EventAttach:
	case EventDetach:
		event.ClosedTime = decoder.ReadTime()
	case EventPiece:
		event.FirstTxid = event.Head.Txid - chain.Txid(readBounded(decoder, 0, uint64(event.Head.Txid)))
		if event.Length = int64(decoder.ReadUvarint32()); event.Length == 0 {
			event.Segment = readSegment(decoder)
		} else {
			event.Offset = int64(decoder.ReadUvarint32())
		}
	}
	return event
}
