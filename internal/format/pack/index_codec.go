package pack

import (
	"bytes"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

var (
	indexFormat = chain.Format{Name: "stream index", Magic: "BBIX", Version: 1}
	// lossIndexFormat is indexFormat followed by the losses. A release that would ignore them refuses this version.
	lossIndexFormat = chain.Format{Name: indexFormat.Name, Magic: indexFormat.Magic, Version: 0x80 | indexFormat.Version}
	// removalIndexFormat is lossIndexFormat followed by the removals.
	removalIndexFormat = chain.Format{Name: indexFormat.Name, Magic: indexFormat.Magic, Version: 2}
	// timesIndexFormat is removalIndexFormat followed by the times.
	timesIndexFormat = chain.Format{Name: indexFormat.Name, Magic: indexFormat.Magic, Version: 3}
)

// The flags of an attachment.
const (
	flagAttached = 1 << iota
	flagInterrupted
)

const (
	minPieceSize      = 4
	minAttachmentSize = chain.ChecksumSize
)

// The low bits of a piece's tag. The high bits hold its sequence.
const (
	// pieceAdjacent starts where the previously encoded piece of its pack ends.
	pieceAdjacent = iota
	pieceWithOffset
	pieceWithEpoch
	pieceSegment
	pieceFormCount
)

// Encode returns the stored form of the index.
func (x *Index) Encode() []byte {
	format := indexFormat
	switch {
	case x.Times != nil:
		format = timesIndexFormat
	case len(x.Removals) > 0:
		format = removalIndexFormat
	case len(x.Losses) > 0:
		format = lossIndexFormat
	}
	buffer := chain.AppendUvarints(format.EncodeHeader(), uint64(x.State), x.Epoch, x.WriterID)
	buffer = appendList(buffer, x.Replicas, chain.AppendString)
	buffer = appendProgress(chain.AppendUvarints(buffer, x.Mark), &x.Progress)
	ends := pieceEnds{}
	buffer = appendList(buffer, SortTenants(x.Tenants), func(buffer []byte, id chain.TenantID) []byte {
		buffer = appendList(append(buffer, id[:]...), x.Tenants[id].Former, ends.appendAttachment)
		return ends.appendAttachment(buffer, x.Tenants[id].Attachment)
	})
	buffer = appendList(buffer, x.Seals, appendID)
	buffer = appendList(buffer, x.Runs, appendRun)
	if format != indexFormat {
		buffer = appendList(buffer, x.Losses, appendLoss)
	}
	if format == removalIndexFormat || format == timesIndexFormat {
		buffer = appendList(buffer, x.Removals, appendRemoval)
	}
	if format == timesIndexFormat {
		buffer = appendTimes(buffer, x.Times)
	}
	return chain.AppendChecksum(buffer)
}

// DecodeIndex validates and decodes what Index.Encode returned.
func DecodeIndex(encoded []byte) (Index, error) {
	format := indexFormat
	for _, extended := range []chain.Format{lossIndexFormat, removalIndexFormat, timesIndexFormat} {
		if bytes.HasPrefix(encoded, extended.EncodeHeader()) {
			format = extended
		}
	}
	body, err := format.DecodeEnvelope(encoded)
	if err != nil {
		return Index{}, err
	}
	decoder := chain.NewDecoder(body)
	index := Index{
		State:    State(readBounded(decoder, uint64(StateOpen), uint64(StateAbandoned))),
		Epoch:    decoder.ReadUvarint(),
		WriterID: decoder.ReadUvarint(),
		Replicas: readList(decoder, 1, (*chain.Decoder).ReadString),
		Mark:     decoder.ReadUvarint(),
		Progress: readProgress(decoder),
		Tenants:  readMap(decoder, tenantIDSize+minAttachmentSize, (*chain.Decoder).ReadTenantID, pieceEnds{}.readTenant),
		Seals:    readList(decoder, 2, readID),
		Runs:     readList(decoder, 4, readRun),
	}
	if format != indexFormat {
		index.Losses = readList(decoder, 4, readLoss)
	}
	if format == removalIndexFormat || format == timesIndexFormat {
		index.Removals = readList(decoder, 3, readRemoval)
	}
	if format == timesIndexFormat {
		index.Times = readTimes(decoder)
	}
	if !decoder.IsComplete() {
		return Index{}, fmt.Errorf("stream index of %d bytes: %w", len(encoded), errNotUnderstood)
	}
	index.ShippedOffset = index.computeShippedOffset()
	return index, nil
}

func appendRun(buffer []byte, run Run) []byte {
	return chain.AppendUvarints(buffer, run.Epoch, run.First, run.Last-run.First, uint64(run.ReleasedAt))
}

func readRun(decoder *chain.Decoder) Run {
	run := Run{Epoch: decoder.ReadUvarint(), First: decoder.ReadUvarint()}
	run.Last, run.ReleasedAt = run.First+uint64(decoder.ReadUvarint32()), decoder.ReadTime()
	return run
}

// pieceEnds holds the end offset of the last encoded piece of each pack. Packs
// and the index order tenants alike, so it usually predicts the next offset.
type pieceEnds map[ID]int64

func (e pieceEnds) readTenant(decoder *chain.Decoder) Tenant {
	return Tenant{Former: readList(decoder, minAttachmentSize, e.readAttachment), Attachment: e.readAttachment(decoder)}
}

func (e pieceEnds) appendAttachment(buffer []byte, attachment Attachment) []byte {
	var flags uint64
	if attachment.Attached {
		flags |= flagAttached
	}
	if attachment.IsInterrupted {
		flags |= flagInterrupted
	}
	previous := Piece{LastTxid: attachment.Head.Txid}
	if len(attachment.Pieces) > 0 {
		previous.LastTxid = attachment.Pieces[0].FirstTxid - 1
	}
	buffer = chain.AppendPosition(chain.AppendUvarints(buffer, attachment.OwnershipEpoch, flags), attachment.Head)
	buffer = chain.AppendUvarints(buffer, uint64(attachment.DetachedTime), uint64(attachment.Head.Txid-previous.LastTxid))
	return appendList(buffer, attachment.Pieces, func(buffer []byte, piece Piece) []byte {
		buffer = e.appendPiece(buffer, previous, piece)
		previous = piece
		return buffer
	})
}

func (e pieceEnds) readAttachment(decoder *chain.Decoder) Attachment {
	ownershipEpoch, flags := decoder.ReadUvarint(), readBounded(decoder, 0, flagAttached|flagInterrupted)
	attachment := Attachment{
		OwnershipEpoch: ownershipEpoch,
		Attached:       flags&flagAttached != 0,
		IsInterrupted:  flags&flagInterrupted != 0,
		Head:           decoder.ReadPosition(),
		DetachedTime:   decoder.ReadTime(),
	}
	headTxid := attachment.Head.Txid
	previous := Piece{LastTxid: headTxid - chain.Txid(readBounded(decoder, 0, uint64(headTxid)))}
	attachment.Pieces = readList(decoder, minPieceSize, func(decoder *chain.Decoder) Piece {
		previous = e.readPiece(decoder, previous, headTxid)
		attachment.PieceBytes += previous.Size()
		return previous
	})
	if previous.LastTxid != headTxid {
		decoder.Fail()
	}
	return attachment
}

func (e pieceEnds) appendPiece(buffer []byte, previous, piece Piece) []byte {
	buffer = chain.AppendUvarints(buffer, uint64(piece.LastTxid-previous.LastTxid), uint64(piece.LastTime-previous.LastTime))
	sequenceDelta := piece.Pack.Sequence - previous.Pack.Sequence
	switch {
	case piece.Segment != nil:
		return appendSegment(append(buffer, pieceSegment), piece.Segment)
	case piece.Pack.Epoch != previous.Pack.Epoch || piece.Pack.Sequence < previous.Pack.Sequence:
		buffer = chain.AppendUvarints(buffer, piece.Pack.Sequence*pieceFormCount+pieceWithEpoch, piece.Pack.Epoch, uint64(piece.Offset))
	case piece.Offset != e[piece.Pack]:
		buffer = chain.AppendUvarints(buffer, sequenceDelta*pieceFormCount+pieceWithOffset, uint64(piece.Offset))
	default:
		buffer = chain.AppendUvarints(buffer, sequenceDelta*pieceFormCount+pieceAdjacent)
	}
	e[piece.Pack] = piece.Offset + piece.Length
	return chain.AppendUvarints(buffer, uint64(piece.Length))
}

func (e pieceEnds) readPiece(decoder *chain.Decoder, previous Piece, headTxid chain.Txid) Piece {
	piece := Piece{
		FirstTxid: previous.LastTxid + 1,
		LastTxid:  previous.LastTxid + chain.Txid(readBounded(decoder, 1, uint64(headTxid-previous.LastTxid))),
		LastTime:  previous.LastTime + decoder.ReadTime(),
	}
	tag := decoder.ReadUvarint()
	form, sequence := tag%pieceFormCount, tag/pieceFormCount
	switch form {
	case pieceSegment:
		piece.Segment = readSegment(decoder)
		return piece
	case pieceWithEpoch:
		piece.Pack = ID{Epoch: decoder.ReadUvarint(), Sequence: sequence}
	default:
		piece.Pack = ID{Epoch: previous.Pack.Epoch, Sequence: previous.Pack.Sequence + sequence}
	}
	if piece.Offset = e[piece.Pack]; form != pieceAdjacent {
		piece.Offset = int64(decoder.ReadUvarint32())
	}
	piece.Length = int64(decoder.ReadUvarint32())
	e[piece.Pack] = piece.Offset + piece.Length
	return piece
}
