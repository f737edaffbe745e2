package protocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	// The last byte of each magic number is the format version.
	messageMagic  = "BBRM\x01"
	metadataMagic = "BBRC\x01"
	magicSize     = len(messageMagic)
	headerSize    = magicSize + 8

	// MaxBodyBytes bounds the body of an encoded message.
	MaxBodyBytes  = 2 << 20
	maxProofCount = 4096
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	return appendEnvelope(buffer, messageMagic, func(body []byte) []byte {
		flags := message.Flags | flagTime.When(message.Time != 0)
		body = chain.AppendUvarints(body, uint64(message.Kind), uint64(flags), message.Request, message.Round,
			message.LoadID, message.Start, message.Offset, message.Synced)
		body = chain.AppendString(chain.AppendString(body, message.From), message.To)
		body = appendProofs(appendLogID(body, message.Log), message.Proofs)
		if message.Time != 0 {
			body = chain.AppendUvarints(body, uint64(message.Time))
		}
		return append(body, message.Frames...)
	})
}

// ReadMessage reads one message from reader.
func ReadMessage(reader io.Reader) (Message, error) {
	decoder, err := readEnvelope(reader, messageMagic)
	if err != nil {
		return Message{}, err
	}
	kind := decoder.ReadUvarint()
	if kind < uint64(KindAppend) || kind > uint64(KindSealed) {
		return Message{}, fmt.Errorf("message kind %d: %w", kind, chain.ErrMalformed)
	}
	message := Message{
		Kind: Kind(kind), Flags: Flags(decoder.ReadUvarint32()), Request: decoder.ReadUvarint(), Round: decoder.ReadUvarint(),
		LoadID: decoder.ReadUvarint(), Start: decoder.ReadUvarint(), Offset: decoder.ReadUvarint(), Synced: decoder.ReadUvarint(),
		From: decoder.ReadString(), To: decoder.ReadString(), Log: readLogID(decoder), Proofs: readProofs(decoder),
	}
	if message.Has(flagTime) {
		message.Flags, message.Time = message.Flags&^flagTime, decoder.ReadTime()
	}
	message.Frames = decoder.ReadBytes(decoder.Len())
	return message, decoder.Err()
}

// EncodeMetadata returns the stored form of metadata.
func EncodeMetadata(metadata Metadata) []byte {
	return appendEnvelope(nil, metadataMagic, func(body []byte) []byte {
		body = chain.AppendUvarints(appendLogID(body, metadata.Log), metadata.Base, uint64(FlagFenced.When(metadata.Fenced)))
		return appendProofs(body, metadata.Proofs)
	})
}

// DecodeMetadata decodes the result of EncodeMetadata.
func DecodeMetadata(data []byte) (Metadata, error) {
	decoder, err := readEnvelope(bytes.NewReader(data), metadataMagic)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("metadata of %d bytes: %w", len(data), chain.ErrMalformed)
	}
	if err != nil {
		return Metadata{}, err
	}
	metadata := Metadata{Log: readLogID(decoder), Base: decoder.ReadUvarint(), Fenced: decoder.ReadUvarint() != 0, Proofs: readProofs(decoder)}
	return metadata, decoder.Err()
}

func appendEnvelope(buffer []byte, magic string, appendBody func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendBody(binary.LittleEndian.AppendUint64(append(buffer, magic...), 0))
	body := buffer[start+headerSize:]
	binary.LittleEndian.PutUint32(buffer[start+magicSize:], uint32(len(body)))
	binary.LittleEndian.PutUint32(buffer[start+magicSize+4:], crc32.Checksum(body, checksumTable))
	return buffer
}

func readEnvelope(reader io.Reader, magic string) (*chain.Decoder, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	if string(header[:magicSize]) != magic {
		return nil, fmt.Errorf("magic number and version %q, expected %q: %w", header[:magicSize], magic, chain.ErrMalformed)
	}
	size := int(binary.LittleEndian.Uint32(header[magicSize:]))
	if size > MaxBodyBytes {
		return nil, fmt.Errorf("body of %d bytes exceeds the limit of %d: %w", size, MaxBodyBytes, chain.ErrMalformed)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(reader, body); err != nil {
		return nil, err
	}
	if crc32.Checksum(body, checksumTable) != binary.LittleEndian.Uint32(header[magicSize+4:]) {
		return nil, fmt.Errorf("checksum mismatch in a body of %d bytes: %w", size, chain.ErrMalformed)
	}
	return chain.NewDecoder(body), nil
}

func appendLogID(buffer []byte, id LogID) []byte {
	return chain.AppendUvarints(chain.AppendString(buffer, id.Stream.Node), id.Stream.Number, id.Epoch)
}

func readLogID(decoder *chain.Decoder) LogID {
	return LogID{Stream: chain.StreamID{Node: decoder.ReadString(), Number: decoder.ReadUvarint()}, Epoch: decoder.ReadUvarint()}
}

func appendProofs(buffer []byte, proofs Proofs) []byte {
	buffer = chain.AppendUvarints(buffer, uint64(len(proofs)))
	for _, proof := range proofs {
		buffer = chain.AppendUvarints(chain.AppendString(buffer, proof.Node), proof.Offset)
	}
	return buffer
}

func readProofs(decoder *chain.Decoder) Proofs {
	count := decoder.ReadCount(2)
	if count > maxProofCount {
		decoder.Fail()
		return nil
	}
	proofs := make(Proofs, count)
	for index := range proofs {
		proofs[index] = Proof{Node: decoder.ReadString(), Offset: decoder.ReadUvarint()}
	}
	return proofs
}
